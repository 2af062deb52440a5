#include "catalog/placement/cost.h"

#include <algorithm>

namespace varde::catalog::placement {
namespace {

// The unit is the price of handing over an idle shard.
constexpr double kCopy = 8;               // Of an empty shard.
constexpr double kCopyToANewTeam = 10.5;  // Its hosts must often pass on something else.
constexpr double kStrain = 8000;          // Of a core's worth of load, on a host that is fully used.
constexpr double kLoadNoise = 0.1;        // Of that, so much must be gained.
// Of having two shards that are next to each other on the curve: to lead both, one, or neither.
constexpr double kLeadingBoth = 24, kLeadingOne = 4, kFollowingBoth = 1;
constexpr double kHoldingBoth = 16;  // In place of the last two, where teams are kept apart.
constexpr double kLocalSide = 14;    // Gained where a leader can read across a whole side of its shard.
constexpr double kSlowLeader = 200;
constexpr double kSparedLeader = 400;  // More than a zone gains by leading less than all shards.

constexpr double kFollowerShare = 0.1;  // Of a shard's load.
constexpr double kBytesPerSize = 64 << 20;
// The pieces of a town are small, and copying one is over before it has added much to a queue.
constexpr double kLeastBulk = 0.1, kBulkyMegabytes = 16;
constexpr double kTolerance = 0.06;   // Of a host's share of replicas or leaders.
constexpr double kHeirsShare = 0.15;  // Of a host's shards, if each goes to any of its followers.

double square(double value) { return value * value; }

// Queues grow faster than load, so a difference matters more between busy hosts.
double strain(double load, double more) {
  return kStrain * (square(load + more) * (load + more) - square(load) * load) / 3;
}

// It is flat near the mean. A margin between two hosts instead would add up to a slope round the ring.
double unevenness(double count, double more, double mean) {
  const double band = mean * kTolerance;
  const auto at = [&](double value) { return square(std::max(0.0, std::abs(value - mean) - band)); };
  return (at(count + more) - at(count)) / std::max(1.0, band);
}

// The load of the requests that a move sends astray. A larger cluster has more clients, and a fuller one
// takes longer to work them off. So moves cease as it fills, where they would otherwise feed on each other.
double detours(size_t hosts, double mean_load) {
  constexpr double kPerHost = 0.0001;
  const double fullness = std::clamp(mean_load, 0.5, 0.95);
  return kPerHost * static_cast<double>(std::clamp<size_t>(hosts, 3, 64) - 3) * fullness / (1 - fullness);
}

double most_followed(const Ring& ring, const Cluster& cluster) {
  if (!ring.scatters()) return HUGE_VAL;
  const double led = static_cast<double>(cluster.groups.size()) /
                     static_cast<double>(std::max<size_t>(ring.near_hosts(), 1));
  return std::max(2.0, kHeirsShare * (cluster.replicas - 1) * led);  // One shard must cost nothing.
}

}  // namespace

Weight::Weight(const Group& group, size_t place)
    : load(group.load),
      size(1 + static_cast<double>(group.bytes) / kBytesPerSize),
      bytes(static_cast<double>(group.bytes)),
      place(place) {}

void Weight::put_on(Seat& seat, bool leads, int sign) const {
  seat.size += sign * size;
  seat.load += sign * load * (leads ? 1 : kFollowerShare);
  seat.leaders += leads ? sign : 0;
}

Cost::Cost(const Ring& ring, const Cluster& cluster, bool keeps_teams_apart, size_t span)
    : leading_one_(keeps_teams_apart ? kHoldingBoth : kLeadingOne),
      following_both_(keeps_teams_apart ? kHoldingBoth : kFollowingBoth),
      span_(span),
      has_far_hosts_(ring.near_hosts() < ring.size()),
      mean_load_(ring.mean_at_work(&Seat::load)),
      mean_size_(ring.mean(&Seat::size)),
      mean_leaders_(ring.mean(&Seat::leaders)),
      detours_(detours(ring.size(), mean_load_)),
      most_followed_(most_followed(ring, cluster)),
      ideal_{.size = ring.least(&Seat::size),
             .load = ring.least(&Seat::load),
             .leaders = ring.least(&Seat::leaders)} {}

// Nearness is one for the next shard on the curve, and nothing for one beyond the breadth of a place.
double Cost::of_company(const Weight& shard, const Seat& seat, bool leads) const {
  double led = 0, followed = 0;
  for (auto other = seat.held.lower_bound(shard.place - std::min(shard.place, span_));
       other != seat.held.end() && other->first < shard.place + span_; ++other) {
    const double apart = static_cast<double>(other->first) - static_cast<double>(shard.place);
    if (apart != 0) (other->second ? led : followed) += 1 - square(apart / static_cast<double>(span_));
  }
  if (leads) return kLeadingBoth * led + leading_one_ * followed - kLocalSide * seat.followed_border;
  return leading_one_ * led + following_both_ * followed - kLocalSide * seat.led_border;
}

double Cost::of_replica(const Weight& shard, const Seat& seat, bool leads) const {
  const double any = kCopy * unevenness(seat.size, shard.size, mean_size_) +
                     strain(seat.load, shard.load * (leads ? 1 : kFollowerShare)) +
                     of_company(shard, seat, leads);
  if (!leads) return any;
  const double shunned = seat.slow          ? kSlowLeader + (has_far_hosts_ ? kSparedLeader : 0)
                         : seat.is_spared() ? kSparedLeader
                                            : 0;
  return any + unevenness(seat.leaders, 1, mean_leaders_) + shunned +
         (shunned > 0 ? kStrain * shard.load : 0);
}

double Cost::of_heir(const Seat& leader, const Seat& follower) const {
  const auto found = leader.followers.find(follower.id);
  if (found == leader.followers.end()) return 0;
  const auto at = [&](int shards) { return square(std::max(0.0, shards - most_followed_)); };
  return (at(found->second + 1) - at(found->second)) / std::max(1.0, most_followed_ * kTolerance / 2);
}

// A commit waits for a majority, so slow followers matter only when they are many.
double Cost::of_team(const Weight& shard, const Team& team, const Seat* leader) const {
  const auto slow = static_cast<size_t>(std::ranges::count(team, true, &Seat::slow));
  double cost = 2 * slow > team.size() ? kSlowLeader + kStrain * shard.load : 0;
  for (const Seat* seat : team) cost += of_replica(shard, *seat, seat == leader) + of_heir(*leader, *seat);
  return cost;
}

double Cost::of_ideal_team(const Weight& shard, size_t members, double borders) const {
  return of_replica(shard, ideal_, true) +
         static_cast<double>(members - 1) * of_replica(shard, ideal_, false) - kLocalSide * borders;
}

// A copy is itself load, so it is dearer in a busy cluster, and a handover is preferred there. But even that
// brings no relief until clients have learned of it, each by a request that the old leader must pass on.
double Cost::of_move(const Weight& shard, const Seat& from, int copies) const {
  const double pressure = square(mean_load_) * mean_load_;
  const double megabytes = shard.bytes / (1 << 20);
  const double bulk = std::min(1.0, kLeastBulk + megabytes / kBulkyMegabytes);
  return 1 + copies * (copies > 1 ? kCopyToANewTeam : kCopy) * (shard.size + pressure * megabytes) +
         kStrain * shard.load * (kLoadNoise + (copies > 0 ? pressure * bulk : 0)) +
         kStrain * square(from.load) * std::min(shard.load, detours_);
}

double Cost::of_a_stranger(const Weight& shard) { return kCopy * shard.size / 2; }

}  // namespace varde::catalog::placement
