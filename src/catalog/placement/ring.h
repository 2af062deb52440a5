// The planner's picture of the hosts. They stand in a ring with the zones interleaved, and a group's replicas
// are chosen from near each other on it. So a host has four to six peers however large the cluster is,
// and few sets of simultaneous failures hold all of any group.
#pragma once

#include <boost/container/small_vector.hpp>
#include <unordered_map>

#include "base/function_ref.h"
#include "catalog/placement/placement.h"

namespace varde::catalog::placement {

// What some shards on a host are to the one that is being weighed.
struct Company {
  double nearness = 0;  // One for the next on the curve, and nothing for one beyond the breadth of a place.
  double border = 0;    // As in borders.h.
};

// One host, with what it will hold when the moves under way and those planned so far are done.
struct Seat {
  HostId id = kNoHost;
  uint32_t zone = 0;
  bool up = false, leaving = true;
  bool open = false;   // It may be given more.
  uint32_t place = 0;  // On the ring, unless it is leaving.
  bool slow = false;
  bool awaited = false;     // It is down, and may return with its disk.
  bool reclaiming = false;  // It has, and some shard has yet to take it back.
  double size = 0, load = 0, leaders = 0;
  uint64_t free_bytes = 0;
  Company led, followed;
  double measured = 0;  // How busy it said that it is, before any move.
  double overhead = 0;  // As in Host.
  // Shares of its budgets. The move that exhausts a budget is allowed, however large it is.
  double sending = 0, receiving = 0, handing_over = 0, disturbed = 0;

  [[nodiscard]] bool can_send() const { return up && sending < 1; }
  [[nodiscard]] bool can_hand_over() const { return up && handing_over < 1; }
  [[nodiscard]] bool can_be_disturbed() const { return disturbed < 1; }
  [[nodiscard]] bool can_receive() const { return open && receiving < 1; }
};
using Team = boost::container::small_vector<Seat*, 6>;
using Measure = double Seat::*;
using Price = FunctionRef<double(const Seat&)>;

class Ring {
 public:
  explicit Ring(const Cluster& cluster);

  Seat& seat(HostId id) { return seats_.try_emplace(id, Seat{id}).first->second; }

  [[nodiscard]] size_t size() const { return ring_.size(); }
  [[nodiscard]] double mean(Measure measure) const;
  [[nodiscard]] double mean_at_work(Measure measure) const;  // Among the hosts that are up.
  [[nodiscard]] double least(Measure measure) const;         // Among the open hosts.

  // How badly a host suits a team that it is not in; lower is better.
  struct Misfit {
    int same_node = 0, same_zone = 0, strangers = 0;
    auto operator<=>(const Misfit&) const = default;
  };
  [[nodiscard]] Misfit misfit(const Seat& seat, const Team& team) const;
  // Whether a team no larger than the replica count could be spread over zones better than it is.
  [[nodiscard]] bool crowded(const Team& team) const {
    return zone_pairs(team) > least_zone_pairs_[team.size()];
  }
  // The same, if the hosts that are silent but not yet dead came back.
  [[nodiscard]] bool crowded_until_some_return(const Team& team) const {
    return zone_pairs(team) > least_zone_pairs_soon_[team.size()];
  }

  // The open host on another node that suits the team best, and of those the cheapest. Null if there is none.
  // A first member comes from a sample of the whole ring, which `salt` chooses.
  [[nodiscard]] Seat* recruit(const Team& team, Price price, uint64_t salt) const;

  // A host from several times as far round the ring, if one suits as well and is cheaper by `gain`. Otherwise
  // `near`.
  [[nodiscard]] Seat* further_than(Seat& near, const Team& team, Price price, double gain) const;

  static int zone_pairs(const Team& team);

 private:
  [[nodiscard]] Seat* best_among(size_t first, size_t count, size_t step, const Team& team, Price price,
                                 bool minds_strangers = true) const;

  std::unordered_map<HostId, Seat> seats_;  // Never iterated.
  std::vector<Seat*> ring_;
  uint32_t reach_;
  std::vector<int> least_zone_pairs_, least_zone_pairs_soon_;  // By the size of the team.
};

}  // namespace varde::catalog::placement
