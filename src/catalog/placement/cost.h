// What an arrangement of shards costs, and what changing it does. The planner makes only moves that gain more
// than their price, so the total falls with each, and a steady cluster comes to rest.
//
// A host adds four terms: for its load, for having more or less than its share of replicas, the same for
// leaders, and for shards that lie near each other on the map and so will be busy together. Unless teams
// are kept apart (grain.h), it takes one away for following a shard that adjoins one that it leads, since it
// can then answer searches of both. A leader adds one for each host that follows too many of its shards, and
// would inherit much of its work.
#pragma once

#include "catalog/placement/ring.h"

namespace varde::catalog::placement {

// What a shard brings to the host that leads it.
struct Weight {
  double load = 0;  // In cores.
  double size = 0;  // One, and more by its bytes: empty shards spread before they are filled.
  double bytes = 0;
  size_t place = 0;  // In the order of the curve.

  Weight(const Group& group, size_t place);
  // Adds the shard to the seat's totals, or with a `sign` of -1 takes it away.
  void put_on(Seat& seat, bool leads, int sign) const;
};

class Cost {
 public:
  // Shards that are `span` apart on the curve are seldom in one place.
  Cost(const Ring& ring, const Cluster& cluster, bool keeps_teams_apart, size_t span);

  // Of giving the shard to a host whose totals leave it out.
  [[nodiscard]] double of_replica(const Weight& shard, const Seat& seat, bool leads) const;
  [[nodiscard]] double of_heir(const Seat& leader, const Seat& follower) const;
  [[nodiscard]] double of_team(const Weight& shard, const Team& team, const Seat* leader) const;
  // About the least that any team of so many could cost.
  [[nodiscard]] double of_ideal_team(const Weight& shard, size_t members, double borders) const;
  [[nodiscard]] double of_move(const Weight& shard, const Seat& from, int copies) const;
  // What must be gained to give a shard to a host that is no neighbour of its team, and so a new peer.
  static double of_a_stranger(const Weight& shard);

 private:
  [[nodiscard]] double of_company(const Weight& shard, const Seat& seat, bool leads) const;

  double leading_one_, following_both_;
  size_t span_;
  bool has_far_hosts_;
  double mean_load_, mean_size_, mean_leaders_, detours_;
  double most_followed_;  // Of one leader's shards by one host, at no cost.
  Seat ideal_;
};

}  // namespace varde::catalog::placement
