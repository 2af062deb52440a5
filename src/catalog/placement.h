// Decides where replicas and leaders go. It does no I/O and keeps nothing between calls.
//
// Repairs come first: the right number of replicas, on different nodes, in different zones where there are
// enough, and none on a host that is leaving. Then each shard, the busiest first, takes the move that lowers
// the cost (cost.h) by most. Only so much may be under way to or from each host.
#pragma once

#include "catalog/protocol.h"

namespace varde::catalog::placement {

struct Host {
  HostId id = kNoHost;
  std::string zone;
  bool up = true;
  bool fit = true;                   // False if it should keep what it has but get no more.
  bool leaving = false;              // Dead or draining.
  bool slow = false;                 // Whatever it leads waits far longer than elsewhere.
  std::optional<double> other_load;  // Beyond that of the shards that it leads, if it has been measured.
};

struct Group {
  GroupId id = 0;
  std::vector<HostId> replicas;  // Sorted. A host that the cluster does not list counts as leaving.
  HostId leader = kNoHost;
  bool has_learners = false;
  uint64_t bytes = 0;
  double load = 0;          // At the leader, in cores.
  bool settling = false;    // Its leader is too new for the load to be trusted.
  uint64_t dead_bytes = 0;  // What a copy would carry besides.
  std::optional<Move> moving;
};

// What the whole cluster may still spend on moves that are not repairs. Empty shards move for nothing.
struct Allowance {
  double handovers = 1e9, copies = 1e9, bytes = 1e18;
};

struct Cluster {
  std::vector<Host> hosts;    // Sorted by id.
  std::vector<Group> groups;  // In order of their keys.
  uint32_t replicas = 3;
  Allowance allowance;
};

// The moves to start now, each with the index of its group.
std::vector<std::pair<size_t, Move>> plan(const Cluster& cluster);

}  // namespace varde::catalog::placement
