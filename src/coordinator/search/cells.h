// Which shards an area needs, by this host's map, and asking them all.
#pragma once

#include "coordinator/context.h"

namespace varde {

// Visits, in key order, the first key that the area has in each cell, and that cell.
template <class Map, class Visit>
void for_each_cell(const Map& map, const GridBox& area, KeyRange within, Visit visit) {
  for (auto key = next_key_in(area, within.begin); key && *key < within.end;) {
    const KeyRange cell = map.cell_of(*key);
    if (!visit(*key, cell) || cell.end == kEndKey) return;
    key = next_key_in(area, cell.end);
  }
}

// What a request may take beyond kRequestTime, since it must ask every shard of the areas. One that can ask
// only a few at once counts each several times. A shard without a leader still ends it as soon as any other.
inline Duration time_for_shards(const Context& context, std::span<const GridBox> areas, size_t weight = 1) {
  constexpr size_t kMost = kOrdinaryShards + kMostTimeForShards / kTimePerShard;
  const size_t all = weight * context.router.map().cells().size();
  if (all <= kOrdinaryShards) return 0s;
  const size_t enough = std::min(all, kMost);
  size_t shards = 0;
  for (const GridBox& area : areas) {
    if (area.contains(kWholeMap)) shards = enough;
    if (shards >= enough) break;
    for_each_cell(context.router, area, {}, [&](Key /*key*/, KeyRange /*cell*/) {
      charge(100ns);
      return (shards += weight) < enough;
    });
  }
  return kTimePerShard * static_cast<int64_t>(std::clamp(shards, kOrdinaryShards, kMost) - kOrdinaryShards);
}

inline Duration time_for_shards(const Context& context, const GridBox& area, size_t weight = 1) {
  return time_for_shards(context, {&area, 1}, weight);
}

inline Duration time_for_shards(const Context& context, const PinScope& scope) {
  return time_for_shards(context, scope.box && !scope.projected ? to_grid(*scope.box) : kEverywhere);
}

inline constexpr std::array kAllKeys{KeyRange{}};

// Sends the request to every shard that touches the areas. A reply's `end` says how far its shard reaches,
// so an outdated map leaves no gap, though a shard may be asked twice. It leaves out keys that are not in
// `only`. call(request) asks one shard. A request of one area that declares `kAskedOnceForEachKey` is told
// where to end, so that no two replies overlap.
template <class Request, class Call, class Reply = typename Request::Reply>
Task<Result<std::vector<Reply>>> sweep_with(const Context& context, std::vector<GridBox> areas,
                                            Request request, std::span<const KeyRange> only, Call call) {
  constexpr size_t kWave = 512;
  std::map<Key, Key> firsts;  // By the end of their cells.
  const auto plan = [&](KeyRange keys) {
    for (const GridBox& area : areas) {
      for_each_cell(context.router, area, keys, [&](Key key, KeyRange cell) {
        Key& first = firsts.try_emplace(std::min(cell.end, keys.end), key).first->second;
        first = std::min(first, key);
        return true;
      });
    }
  };
  for (const KeyRange& keys : only) plan(keys);

  std::vector<Reply> replies;
  while (!firsts.empty()) {
    std::vector<Key> ends;
    std::vector<Task<Result<Reply>>> calls;
    while (!firsts.empty() && calls.size() < kWave) {
      const auto cell = firsts.extract(firsts.begin());
      ends.push_back(cell.key());
      request.key = cell.mapped();
      if constexpr (requires { Request::kAskedOnceForEachKey; }) request.end = cell.key();
      calls.push_back(call(request));
    }
    std::vector<Result<Reply>> answers = co_await all(context.env, std::move(calls));
    for (size_t i = 0; i < answers.size(); ++i) {
      replies.push_back(CO_TRY(harmless(std::move(answers[i]))));
      if (replies.back().end < ends[i]) plan({replies.back().end, ends[i]});
    }
  }
  co_return replies;
}

// Likewise, with one call to each leader.
template <class Request, class Reply = typename Request::Reply>
Task<Result<std::vector<Reply>>> sweep(const Context& context, std::vector<GridBox> areas, Request request,
                                       Instant deadline, std::span<const KeyRange> only = kAllKeys) {
  return sweep_with(context, std::move(areas), std::move(request), only,
                    [&context, deadline](const Request& one) { return context.router.call(one, deadline); });
}

}  // namespace varde
