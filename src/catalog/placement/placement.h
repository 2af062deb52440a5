// Decides where replicas and leaders go. It does no I/O and keeps nothing between calls.
//
// Repairs come first: the right number of replicas, on different nodes, in different zones where there are
// enough, none on a host that is leaving, and no majority on slow ones. The shards that are nearest to losing
// their majority begin. Then each shard, the busiest first, takes the move that lowers the cost (cost.h) by
// most. Only so much may be under way to or from each host.
#pragma once

#include <cmath>

#include "catalog/protocol.h"

namespace varde::catalog::placement {

struct Host {
  HostId id = kNoHost;
  std::string zone;
  bool up = true;
  bool fit = true;                   // False if it should keep what it has but get no more.
  bool leaving = false;              // Dead or draining.
  bool awaited = false;              // Dead, but it may yet return with its disk.
  bool far = false;                  // Leaders are wanted in another zone.
  bool slow = false;                 // Whatever it leads waits far longer than elsewhere.
  std::optional<double> other_load;  // Beyond that of the shards that it leads, if it has been measured.
  uint64_t free_bytes = UINT64_MAX;  // On the disk that it shares with its node's other hosts.
  double overhead = 0;               // As in HostReport.
  bool sated = false;                // Likewise. Leaders would refuse to hand it anything.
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
  std::vector<HostId> standbys;  // Sorted.
  KeyRange keys{0, 0};
};

// What the whole cluster may still spend on moves that can wait. Moves are load, and in a full cluster
// would call for more moves without end (journal/scatter.md).
struct Allowance {
  double handovers = HUGE_VAL, copies = HUGE_VAL, bytes = HUGE_VAL;
  // After a wide loss: the share of all shards that is due to be repaired, however busy the hosts are.
  double rebuilding = 0;

  void refill(Duration passed, size_t hosts);
  // With no copies, on a handover. Each copy counts for `weight`.
  void spend(int copies_made, double shard_bytes, double weight);
  [[nodiscard]] bool covers(int copies_made) const {
    return copies_made == 0 ? handovers >= 1 : copies >= 1 && bytes > 0;
  }
};

struct Cluster {
  std::vector<Host> hosts;    // Sorted by id.
  std::vector<Group> groups;  // In order of their keys.
  uint32_t replicas = 3;
  Allowance allowance;
  // Shards then wait for their own standbys, or the first node of a zone would be given those of all.
  bool hosts_are_returning = false;
};

struct Planned {
  size_t index = 0;  // Of its group.
  Move move;
  std::string_view reason;  // For a person. One of a few constants.
};

struct Plan {
  std::vector<Planned> moves;  // To start now.
  Allowance left;
};

Plan plan(const Cluster& cluster);

}  // namespace varde::catalog::placement
