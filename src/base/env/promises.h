// Every request is answered, and every dead client's lock is gone, within ten seconds. The waits that must
// fit inside that time are all derived here.
#pragma once

#include "base/env/env.h"

namespace varde {

inline constexpr Duration kAnswerWithin = 10s;
// For trying. The rest is for finding out what became of an earlier try.
inline constexpr Duration kRequestTime = kAnswerWithin - 2s;
// A write that waits out the longest hold still has time to commit.
inline constexpr Duration kLongestHold = kRequestTime - 1s;
// Holds in turn cannot starve a write: once it has waited this long, it passes those that came after it.
inline constexpr Duration kStarvation = kLongestHold - 1s;
// A leader answers any request in this time, other than a search or a feed with a costly filter.
inline constexpr Duration kLongestAtALeader = kAnswerWithin / 2;
inline constexpr Duration kVoteWait = 1s;  // The longest that a vote waits for anything in its way.

// A request that must ask more shards than these has more time: see time_for_shards().
inline constexpr size_t kOrdinaryShards = 256;
inline constexpr Duration kTimePerShard = 20ms, kMostTimeForShards = 100s;

}  // namespace varde
