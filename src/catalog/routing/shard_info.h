// A shard's keys, and where it lives.
#pragma once

#include <vector>

#include "base/types.h"
#include "map/geo/grid.h"

namespace varde {

struct ShardInfo {
  GroupId id = 0;
  KeyRange keys;
  // Above that of every shard that held any of these keys before, so the larger epoch is the newer claim.
  uint64_t epoch = 0;
  uint64_t members_version = 0;
  std::vector<HostId> replicas;  // The voters.
  uint64_t term = 0;
  HostId leader = kNoHost;
};

// The two shards that a new cluster starts with, at epoch 1. Shards never merge across kOffMap.
inline constexpr GroupId kFirstMapShard = 1, kFirstOffMapShard = 2;

}  // namespace varde
