#include "shard/overview/value_screens.h"

#include "shard/protocol/overlay.h"

namespace varde {
namespace {

constexpr size_t kMostTests = 64'000;  // In one turn.
constexpr Duration kTest = 5ns, kUnused = 10min;

}  // namespace

std::optional<std::vector<GroupId>> ValueScreens::candidates(CollectionId collection, const Sought& sought,
                                                             Instant now) {
  for (const Probe& probe : sought) {
    const std::vector<uint64_t> hashes = first_value_hashes(probe);
    if (hashes.empty()) continue;
    const auto [place, is_new] = screens_.try_emplace({collection, probe.fields});
    Screen& screen = place->second;
    screen.used = now;
    if (is_new) {
      for (const GroupId shard : holdings_.set_since(live_layer(collection), 0)) screen.unknown.insert(shard);
    }
    const size_t tests = hashes.size() * screen.known.size();
    if (tests > kMostTests) continue;
    charge(kTest * tests);
    std::vector<GroupId> shards(screen.unknown.begin(), screen.unknown.end());
    const auto admits = [&](const BloomFilter& filter) {
      return std::ranges::any_of(hashes, [&](uint64_t hash) { return filter.may_have(hash); });
    };
    for (const auto& [shard, filters] : screen.known) {
      if (std::ranges::any_of(filters, admits)) shards.push_back(shard);
    }
    return shards;
  }
  return std::nullopt;
}

void ValueScreens::learn(GroupId shard, CollectionId collection, const Indexes& indexes) {
  for (auto& [index, screen] : screens_) {
    if (index.first != collection || !screen.unknown.contains(shard)) continue;
    if (std::optional<ValueFilters> filters = indexes.filters(collection, index.second)) {
      screen.known.emplace(shard, *std::move(filters));
      screen.unknown.erase(shard);
    }
  }
}

void ValueScreens::touch(GroupId shard) {
  for (auto& [index, screen] : screens_) {
    screen.known.erase(shard);
    screen.unknown.insert(shard);
  }
}

void ValueScreens::remove(GroupId shard) {
  for (auto& [index, screen] : screens_) {
    screen.known.erase(shard);
    screen.unknown.erase(shard);
  }
}

void ValueScreens::drop_unused(Instant now) {
  std::erase_if(screens_, [&](const auto& entry) { return now > entry.second.used + kUnused; });
}

}  // namespace varde
