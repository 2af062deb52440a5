#include "catalog/placement.h"

#include <algorithm>

#include "catalog/ring.h"

namespace varde::catalog::placement {
namespace {

// A replica counts as one, and one more for each so many bytes: empty shards spread before they are filled.
constexpr double kBytesPerSize = 64 << 20;

constexpr uint64_t kNegligibleBytes = 4 << 20;
constexpr double kSizeMargin = 0.06, kSizeMarginAtWork = 0.3, kLeaderMargin = 0.1;

// Loads are in cores.
constexpr double kFollowerShare = 0.15;
constexpr double kNegligibleLoad = 0.002;   // Of a shard.
constexpr double kLoadWorthCopying = 0.02;  // Of a shard.
constexpr double kCheapCopyBytes = 8 << 20;
constexpr double kCalmHost = 0.1, kWarmHost = 0.15, kBusyHost = 0.4, kBusyOverMean = 1.3;
constexpr double kHiddenDemand = 5;
constexpr double kLeastLoadMargin = 0.05, kLoadMargin = 0.2, kLoadNoise = 0.15;

// What one host may have under way. A move stalls its shard for a few log rounds, so moving little of a
// host's load at a time keeps moves out of the slowest hundredth of requests.
constexpr double kShardsAtOnce = 256, kBytesAtOnce = 128 << 20, kLoadAtOnce = 0.02;
constexpr size_t kMaxMovesPerPlan = 2000;

bool has(const Team& team, const Seat* seat) { return std::ranges::find(team, seat) != team.end(); }

Team without(Team team, const Seat* seat) {
  team.erase(std::ranges::find(team, seat));
  return team;
}

Team with(Team team, Seat* seat) {
  team.push_back(seat);
  return team;
}

class Planner {
 public:
  explicit Planner(const Cluster& cluster) : replicas_(cluster.replicas), ring_(cluster) {
    shards_.reserve(cluster.groups.size());
    for (const Group& group : cluster.groups) {
      Shard& shard = shards_.emplace_back(Shard{group, shards_.size(), team_of(group.replicas),
                                                &ring_.seat(group.leader), size_of(group), group.load});
      shard.leader->measured += group.load;
      account(shard, +1);
    }
    mean_load_ = ring_.mean(&Seat::load);
    if (has_calm_hosts(cluster)) allow_for_hidden_demand();
    for (Shard& shard : shards_) {
      if (const Move* move = shard.group.moving)
        reassign(shard, team_of(move->replicas), &ring_.seat(move->leader));
    }
  }

  std::vector<std::pair<size_t, Move>> plan() && {
    for (Shard& shard : shards_) {
      const bool urgent = std::ranges::any_of(shard.team, [](const Seat* seat) { return !seat->up; });
      if (is_free(shard) && shard.leader->can_send() && (urgent || shard.leader->can_be_disturbed()))
        repair(shard);
    }
    for (Shard* shard : busiest_first()) {
      if (is_optional(*shard)) {
        spread_load(*shard);
      } else if (is_stranded(*shard)) {
        rescue(*shard);
      }
    }
    const double mean_size = ring_.mean(&Seat::size);
    for (Shard& shard : shards_) {
      if (is_optional(shard) && shard.leader->can_be_disturbed() && shard.leader->can_send())
        spread_size(shard, mean_size);
    }
    // In a busy cluster, evening out the counts would only undo what was done for load.
    if (mean_load_ > kBusyHost) return std::move(moves_);
    for (Shard& shard : shards_) {
      if (is_optional(shard) && shard.leader->can_be_disturbed()) spread_leaders(shard);
    }
    return std::move(moves_);
  }

 private:
  struct Shard {
    const Group& group;
    size_t index;
    Team team;
    Seat* leader;
    double size, load;
    bool moving = false;
  };

  static double size_of(const Group& group) { return 1 + static_cast<double>(group.bytes) / kBytesPerSize; }

  Team team_of(const std::vector<HostId>& hosts) {
    Team team;
    for (const HostId host : hosts) team.push_back(&ring_.seat(host));
    return team;
  }

  static void account(const Shard& shard, int sign) {
    if (shard.group.id == kCatalogGroup) return;
    for (Seat* seat : shard.team) {
      seat->size += sign * shard.size;
      seat->load += sign * shard.load * (seat == shard.leader ? 1 : kFollowerShare);
    }
    shard.leader->leaders += sign;
  }

  // A saturated host cannot show how much more is asked of it. While others have room, assume that it is a
  // lot, so that its shards scatter in one round rather than a few at a time.
  void allow_for_hidden_demand() {
    for (Shard& shard : shards_) {
      if (shard.leader->measured <= kSaturatedHost) continue;
      account(shard, -1);
      shard.load *= kHiddenDemand;
      account(shard, +1);
    }
  }

  void reassign(Shard& shard, Team team, Seat* leader) {
    const double bytes = static_cast<double>(shard.group.bytes + shard.group.dead_bytes) / kBytesAtOnce;
    shard.leader->disturbed += shard.load / kLoadAtOnce;
    int copies = 0;
    for (Seat* seat : team) {
      if (has(shard.team, seat)) continue;
      seat->receiving += 1 / kShardsAtOnce + bytes;
      ++copies;
    }
    if (copies == 0) {
      shard.leader->handing_over += 1 / kShardsAtOnce;
    } else {
      shard.leader->sending += 1 / kShardsAtOnce + copies * bytes;
    }
    account(shard, -1);
    shard.team = std::move(team);
    shard.leader = leader;
    shard.moving = true;
    account(shard, +1);
    ring_.touched();
  }

  // False if a host that it needs has no budget left.
  bool order(Shard& shard, Team team, Seat* leader) {
    const auto ready = [&](const Seat* seat) { return has(shard.team, seat) || seat->can_receive(); };
    const bool copies = std::ranges::any_of(team, [&](const Seat* seat) { return !has(shard.team, seat); });
    if (copies ? !shard.leader->can_send() || !std::ranges::all_of(team, ready)
               : !shard.leader->can_hand_over())
      return false;
    Move move{.group = shard.group.id, .leader = leader->id};
    for (const Seat* seat : team) move.replicas.push_back(seat->id);
    std::ranges::sort(move.replicas);
    moves_.emplace_back(shard.index, std::move(move));
    reassign(shard, std::move(team), leader);
    return true;
  }

  // Keeps the leader if it stays in the team, unless it leads so much that its budget holds the work up.
  bool order(Shard& shard, Team team) {
    Seat* best = *std::ranges::min_element(team, {}, [](const Seat* seat) {
      return std::tuple(!seat->open, !seat->up, std::max(seat->load, kCalmHost), seat->leaders);
    });
    const bool piled_up = best->open && shard.leader->leaders > best->leaders + kShardsAtOnce;
    Seat* leader = has(team, shard.leader) && !piled_up ? shard.leader : best;
    return order(shard, std::move(team), leader);
  }

  [[nodiscard]] bool is_free(const Shard& shard) const {
    return !shard.moving && shard.leader->up && has(shard.team, shard.leader) &&
           moves_.size() < kMaxMovesPerPlan;
  }

  // The catalogue moves only for repair, and so does a shard with a replica in trouble.
  [[nodiscard]] bool is_optional(const Shard& shard) const {
    return is_free(shard) && shard.group.id != kCatalogGroup && shard.team.size() == replicas_ &&
           std::ranges::all_of(shard.team, [](const Seat* seat) { return seat->up && !seat->leaving; });
  }

  // A saturated leader cannot wait out a silent member's grace period.
  [[nodiscard]] bool is_stranded(const Shard& shard) const {
    return is_free(shard) && shard.group.id != kCatalogGroup && shard.leader->measured > kSaturatedHost &&
           shard.team.size() == replicas_ && std::ranges::count(shard.team, false, &Seat::up) == 1;
  }

  [[nodiscard]] Seat* most_dispensable(const Shard& shard, const Team& team) const {
    return *std::ranges::max_element(team, {}, [&](const Seat* seat) {
      const Ring::Misfit misfit = ring_.misfit(*seat, without(team, seat));
      return std::tuple(misfit.same_node, !seat->up, misfit.same_zone, seat != shard.leader, seat->size);
    });
  }

  static bool shares_a_node(const Team& team) {
    return std::ranges::any_of(team, [&](const Seat* a) {
      return std::ranges::any_of(team,
                                 [&](const Seat* b) { return a != b && node_of(a->id) == node_of(b->id); });
    });
  }

  // Adds members until the team is full. False if there are too few hosts.
  bool fill(Team& team, Measure measure) const {
    while (team.size() < replicas_) {
      Seat* recruit = ring_.recruit(team, measure);
      if (!recruit) return false;
      team.push_back(recruit);
    }
    return true;
  }

  void repair(Shard& shard) {
    Team team;
    std::ranges::copy_if(shard.team, std::back_inserter(team),
                         [](const Seat* seat) { return !seat->leaving; });
    while (team.size() > replicas_ || shares_a_node(team))
      team = without(team, most_dispensable(shard, team));
    if (team.size() == replicas_ && ring_.crowded(team)) {
      Seat* out = most_dispensable(shard, team);
      const Team rest = without(team, out);
      Seat* in = ring_.recruit(rest, &Seat::size);
      if (in && ring_.misfit(*in, rest).same_zone < ring_.misfit(*out, rest).same_zone) team = with(rest, in);
    }
    if (!fill(team, &Seat::size)) {
      // A replica that cannot be replaced stays, since its host may come back. An even team gains nothing.
      for (Seat* seat : shard.team) {
        if (seat->leaving && team.size() < replicas_ && !shares_a_node(with(team, seat)))
          team.push_back(seat);
      }
      if (team.size() % 2 == 0) team = shard.team;
    }
    if (shard.group.has_learners || !std::ranges::is_permutation(team, shard.team)) order(shard, team);
  }

  std::vector<Shard*> busiest_first() {
    std::vector<Shard*> busy;
    for (Shard& shard : shards_) {
      if (shard.load >= kNegligibleLoad && !shard.group.settling) busy.push_back(&shard);
    }
    std::ranges::sort(busy, {}, [](const Shard* shard) { return std::pair(-shard->load, shard->index); });
    return busy;
  }

  // The host that could take the place of `out` without making the team any worse, or null.
  Seat* substitute(const Shard& shard, Seat* out, Measure measure) const {
    const Team rest = without(shard.team, out);
    Seat* in = ring_.recruit(rest, measure);
    return in && in != out && ring_.misfit(*in, rest) <= ring_.misfit(*out, rest) ? in : nullptr;
  }

  template <class Key>
  static Seat* best_follower(const Shard& shard, Key key) {
    Seat* best = nullptr;
    for (Seat* seat : shard.team) {
      if (seat != shard.leader && seat->open && (!best || seat->*key < best->*key)) best = seat;
    }
    return best;
  }

  // The load of the busiest of `team` if the shard were theirs, with the first of them leading.
  static double peak_load(const Shard& shard, const Team& team) {
    double peak = 0;
    for (const Seat* seat : team) {
      const double now = seat == shard.leader ? 1 : has(shard.team, seat) ? kFollowerShare : 0;
      peak = std::max(peak, seat->load + shard.load * ((seat == team.front() ? 1 : kFollowerShare) - now));
    }
    return peak;
  }

  static Team led_by(Seat* leader, Team team) {
    std::iter_swap(team.begin(), std::ranges::find(team, leader));
    return team;
  }

  static bool relieves(double before, double after, double margin = kLoadMargin) {
    return after + kLeastLoadMargin + margin * before < before;
  }

  // A copy is itself load, so where every host is busy, only one that stands out is worth it.
  [[nodiscard]] double busy() const {
    return std::clamp(kBusyOverMean * mean_load_, kBusyHost, kSaturatedHost);
  }

  // A calmer team for a shard with a busy member, its leader first: one swap, or else a whole new team.
  [[nodiscard]] Team calmer_team(const Shard& shard) const {
    Seat* busiest = *std::ranges::max_element(shard.team, {}, &Seat::load);
    if (busiest->load <= busy()) return {};
    const double share = busiest == shard.leader ? 1 : kFollowerShare;
    Team best;
    double peak = busiest->load;
    if (Seat* in = substitute(shard, busiest, &Seat::load);
        in && relieves(busiest->load, in->load + shard.load * share)) {
      best = led_by(busiest == shard.leader ? in : shard.leader, with(without(shard.team, busiest), in));
      peak = peak_load(shard, best);
    }
    Team far;
    const bool far_is_better = peak > busy() && fill(far, &Seat::load) && !ring_.crowded(far) &&
                               relieves(peak, peak_load(shard, far));
    return far_is_better ? far : best;
  }

  // Copying costs by the byte, so short of saturation a large shard must carry more load to be worth it.
  static bool is_worth_copying(const Shard& shard) {
    const double size = shard.leader->measured > kSaturatedHost
                            ? 0
                            : static_cast<double>(shard.group.bytes) / kCheapCopyBytes;
    return shard.load >= kLoadWorthCopying * (1 + size);
  }

  // A handover is nearly free, so it is preferred unless it leaves the new leader busy too.
  void spread_load(Shard& shard) {
    const Seat* from = shard.leader;
    Seat* follower = best_follower(shard, &Seat::load);
    const double after = follower ? follower->load + shard.load * (1 - kFollowerShare) : from->load;
    // The busiest host sets the latency of a cluster near its limit, so there a smaller gain is taken.
    const double margin =
        kLoadMargin * std::clamp((kSaturatedHost - from->measured) / (kSaturatedHost - kBusyHost), 0.0, 1.0);
    const bool handover_helps = from->load > kWarmHost && relieves(from->load, after, margin);
    if ((!handover_helps || after > busy()) && is_worth_copying(shard) && shard.leader->can_send()) {
      const Team team = calmer_team(shard);
      if (!team.empty() && order(shard, team, team.front())) return;
    }
    if (handover_helps) order(shard, shard.team, follower);
  }

  // Hands over to a member that is up, or else to a calm host that takes the silent one's place.
  void rescue(Shard& shard) {
    Team team = without(shard.team, *std::ranges::find(shard.team, false, &Seat::up));
    Seat* follower = best_follower(shard, &Seat::load);
    const auto gains = [&](const Seat* to) {
      return to && relieves(shard.leader->load, to->load + shard.load);
    };
    Seat* recruit = ring_.recruit(team, &Seat::load);
    const bool copy = gains(recruit) && shard.leader->can_send() && (!follower || follower->load > kBusyHost);
    if (copy && order(shard, with(team, recruit), recruit)) return;
    if (gains(follower)) order(shard, shard.team, follower);
  }

  // Whether `load` may pass between two hosts for another reason, without undoing spread_load().
  static bool keeps_load_even(double load, const Seat& from, const Seat& to) {
    return load < kNegligibleLoad / 20 || to.load + load <= std::max(from.load * (1 - kLoadNoise), kCalmHost);
  }

  void spread_size(Shard& shard, double mean) {
    const bool costly = mean_load_ > kWarmHost && shard.group.bytes > kNegligibleBytes;
    const double margin = costly ? kSizeMarginAtWork : kSizeMargin;
    const auto narrows = [&](const Seat* from, const Seat* to) {
      const double load = shard.load * (from == shard.leader ? 1 : kFollowerShare);
      const bool off_mean = from->size > mean * (1 + margin) || to->size < mean * (1 - margin);
      return off_mean && from->size - to->size > 1.5 * shard.size &&
             (shard.load < kLoadWorthCopying || keeps_load_even(load, *from, *to));
    };
    const Seat* emptiest = ring_.least(&Seat::size);
    if (!emptiest) return;
    Team fullest_first = shard.team;
    std::ranges::sort(fullest_first, {}, [](const Seat* seat) { return std::pair(-seat->size, seat->id); });

    // Swaps only reach neighbours. Where a whole stretch of the ring is too full, the shard jumps.
    if (Team far; narrows(fullest_first.back(), emptiest) && fill(far, &Seat::size) && !ring_.crowded(far)) {
      const bool all_gain =
          std::ranges::all_of(far, [&](const Seat* to) { return narrows(fullest_first.back(), to); });
      if (all_gain && order(shard, far)) return;
    }
    for (Seat* out : fullest_first) {
      if (out->size - emptiest->size <= shard.size) return;
      Seat* in = substitute(shard, out, &Seat::size);
      if (in && narrows(out, in) && order(shard, with(without(shard.team, out), in))) return;
    }
  }

  void spread_leaders(Shard& shard) {
    Seat* from = shard.leader;
    Seat* to = best_follower(shard, &Seat::leaders);
    if (to && from->leaders * (1 - kLeaderMargin) - to->leaders > 1 &&
        keeps_load_even(shard.load * (1 - kFollowerShare), *from, *to)) {
      order(shard, shard.team, to);
    }
  }

  uint32_t replicas_;
  Ring ring_;
  double mean_load_ = 0;
  std::vector<Shard> shards_;
  std::vector<std::pair<size_t, Move>> moves_;
};

}  // namespace

bool has_calm_hosts(const Cluster& cluster) {
  double load = 0;
  for (const Group& group : cluster.groups) load += group.load;
  const auto working =
      std::ranges::count_if(cluster.hosts, [](const Host& host) { return host.up && !host.leaving; });
  return working > 1 && load < kBusyHost * static_cast<double>(working);
}

std::vector<std::pair<size_t, Move>> plan(const Cluster& cluster) { return Planner(cluster).plan(); }

}  // namespace varde::catalog::placement
