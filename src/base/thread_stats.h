// What a host's thread counts for its operator, at one instruction for each event. Simulated hosts share a
// thread, so nothing may be decided by these.
#pragma once

#include "base/types.h"

namespace varde {

struct ThreadStats {
  // The latest call that a shard left unanswered for long, or that had to look for its leader.
  struct SlowCall {
    Instant at;
    GroupId shard = 0;
    HostId leader = kNoHost;
  };

  uint64_t cache_lookups = 0, cache_misses = 0, disk_reads = 0, merges = 0;
  uint64_t cache_bytes = 0, cell_bytes = 0, merge_backlog = 0;  // As of now.
  uint64_t cell_searches = 0, cell_builds = 0, guest_searches = 0, guest_misses = 0;
  uint64_t commit_attempts = 0, commit_refusals = 0;
  SlowCall slow_call;
};

constinit inline thread_local ThreadStats thread_stats;

}  // namespace varde
