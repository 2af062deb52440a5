// Decides which hosts keep standing readers of which shards. It does no I/O and keeps nothing between calls.
//
// Any place may become the busiest, and one that is too small to be cut finer has too few hosts. So a shard
// gets as many copies as its share of a place calls for (journal/readers.md).
#pragma once

#include <vector>

#include "catalog/routing/shard_info.h"

namespace varde::catalog::placement {

struct ReaderCluster {
  struct Host {
    HostId id = kNoHost;
    bool keeps = true;  // What it reads. Otherwise it is dead, draining, or has trouble with its disk.
    bool takes = true;  // More.
  };
  struct Shard {
    ShardInfo info;
    uint64_t bytes = 0;
    std::optional<double> share;  // Of the place that it holds most of, once that is known.
  };
  std::vector<Host> hosts;    // Sorted by id.
  std::vector<Shard> shards;  // Those on the map, in order of their keys.
  uint32_t fewest = 0, most = 0;
  size_t allowance = 0;  // Of new readers.
};

// Whether some shard may have a share that calls for readers.
bool has_hosts_for_readers(size_t hosts);

// The shards whose readers are to change or to be confirmed, each with its new ones.
std::vector<ShardInfo> plan_readers(const ReaderCluster& cluster);

}  // namespace varde::catalog::placement
