#include "catalog/placement/placement.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "catalog/placement/borders.h"
#include "catalog/placement/cost.h"
#include "catalog/placement/grain.h"
#include "catalog/placement/pace.h"

namespace varde::catalog::placement {
namespace {

constexpr double kMostHiddenDemand = 5;
constexpr size_t kFewShardsToAHost = 8, kFurthestHuddle = 8;
constexpr float kNotableBorder = 0.4;

// A move stalls its shard for a few log rounds, so moving little of a host's load at a time keeps moves out
// of the slowest hundredth of requests.
constexpr double kHandoversAtOnce = 256, kLoadAtOnce = 0.02;
constexpr size_t kMaxMovesPerPlan = 5000;
// Twice what a host needs to take writes. An only replica goes nowhere that it would leave with less.
constexpr uint64_t kAmpleBytes = 512 << 20;

// The loss of several nodes, and of over one in so many, concerns all the others. While they serve clients,
// only a few of them then copy at a time (journal/repair.md).
constexpr size_t kNodesToAWideLoss = 8;
constexpr double kHostsToACopy = 3, kFewestCopies = 4;
// But until they are done, one more failure stops a shard. So they keep up with a schedule.
constexpr Duration kLongestRebuilding = 8min, kLongestArrears = 2s;

// A second's allowance for up to so many hosts.
constexpr Allowance kEachSecond{.handovers = 20, .copies = 6, .bytes = 30e6};
constexpr double kHostsToAnAllowance = 120;
// A town on one team cannot be served once it is busy, so so many copies that spread it count as one.
constexpr double kHuddledCopies = 4, kHuddledCopiesWhenQuiet = 16;
// Above this mean load, only a noticeable shard moves, and only from a host well above the mean.
constexpr double kServing = 0.2, kWellAbove = 0.15, kNoticeable = 0.02;
constexpr double kServingMachine = 0.35;  // The same, with the hosts' overhead.
// A copy to a host with less than this of the mean, or from one with more than its inverse. At the first it
// waits neither for a quiet time nor for the allowance of bytes, since hosts pace those themselves. At the
// second it needs no allowance at all.
constexpr double kUneven = 0.85, kLopsided = 0.5;

// A spared host gives its shards only to those that then stay below this, and so need not hand them back.
constexpr double kRoomy = 0.65;

constexpr std::string_view kFarLeader = "its leader is not in the leaders' zone";

bool has(const Team& team, const Seat* seat) { return std::ranges::find(team, seat) != team.end(); }

Team without(Team team, const Seat* seat) {
  team.erase(std::ranges::find(team, seat));
  return team;
}

Team with(Team team, Seat* seat) {
  team.push_back(seat);
  return team;
}

bool lacks_a_member(const Team& team) { return std::ranges::any_of(team, &Seat::leaving); }

// How many more of its members may fail.
int margin_of(const Team& team) {
  return static_cast<int>(std::ranges::count(team, true, &Seat::up) - (std::ssize(team) / 2 + 1));
}

// Every commit then waits for one of them.
bool is_mostly_slow(const Team& team) {
  return team.size() > 1 && 2 * std::ranges::count(team, true, &Seat::slow) > std::ssize(team);
}

// As in Replica::would_suit. Such a move would only keep its shard from a better one until it is given up.
bool would_refuse(const Seat& leader, const Seat& heir) {
  return heir.sated && leader.measured + leader.overhead <= kSaturatedHost;
}

class Planner {
 public:
  explicit Planner(const Cluster& cluster)
      : replicas_(cluster.replicas), allowance_(cluster.allowance), ring_(cluster) {
    std::set<NodeId> nodes, lost;
    for (const Host& host : cluster.hosts) (host.leaving ? lost : nodes).insert(node_of(host.id));
    const size_t hosts = grain::hosts_to_cut_for(nodes.size(), ring_.size());
    span_ = std::clamp<size_t>(hosts, 1, grain::breadth(hosts) * 3 / 2);
    apart_ = grain::keeps_teams_apart(hosts);
    // A small cluster has every shard on nearly every host, and few searches cross the borders of few shards.
    const bool is_finely_cut = span_ > 1 && cluster.groups.size() > kFewShardsToAHost * hosts;
    borders_ =
        is_finely_cut && !apart_ ? borders_of(cluster.groups) : std::vector<Borders>(cluster.groups.size());
    shards_.reserve(cluster.groups.size());
    for (const Group& group : cluster.groups) {
      Shard& shard = shards_.emplace_back(Shard{group, shards_.size(), team_of(group.replicas),
                                                &ring_.seat(group.leader), Weight(group, shards_.size())});
      shard.leader->measured += group.load;
      shard.standbys = team_of(group.standbys);
      shard.waits = cluster.hosts_are_returning && !shard.standbys.empty();
      for (Seat* seat : shard.standbys) seat->reclaiming |= seat->up && shard.leader->up;
      reclaiming_ |= std::ranges::any_of(shard.standbys, &Seat::reclaiming);
      if (group.id == kCatalogGroup) shard.leader->plans = apart_;
      note_holders(shard);
      account(shard, +1);
      all_work_ += work_of_a_copy(group.bytes);
    }
    loss_is_wide_ = lost.size() > 1 && lost.size() * kNodesToAWideLoss > lost.size() + nodes.size();
    has_clients_ = ring_.mean_at_work(&Seat::measured) > kNoticeable;
    for (const Host& host : cluster.hosts) {
      Seat& seat = ring_.seat(host.id);
      seat.overhead = host.overhead;
      if (host.other_load) seat.load = seat.measured = std::max(0.0, seat.measured + *host.other_load);
    }
    repair_share_ = share_of_wide_repair(ring_.mean_at_work(&Seat::measured) + ring_.mean(&Seat::overhead));
    cost_.emplace(ring_, cluster, apart_, span_);
    mean_load_ = ring_.mean_at_work(&Seat::load);
    serving_ = mean_load_ > kServing || mean_load_ + ring_.mean(&Seat::overhead) > kServingMachine;
    if (serving_) relieve_above_ = std::min(mean_load_ + kWellAbove, kSaturatedHost);
    if (!cluster.hosts_are_returning) note_fullness(cluster.hosts);
    allow_for_hidden_demand();
    for (Shard& shard : shards_) {
      if (const std::optional<Move>& move = shard.group.moving)
        reassign(shard, team_of(move->replicas), &ring_.seat(move->leader));
    }
  }

  Plan plan() && {
    if (loss_is_wide_) relieve_distress();
    for (Shard* shard : most_endangered_first()) {
      const bool urgent = !std::ranges::all_of(shard->team, &Seat::up) || is_mostly_slow(shard->team);
      if (!has_room_for_repairs() && !rebuilding_is_due()) break;
      if (is_free(*shard) && shard->leader->can_send() && (urgent || shard->leader->can_be_disturbed()))
        weigh(*shard, &Planner::repair);
      if (shard->moving && rebuilding_is_due())
        allowance_.rebuilding -= work_of_a_copy(shard->group.bytes) / all_work_;
    }
    improving_ = true;
    for (Shard* shard : busiest_first()) {
      if (may_improve(*shard)) weigh(*shard, &Planner::improve);
    }
    return {std::move(moves_), allowance_};
  }

 private:
  struct Shard {
    const Group& group;
    size_t index;
    Team team;
    Seat* leader;
    Weight weight;
    bool moving = false;
    Team standbys;
    bool waits = false;  // For one of them.
  };
  struct Option {
    Team team;
    Seat* leader = nullptr;
    double cost = std::numeric_limits<double>::infinity();  // With the price of the move.
  };

  Team team_of(const std::vector<HostId>& hosts) {
    Team team;
    for (const HostId host : hosts) team.push_back(&ring_.seat(host));
    return team;
  }

  void note_fullness(const std::vector<Host>& hosts) {
    const double mean = ring_.mean(&Seat::size);
    for (const Host& host : hosts) {
      Seat& seat = ring_.seat(host.id);
      if (!seat.open || mean == 0) continue;
      seat.fullness = seat.slow ? std::max(1.0, seat.size / mean) : seat.size / mean;
      evenness_ = std::min({evenness_, seat.fullness, 1 / std::max(seat.fullness, 1.0)});
    }
  }

  // Of the hosts that the move copies to or from: 1 if they have their shares, and less the more they need
  // it.
  static double evenness_of(const Shard& shard, const Team& team) {
    double evenness = 1;
    for (const Seat* seat : team) {
      if (!has(shard.team, seat)) evenness = std::min(evenness, seat->fullness);
    }
    for (const Seat* seat : shard.team) {
      if (!has(team, seat)) evenness = std::min(evenness, 1 / std::max(seat->fullness, 1.0));
    }
    return evenness;
  }

  static void note_holders(const Shard& shard) {
    if (shard.group.id == kCatalogGroup) return;
    for (Seat* seat : shard.team)
      seat->held.insert_or_assign(seat->held.end(), shard.index, seat == shard.leader);
  }

  static void account(const Shard& shard, int sign) {
    if (shard.group.id == kCatalogGroup) return;
    for (Seat* seat : shard.team) {
      shard.weight.put_on(*seat, seat == shard.leader, sign);
      if (seat != shard.leader) shard.leader->followers[seat->id] += sign;
    }
  }

  // A saturated host cannot show how much more is asked of it. The more room the others have, the more is
  // assumed, so that its shards scatter in one round rather than a few at a time.
  void allow_for_hidden_demand() {
    const double mean = ring_.mean_at_work(&Seat::load);
    for (Shard& shard : shards_) {
      if (shard.leader->measured <= kSaturatedHost) continue;
      account(shard, -1);
      shard.weight.load *= std::clamp(kSaturatedHost / mean, 1.0, kMostHiddenDemand);
      account(shard, +1);
    }
  }

  static int copies_for(const Shard& shard, const Team& team) {
    return static_cast<int>(
        std::ranges::count_if(team, [&](const Seat* seat) { return !has(shard.team, seat); }));
  }

  // A copy that repairs nothing may be what relieves a busy host.
  [[nodiscard]] Pace pace_of(const Seat& seat, const Shard& shard) const {
    if (!may_need_repair(shard))
      return serving_ || (has_clients_ && !is_in_distress(*shard.leader)) ? Pace::serving : Pace::idle;
    if (!serving_ && !has_clients_ && seat.measured <= kServing) return Pace::idle;
    const Pace pace = pace_of_repair(seat.measured + seat.overhead, margin_of(shard.team));
    // One at a time would leave a host waiting for the catalogue for most of each move.
    return rebuilding_is_due() && !is_hot_spot(seat) ? std::min(pace, Pace::busy) : pace;
  }

  [[nodiscard]] bool rebuilding_is_due() const { return loss_is_wide_ && allowance_.rebuilding > 0; }

  [[nodiscard]] bool is_hot_spot(const Seat& seat) const {
    return seat.measured > std::max(kSaturatedHost, mean_load_ + kWellAbove);
  }

  [[nodiscard]] bool has_room_for_repairs() const {
    return !loss_is_wide_ || !serving_ ||
           copying_ <
               std::max(kFewestCopies, repair_share_ * static_cast<double>(ring_.size()) / kHostsToACopy);
  }

  void reassign(Shard& shard, Team team, Seat* leader) {
    const uint64_t bytes = shard.group.bytes + shard.group.dead_bytes;
    shard.leader->disturbed += shard.weight.load / kLoadAtOnce;
    for (Seat* seat : team) {
      if (has(shard.team, seat)) continue;
      seat->receiving += share_of_copies(1, bytes, pace_of(*seat, shard));
      incoming_bytes_[node_of(seat->id)] += bytes;
    }
    if (const int copies = copies_for(shard, team); copies == 0) {
      shard.leader->handing_over += 1 / kHandoversAtOnce;
    } else {
      shard.leader->sending += share_of_copies(copies, bytes, pace_of(*shard.leader, shard));
      copying_ += share_of_copies(0, bytes, Pace::saturated);
    }
    account(shard, -1);
    for (Seat* seat : shard.team) {
      if (!has(team, seat)) seat->held.erase(shard.index);
    }
    shard.team = std::move(team);
    shard.leader = leader;
    shard.moving = true;
    note_holders(shard);
    account(shard, +1);
  }

  // Repairs cannot wait, nor can a handover from a slow host, or filling a new one. Empty shards move for
  // nothing.
  [[nodiscard]] bool can_wait(const Shard& shard, int copies, double evenness) const {
    return improving_ && shard.group.bytes > 0 && !(shard.leader->slow && copies == 0) &&
           evenness >= kLopsided;
  }

  // Beside clients, mere tidying waits for a quiet time.
  [[nodiscard]] bool is_worth_disturbing(const Shard& shard) const {
    return !serving_ || shard.leader->slow || shard.leader->is_spared() ||
           (shard.leader->measured >= relieve_above_ && shard.weight.load >= kNoticeable) ||
           (relieve_above_ < kSaturatedHost && is_huddled(shard));
  }

  [[nodiscard]] double weight_of_a_copy(const Shard& shard) const {
    return !apart_ || !is_huddled(shard) ? 1 : 1 / (serving_ ? kHuddledCopies : kHuddledCopiesWhenQuiet);
  }

  [[nodiscard]] bool is_allowed(const Shard& shard, int copies, double evenness) const {
    return !can_wait(shard, copies, evenness) ||
           (allowance_.covers(copies) && (evenness < kUneven || is_worth_disturbing(shard)));
  }

  [[nodiscard]] bool within_budgets(const Shard& shard, const Team& team) const {
    if (!is_allowed(shard, copies_for(shard, team), evenness_of(shard, team))) return false;
    if (copies_for(shard, team) == 0) return shard.leader->can_hand_over();
    return shard.leader->can_send() && std::ranges::all_of(team, [&](const Seat* seat) {
             return has(shard.team, seat) || (seat->can_receive() && !(improving_ && seat->reclaiming));
           });
  }

  [[nodiscard]] bool has_room(const Seat& seat, const Shard& shard) const {
    const auto incoming = incoming_bytes_.find(node_of(seat.id));
    return seat.free_bytes >= kAmpleBytes + shard.group.bytes + shard.group.dead_bytes +
                                  (incoming == incoming_bytes_.end() ? 0 : incoming->second);
  }

  static std::vector<HostId> standbys_beside(const Shard& shard, const Team& team) {
    std::set<HostId> standbys;
    for (const Seat* seat : shard.standbys) {
      if (seat->awaited && !has(team, seat)) standbys.insert(seat->id);
    }
    // Only Host::awaited makes a new one, since an older cluster can have none.
    for (const Seat* seat : shard.team) {
      if (seat->awaited && seat->leaving && !has(team, seat)) standbys.insert(seat->id);
    }
    return {standbys.begin(), standbys.end()};
  }

  // For a standby, which a new replica could not serve as the leader: its log begins at its copy. A busy
  // shard's log would soon be too long anyway.
  static bool keeps_a_log(const Shard& shard, const Team& team) {
    return shard.weight.load < kNoticeable && !is_in_distress(*shard.leader) &&
           !standbys_beside(shard, team).empty();
  }

  // One has returned, or never will.
  static bool has_news_of_a_standby(const Shard& shard) {
    return !std::ranges::all_of(shard.standbys, &Seat::awaited);
  }

  // It and those that are at most so far from it on the curve.
  [[nodiscard]] std::span<const Shard> around(const Shard& shard, size_t reach) const {
    return std::span(shards_)
        .first(std::min(shard.index + reach + 1, shards_.size()))
        .subspan(shard.index - std::min(shard.index, reach));
  }

  void for_each_border(const Shard& shard, FunctionRef<void(double& total, double length)> visit) {
    for (const auto [with, length] : borders_[shard.index]) {
      for (Seat* seat : shards_[with].team)
        visit(seat == shards_[with].leader ? seat->led_border : seat->followed_border, length);
    }
  }

  // While `choose` runs, the seats' totals leave the shard out, and their borders are those with it.
  void weigh(Shard& shard, Option (Planner::*choose)(const Shard&) const) {
    for_each_border(shard, [](double& total, double length) { total += length; });
    account(shard, -1);
    Option chosen = (this->*choose)(shard);
    account(shard, +1);
    for_each_border(shard, [](double& total, double /*length*/) { total = 0; });
    if (chosen.leader == nullptr) return;
    Move move{.group = shard.group.id, .leader = chosen.leader->id};
    for (const Seat* seat : chosen.team) move.replicas.push_back(seat->id);
    std::ranges::sort(move.replicas);
    move.standbys = standbys_beside(shard, chosen.team);
    const double evenness = evenness_of(shard, chosen.team);
    if (const int copies = copies_for(shard, chosen.team); can_wait(shard, copies, evenness))
      allowance_.spend(copies, evenness < kUneven ? 0 : shard.weight.bytes, weight_of_a_copy(shard));
    moves_.push_back({shard.index, std::move(move), improving_ ? gain_for(shard) : fault_of(shard)});
    reassign(shard, std::move(chosen.team), chosen.leader);
  }

  // A node's threads share the disk and the network that make one of them slow, and a copy burdens both.
  static bool flees_to_its_own_node(const Shard& shard, const Team& team) {
    return shard.leader->slow && std::ranges::any_of(team, [&](const Seat* seat) {
             return seat != shard.leader && node_of(seat->id) == node_of(shard.leader->id);
           });
  }

  // Keeps in `best` the cheapest way to give the shard to `team`, if that is cheaper and the budgets allow
  // it.
  void consider(const Shard& shard, const Team& team, Option& best) const {
    if (!within_budgets(shard, team)) return;
    const int copies = copies_for(shard, team);
    // Or evening out would fill a small disk again as soon as the shards had left it.
    const bool emigrates = replicas_ == 1 && node_of(team.front()->id) != node_of(shard.leader->id);
    if (improving_ && emigrates && !has_room(*team.front(), shard)) return;
    if (improving_ && flees_to_its_own_node(shard, team)) return;
    const bool any_open = std::ranges::any_of(team, &Seat::open);
    const bool yields = must_yield(shard.leader, team) || leads_the_catalogue_from_afar(shard, team);
    const bool stays =
        (shard.group.id == kCatalogGroup || keeps_a_log(shard, team)) && has(team, shard.leader) && !yields;
    const bool minds_the_heir = improving_ || (!yields && has(team, shard.leader));
    const bool is_fussy = improving_ && shard.leader->is_spared() && !is_in_distress(*shard.leader);
    for (Seat* leader : team) {
      if (leader == shard.leader && yields) continue;
      if (leader != shard.leader && minds_the_heir && would_refuse(*shard.leader, *leader)) continue;
      if (leader != shard.leader && (stays || !(any_open ? leader->open : leader->up))) continue;
      if (leader != shard.leader && is_fussy && leader->load + leader->overhead + shard.weight.load > kRoomy)
        continue;
      const double cost =
          cost_->of_team(shard.weight, team, leader) + cost_->of_move(shard.weight, *shard.leader, copies);
      if (cost < best.cost) best = {team, leader, cost};
    }
  }

  [[nodiscard]] bool is_free(const Shard& shard) const {
    return !shard.moving && shard.leader->up && has(shard.team, shard.leader) &&
           moves_.size() < kMaxMovesPerPlan;
  }

  [[nodiscard]] Seat* recruit(const Shard& shard, const Team& team, bool to_lead) const {
    const Seat* leader = to_lead                                   ? nullptr
                         : team.empty() || has(team, shard.leader) ? shard.leader
                                                                   : team.front();
    const auto price = [&](const Seat& seat) {
      return cost_->of_replica(shard.weight, seat, to_lead) + (leader ? cost_->of_heir(*leader, seat) : 0);
    };
    Seat* near = ring_.recruit(team, price, Random(shard.group.id).next());
    if (!near || team.empty() || !lacks_a_member(shard.team) || loss_is_wide_) return near;
    // A lost host's few neighbours would take all that it had, and then pass most of it on. But after a wide
    // loss every host has such neighbours, and going further would only give them all more peers.
    return ring_.further_than(*near, team, price, Cost::of_a_stranger(shard.weight));
  }

  [[nodiscard]] Seat* most_dispensable(const Shard& shard, const Team& team) const {
    return *std::ranges::max_element(team, {}, [&](const Seat* seat) {
      const Ring::Misfit misfit = ring_.misfit(*seat, without(team, seat));
      return std::tuple(misfit.same_node, !seat->up, misfit.same_zone, !has(shard.standbys, seat),
                        misfit.strangers, seat != shard.leader, seat->size);
    });
  }

  static bool shares_a_node(const Team& team) {
    return std::ranges::any_of(team, [&](const Seat* a) {
      return std::ranges::any_of(team,
                                 [&](const Seat* b) { return a != b && node_of(a->id) == node_of(b->id); });
    });
  }

  // Adds members until the team is full. False if there are too few hosts.
  bool fill(const Shard& shard, Team& team) const {
    while (team.size() < replicas_) {
      Seat* added = recruit(shard, team, /*to_lead=*/team.empty());
      if (!added) return false;
      team.push_back(added);
    }
    return true;
  }

  static bool is_unfit(const Seat* seat) { return seat->up && !seat->open && !seat->leaving; }

  // A leader on a full disk refuses writes that the others could take.
  static bool must_yield(const Seat* leader, const Team& team) {
    return is_unfit(leader) && 2 * std::ranges::count_if(team, is_unfit) < std::ssize(team) &&
           std::ranges::any_of(team, &Seat::open);
  }

  static bool leads_the_catalogue_from_afar(const Shard& shard, const Team& team) {
    return shard.group.id == kCatalogGroup && shard.leader->far &&
           std::ranges::any_of(team,
                               [](const Seat* seat) { return seat->open && !seat->far && !seat->slow; });
  }

  // As when most of its disks are full. Its writes have stopped or soon will, however even the hosts are.
  static bool is_stuck(const Team& team) {
    return team.size() > 1 && 2 * std::ranges::count_if(team, is_unfit) > std::ssize(team);
  }

  // An only replica on a full disk. A host that is unfit because it is stopping will soon be back.
  [[nodiscard]] bool is_stranded(const Team& team) const {
    return replicas_ == 1 && team.size() == 1 && is_unfit(team.front()) &&
           team.front()->free_bytes < kAmpleBytes;
  }

  [[nodiscard]] Seat* refuge_for(const Shard& shard) const {
    // The node's other threads may not yet have reported the disk that they share.
    const auto suits = [&](const Seat& seat) {
      return node_of(seat.id) != node_of(shard.leader->id) && has_room(seat, shard);
    };
    const auto price = [&](const Seat& seat) {
      return suits(seat) ? cost_->of_replica(shard.weight, seat, /*leads=*/true) : HUGE_VAL;
    };
    Seat* best = ring_.recruit({}, price, Random(shard.group.id).next());
    return best && suits(*best) ? best : nullptr;
  }

  // Empty if it needs no repair.
  [[nodiscard]] std::string_view fault_of(const Shard& shard) const {
    const Team& team = shard.team;
    if (std::ranges::any_of(team, [](const Seat* seat) { return seat->leaving && !seat->up; }))
      return "a node is dead";
    if (lacks_a_member(team)) return "a node is being drained";
    if (has_news_of_a_standby(shard))
      return std::ranges::any_of(shard.standbys, &Seat::up) ? "a node is back" : "a node has been given up";
    if (team.size() != replicas_) return "it has too few or too many replicas";
    if (shares_a_node(team)) return "two replicas are on one node";
    if (is_stuck(team) || is_stranded(team) || must_yield(shard.leader, team))
      return "a node is stopping, or its disk is full or failing";
    if (ring_.crowded(team)) return "its replicas could be in more zones";
    if (is_mostly_slow(team)) return "most of its nodes are slow";
    if (leads_the_catalogue_from_afar(shard, team)) return kFarLeader;
    return shard.group.has_learners ? "an earlier move was left unfinished" : "";
  }

  [[nodiscard]] bool may_need_repair(const Shard& shard) const { return !fault_of(shard).empty(); }

  static std::string_view gain_for(const Shard& shard) {
    if (shard.leader->slow) return "its leader is slow";
    if (is_in_distress(*shard.leader)) return "its leader is saturated";
    if (shard.leader->far) return kFarLeader;
    if (shard.leader->plans) return "its leader also leads the catalogue";
    return shard.weight.load < kNoticeable ? "to spread shards evenly" : "to spread load evenly";
  }

  static bool gives_up_a_zone(const Shard& shard, const Team& team) {
    return team.size() == shard.team.size() && Ring::zone_pairs(team) > Ring::zone_pairs(shard.team);
  }

  [[nodiscard]] Team with_one_fewer_slow(const Shard& shard, const Team& team) const {
    Option best{team};
    for (Seat* out : team) {
      if (!out->slow) continue;
      const Team rest = without(team, out);
      Seat* in = recruit(shard, rest, /*to_lead=*/false);
      if (in && !in->slow && !gives_up_a_zone(shard, with(rest, in))) consider(shard, with(rest, in), best);
    }
    return best.team;
  }

  [[nodiscard]] Option repair(const Shard& shard) const {
    Team team;
    std::ranges::copy_if(shard.team, std::back_inserter(team),
                         [](const Seat* seat) { return !seat->leaving; });
    std::ranges::copy_if(shard.standbys, std::back_inserter(team), &Seat::open);
    while (team.size() > replicas_ || shares_a_node(team))
      team = without(team, most_dispensable(shard, team));
    if (is_stranded(team)) {
      if (Seat* refuge = refuge_for(shard)) team = {refuge};
    } else if (team.size() == replicas_ && is_stuck(team)) {
      const bool leader_first = is_unfit(shard.leader) && has(team, shard.leader);
      const Team rest = without(team, leader_first ? shard.leader : *std::ranges::find_if(team, is_unfit));
      if (Seat* in = recruit(shard, rest, /*to_lead=*/false)) team = with(rest, in);
    } else if (team.size() == replicas_ && ring_.crowded(team) && !shard.waits) {
      Seat* out = most_dispensable(shard, team);
      const Team rest = without(team, out);
      Seat* in = recruit(shard, rest, /*to_lead=*/false);
      if (in && ring_.misfit(*in, rest).same_zone < ring_.misfit(*out, rest).same_zone) team = with(rest, in);
    } else if (team.size() == replicas_ && is_mostly_slow(team)) {
      team = with_one_fewer_slow(shard, team);
    }
    if (!fill(shard, team)) {
      // A replica that cannot be replaced stays, since its host may come back. An even team gains nothing.
      for (Seat* seat : shard.team) {
        if (seat->leaving && team.size() < replicas_ && !shares_a_node(with(team, seat)))
          team.push_back(seat);
      }
      if (team.size() % 2 == 0) team = shard.team;
    }
    if (std::ranges::all_of(shard.team, &Seat::up) && gives_up_a_zone(shard, team) &&
        ring_.crowded_until_some_return(team))
      team = shard.team;
    Option best;
    if (shard.group.has_learners || has_news_of_a_standby(shard) || must_yield(shard.leader, team) ||
        leads_the_catalogue_from_afar(shard, team) || !std::ranges::is_permutation(team, shard.team))
      consider(shard, team, best);
    return best;
  }

  std::vector<Shard*> most_endangered_first() {
    std::vector<std::tuple<int, bool, double, size_t>> ranks;
    for (const Shard& shard : shards_) {
      if (is_free(shard) && may_need_repair(shard))
        ranks.emplace_back(margin_of(shard.team), shard.group.id != kCatalogGroup, -shard.weight.load,
                           shard.index);
    }
    std::ranges::sort(ranks);
    std::vector<Shard*> order;
    order.reserve(ranks.size());
    for (const size_t index : ranks | std::views::elements<3>) order.push_back(&shards_[index]);
    return order;
  }

  std::vector<Shard*> busiest_first(double least_load = 0) {
    std::vector<Shard*> order;
    order.reserve(shards_.size());
    for (Shard& shard : shards_) {
      if (shard.weight.load >= least_load && may_improve(shard)) order.push_back(&shard);
    }
    // Not in order of key, or an empty host would be filled with shards that adjoin.
    std::ranges::sort(order, std::greater(), [](const Shard* shard) {
      return std::pair(shard->weight.load, Random(shard->group.id).next());
    });
    // Or mere tidying would use up the allowance.
    if (apart_)
      std::ranges::stable_partition(order, [&](const Shard* shard) {
        return shard->weight.load >= kNoticeable || shard->group.bytes == 0 || is_huddled(*shard);
      });
    return order;
  }

  static bool is_in_distress(const Seat& leader) { return leader.measured > kSaturatedHost || leader.slow; }

  // The repairs of a wide loss would otherwise take a saturated host's whole budget for minutes.
  void relieve_distress() {
    improving_ = true;
    for (Shard* shard : busiest_first(kNoticeable)) {
      if (is_in_distress(*shard->leader) && may_improve(*shard)) weigh(*shard, &Planner::improve);
    }
    improving_ = false;
  }

  // As the pieces of a town are when it has just been cut, or when the cluster was smaller. They are of no
  // use until they have spread.
  [[nodiscard]] bool is_huddled(const Shard& shard) const {
    if (!apart_)
      return std::ranges::count(around(shard, span_ / (ring_.scatters() ? 2 : 3)), shard.leader,
                                &Shard::leader) > 3;
    ptrdiff_t shared = -std::ssize(shard.team);
    for (const Shard& other : around(shard, kFurthestHuddle))
      shared += std::ranges::count_if(other.team, [&](const Seat* seat) { return has(shard.team, seat); });
    return shared >= std::ssize(shard.team);
  }

  // The catalogue moves only for repair. So does a shard with a member in trouble, unless its leader cannot
  // wait out a silent one's grace period.
  [[nodiscard]] bool may_improve(const Shard& shard) const {
    if (!is_free(shard) || shard.group.id == kCatalogGroup || shard.team.size() != replicas_) return false;
    if (has_news_of_a_standby(shard) || keeps_a_log(shard, shard.team)) return false;
    if (!is_allowed(shard, 0, 1) && !is_allowed(shard, 1, evenness_)) return false;
    const auto troubled =
        std::ranges::count_if(shard.team, [](const Seat* seat) { return !seat->up || seat->leaving; });
    if (shard.group.settling && shard.weight.load > 0 && !shard.leader->slow) return false;
    return is_in_distress(*shard.leader) ? troubled <= 1 : troubled == 0 && shard.leader->can_be_disturbed();
  }

  // A handover, one member swapped for a neighbour on the ring, or a whole new team: around the leader of a
  // shard that adjoins, or anywhere.
  [[nodiscard]] Option improve(const Shard& shard) const {
    Option best{.cost = cost_->of_team(shard.weight, shard.team, shard.leader)};
    consider(shard, shard.team, best);
    double borders = 0;
    for (const Border border : borders_[shard.index]) borders += border.length;
    const double ideal = cost_->of_ideal_team(shard.weight, replicas_, borders);
    const bool waits = shard.waits || (reclaiming_ && !is_in_distress(*shard.leader));
    const auto may_pay = [&](int copies) {
      return is_allowed(shard, copies, evenness_) && !waits && shard.leader->can_send() &&
             ideal + cost_->of_move(shard.weight, *shard.leader, copies) < best.cost;
    };
    const bool all_up = std::ranges::all_of(shard.team, &Seat::up);
    for (Seat* out : shard.team) {
      if (!may_pay(1) || (out->up && !all_up)) continue;
      const Team rest = without(shard.team, out);
      Seat* in = recruit(shard, rest, /*to_lead=*/out == shard.leader || !all_up);
      Ring::Misfit worst = ring_.misfit(*out, rest);
      worst.strangers = 0;
      if (in && in != out && ring_.misfit(*in, rest) <= worst) consider(shard, with(rest, in), best);
    }
    const auto consider_anew = [&](Team team) {
      // A zone whose member is silent is no reason to keep a shard on a saturated host.
      if (fill(shard, team) && !ring_.crowded(team) && !(all_up && gives_up_a_zone(shard, team)))
        consider(shard, team, best);
    };
    for (const auto [with, length] : borders_[shard.index]) {
      Seat* beside = shards_[with].leader;
      if (length >= kNotableBorder && beside->open && may_pay(1)) consider_anew({beside});
    }
    if (may_pay(2)) consider_anew({});
    return best;
  }

  uint32_t replicas_;
  Allowance allowance_;
  bool has_clients_ = false, serving_ = false, improving_ = false;
  double evenness_ = 1;      // The least that any move can have.
  bool reclaiming_ = false;  // Some seat is, and until that is over the hosts only look uneven.
  double mean_load_ = 0, repair_share_ = 1;
  double all_work_ = 0;  // Of copying every shard once.
  bool loss_is_wide_ = false;
  double copying_ = 0;  // The moves that copy. Empty shards count for less.
  double relieve_above_ = 0;
  bool apart_ = false;
  size_t span_ = 1;  // Shards this far apart on the curve are seldom in one place.
  Ring ring_;
  std::vector<Borders> borders_;
  std::optional<Cost> cost_;
  std::vector<Shard> shards_;
  std::map<NodeId, uint64_t> incoming_bytes_;  // By the moves under way and those planned so far.
  std::vector<Planned> moves_;
};

}  // namespace

void Allowance::refill(Duration passed, size_t hosts) {
  const double scale = std::max(1.0, static_cast<double>(hosts) / kHostsToAnAllowance);
  for (const auto part : {&Allowance::handovers, &Allowance::copies, &Allowance::bytes}) {
    const double rate = kEachSecond.*part * scale;
    this->*part = std::min(this->*part + rate * (passed * 1.0 / 1s), 2 * rate);
  }
  rebuilding =
      std::min(rebuilding + passed * 1.0 / kLongestRebuilding, kLongestArrears * 1.0 / kLongestRebuilding);
}

void Allowance::spend(int copies_made, double shard_bytes, double weight) {
  handovers -= copies_made == 0 ? 1 : 0;
  copies -= copies_made * weight;
  bytes -= copies_made * shard_bytes;
}

Plan plan(const Cluster& cluster) { return Planner(cluster).plan(); }

}  // namespace varde::catalog::placement
