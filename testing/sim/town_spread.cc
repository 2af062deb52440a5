#include "sim/town_spread.h"

#include <simdjson.h>

#include <map>
#include <set>

#include "base/numbers.h"
#include "bench/tablet.h"

namespace varde::sim {
namespace {

struct Holders {
  std::vector<uint64_t> voters, readers;
};
using Shards = std::map<Key, Holders>;  // By first key.

Shards shards_in(const std::string& routes_json) {
  Shards shards;
  simdjson::dom::parser parser;
  for (const simdjson::dom::element shard : parser.parse(routes_json)["shards"].get_array()) {
    Holders& holders = shards[parse_hex(std::string_view(shard["keys"].at(0))).value()];
    for (const uint64_t node : shard["replicas"].get_array()) holders.voters.push_back(node);
    for (const uint64_t node : shard["readers"].get_array()) holders.readers.push_back(node);
  }
  return shards;
}

std::string describe(const Shards& shards, const bench::Map& map, const bench::Town& town) {
  std::set<Key> own;
  std::set<uint64_t> voters, all;
  for (uint64_t block = town.first_block; block < town.first_block + town.blocks; ++block) {
    const auto& [key, holders] = *std::prev(shards.upper_bound(bench::centre_key(map.block(block).box())));
    if (!own.insert(key).second) continue;
    voters.insert(holders.voters.begin(), holders.voters.end());
    all.insert(holders.readers.begin(), holders.readers.end());
  }
  all.insert(voters.begin(), voters.end());
  return fmt::format("number {} by size, has {} shards on {} nodes, or {} with their readers",
                     &town - map.towns().data() + 1, own.size(), voters.size(), all.size());
}

const bench::Town& busiest(const bench::Map& map, bench::Traffic& traffic) {
  std::vector<int> draws(map.towns().size());
  for (int i = 0; i < 2000; ++i)
    ++draws[map.block(map.block_of(traffic.insert().steps[0].pick)).town - map.towns().data()];
  return map.towns()[std::ranges::max_element(draws) - draws.begin()];
}

}  // namespace

std::string describe_spread(const std::string& routes_json, const bench::Map& map, bench::Traffic traffic) {
  const Shards shards = shards_in(routes_json);
  size_t readers = 0;
  for (const auto& [key, holders] : shards) readers += holders.readers.size();
  return fmt::format("{} shards have {} standing readers\nthe busiest town, {}\nthe smallest, {}",
                     shards.size(), readers, describe(shards, map, busiest(map, traffic)),
                     describe(shards, map, map.towns().back()));
}

}  // namespace varde::sim
