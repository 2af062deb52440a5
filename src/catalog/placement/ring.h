// The planner's picture of the hosts. They stand in a ring with the zones interleaved, and a group's replicas
// are chosen from near each other on it. So a host has about ten peers however large the cluster is: enough
// to share its work when it fails, while few sets of simultaneous failures hold all of any group.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <unordered_map>

#include "base/function_ref.h"
#include "catalog/placement/placement.h"

namespace varde::catalog::placement {

// One host, with what it will hold when the moves under way and those planned so far are done.
struct Seat {
  HostId id = kNoHost;
  uint32_t zone = 0;
  bool up = false, leaving = true;
  bool open = false;   // It may be given more.
  uint32_t place = 0;  // On the ring, unless it is leaving.
  bool slow = false;
  bool sated = false;       // As in Host.
  bool far = false;         // As in Host.
  bool plans = false;       // It leads the catalogue of a large cluster, which is work enough.
  bool awaited = false;     // It is down, and may return with its disk.
  bool reclaiming = false;  // It has, and some shard has yet to take it back.
  double size = 0, load = 0, leaders = 0;
  double fullness = 1;  // Its size over the mean, before any move.
  uint64_t free_bytes = 0;
  boost::container::flat_map<size_t, bool>
      held;  // Its shards by their order on the curve, and whether it leads each.
  double led_border = 0,
         followed_border = 0;  // Of those with the shard that is being weighed, as in borders.h.
  boost::container::flat_map<HostId, int>
      followers;        // How many of the shards that it leads each peer follows.
  double measured = 0;  // How busy it said that it is, before any move.
  double overhead = 0;  // As in Host.
  // Shares of its budgets. The move that exhausts a budget is allowed, however large it is.
  double sending = 0, receiving = 0, handing_over = 0, disturbed = 0;

  [[nodiscard]] bool is_spared() const {
    return far || plans;
  }  // It leads only what others have no room for.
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
  [[nodiscard]] bool scatters() const {
    return scatters_;
  }  // It has so many nodes that a host's heirs can be many.
  [[nodiscard]] size_t near_hosts() const { return std::ranges::count(ring_, false, &Seat::far); }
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
  bool scatters_;
  uint32_t reach_;
  std::vector<int> least_zone_pairs_, least_zone_pairs_soon_;  // By the size of the team.
};

}  // namespace varde::catalog::placement
