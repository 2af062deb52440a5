#include "bulk/prepare.h"

#include <fmt/format.h>
#include <simdjson.h>

#include <boost/algorithm/string/predicate.hpp>

#include "api/crs.h"
#include "api/url.h"
#include "base/numbers.h"
#include "feature/json.h"

namespace varde {
namespace {

// Half of the sizes at which shards split by default.
constexpr uint64_t kFeaturesPerShard = 125'000, kBytesPerShard = 128 << 20;
constexpr uint64_t kFewestFeaturesPerShard = 20'000, kShardsPerNode = 4;
constexpr size_t kCutsPerRequest = 32;

Instant now() { return std::chrono::steady_clock::now(); }

std::vector<Key> missing_cuts(const ClusterMap& map, std::vector<Key> cuts) {
  std::erase_if(cuts, [&](Key cut) {
    const ClusterMap::Shard* shard = map.shard_at(cut);
    return shard != nullptr && shard->keys.begin == cut;
  });
  return cuts;
}

// How many shards lack a leader, or have one that leads more than its share. Leaders move as easily during
// the load, so that matters only as a sign that replicas have yet to move.
size_t misplaced_shards(const ClusterMap& map) {
  if (std::ranges::all_of(map.shards, [&](const auto& shard) { return shard.replicas >= map.nodes.size(); }))
    return 0;
  std::map<NodeId, size_t> led;
  for (const ClusterMap::Shard& shard : map.shards) ++led[shard.leader];
  const size_t share = map.shards.size() * 9 / (8 * map.nodes.size()) + 1;
  size_t misplaced = 0;
  for (const auto& [node, count] : led) misplaced += node == 0 ? count : count - std::min(count, share);
  return misplaced;
}

}  // namespace

std::string short_crs_name(std::string_view name) {
  // A compound URN names its horizontal system first.
  if (name.starts_with("urn:ogc:def:crs,")) name = name.substr(0, name.find(',', name.find(',') + 1));
  const std::string_view code = name.substr(name.find_last_of(":/") + 1);
  if (name.empty() || code == "CRS84" || code == "CRS84h") return {};
  const std::optional<uint32_t> epsg = parse_number<uint32_t>(code);
  if (!epsg || (name != code && !boost::icontains(name, "EPSG"))) return std::string(name);
  const uint32_t flat = api::horizontal_part(*epsg);
  return flat == api::kWgs84 ? "" : fmt::format("EPSG:{}", flat);
}

Async<Result<CollectionShape>> describe_collection(Client& client, std::string name) {
  const Result<Bytes> body =
      co_await client.fetch(json_request("GET", "/collections/" + api::percent_encode(name)));
  if (!body) co_return body.error();
  simdjson::dom::parser parser;
  const auto root = parser.parse(*body);
  const auto text_of = [&](std::string_view member) {
    std::string_view text;
    return root[member].get(text) == simdjson::SUCCESS ? text : "";
  };
  co_return CollectionShape{std::move(name), text_of("ids") == "client",
                            short_crs_name(text_of("storageCrs"))};
}

Async<Result<CollectionShape>> ensure_collection(Client& client, CollectionShape wanted) {
  Result<CollectionShape> existing = co_await describe_collection(client, wanted.name);
  if (!existing.is(Errc::not_found)) co_return existing;
  Bytes body = R"({"id":)";
  json::append_string(body, wanted.name);
  if (wanted.client_ids) body += R"(,"ids":"client")";
  if (!wanted.crs.empty()) json::append_string(body += R"(,"storageCrs":)", wanted.crs);
  const Result<Bytes> created =
      co_await client.fetch(json_request("POST", "/collections", body + "}"), {.repeatable = true});
  if (!created && !created.is(Errc::conflict)) co_return created.error();
  co_return co_await describe_collection(client, wanted.name);
}

std::vector<Key> plan_cuts(LoadEstimate estimate, size_t nodes) {
  const uint64_t for_nodes = std::min(nodes * kShardsPerNode, estimate.features / kFewestFeaturesPerShard);
  const uint64_t wanted =
      std::max({estimate.features / kFeaturesPerShard, estimate.bytes / kBytesPerShard, for_nodes});
  std::vector<Key>& sample = estimate.sample;
  std::ranges::sort(sample);
  const size_t shards = std::min(wanted, sample.size() / 2);
  // A cut may stray this many samples to land on a rounder key, which leaves squarer cells.
  const size_t slack = std::max<size_t>(1, sample.size() / (8 * shards + 1));
  std::vector<Key> cuts;
  for (size_t shard = 1; shard < shards; ++shard) {
    const size_t middle = sample.size() * shard / shards;
    const Key low = sample[middle - slack], high = sample[middle + slack - 1];
    if (low < high) cuts.push_back(roundest_key(low, high));
  }
  return cuts;
}

Async<Status> spread_shards(Client& client, LoadEstimate estimate, bool ask) {
  if (Status known = co_await client.refresh(); !known) co_return known;
  const std::vector<Key> cuts =
      missing_cuts(client.map(), plan_cuts(std::move(estimate), client.map().nodes.size()));
  if (cuts.empty()) co_return Done{};
  for (size_t first = 0; ask && first < cuts.size(); first += kCutsPerRequest) {
    const std::span some = std::span(cuts).subspan(first, std::min(kCutsPerRequest, cuts.size() - first));
    const Bytes body = fmt::format(R"({{"keys":["{:016x}"]}})", fmt::join(some, R"(",")"));
    const Result<Bytes> split =
        co_await client.fetch(json_request("POST", "/cluster/splits", body), {.repeatable = true});
    if (!split) co_return split.error();
  }
  // Balance only makes the load faster, so the wait ends when it stops improving.
  constexpr Duration kPatience = 6s;
  size_t fewest = SIZE_MAX;
  for (Instant improved = now(); fewest > 0 && now() - improved < kPatience;) {
    co_await sleep_for(100ms);
    if (Status known = co_await client.refresh(); !known) co_return known;
    const size_t left = 2 * missing_cuts(client.map(), cuts).size() + misplaced_shards(client.map());
    if (left < fewest) improved = now();
    fewest = std::min(fewest, left);
  }
  co_return Done{};
}

}  // namespace varde
