// A shard's keys, and where it lives.
#pragma once

#include <algorithm>
#include <vector>

#include "base/format.h"
#include "base/types.h"
#include "map/geo/grid.h"

namespace varde {

inline constexpr Format kReadersFormat = 6;

struct ShardInfo {
  GroupId id = 0;
  KeyRange keys;
  // Above that of every shard that held any of these keys before, so the larger epoch is the newer claim.
  uint64_t epoch = 0;
  uint64_t members_version = 0;
  std::vector<HostId> replicas;  // The voters.
  uint64_t term = 0;
  HostId leader = kNoHost;
  // Hosts that are to keep a copy without a vote. Only the catalogue gives them a version. Without one they
  // are those of the shard that this one was split from.
  std::vector<HostId> readers;
  uint64_t readers_version = 0;
  static constexpr std::tuple kAdded{Added{kReadersFormat, &ShardInfo::readers}};

  [[nodiscard]] bool is_read_by(HostId host) const { return std::ranges::count(readers, host) > 0; }
  [[nodiscard]] bool has_a_copy_at(HostId host) const {
    return std::ranges::count(replicas, host) > 0 || is_read_by(host);
  }
  [[nodiscard]] size_t copies() const { return replicas.size() + readers.size(); }
};

// The two shards that a new cluster starts with, at epoch 1. Shards never merge across kOffMap.
inline constexpr GroupId kFirstMapShard = 1, kFirstOffMapShard = 2;

}  // namespace varde
