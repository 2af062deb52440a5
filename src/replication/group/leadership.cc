// Changes of members and of leader, and when a fork may begin.
#include <set>

#include "replication/group/hub.h"
#include "replication/raft/steps.h"

namespace varde::replica {
namespace {

using Handover = Leading::Handover;

constexpr uint64_t kCaughtUpBytes = 4 << 20;
constexpr Duration kHandoverStage = 1s;

// Beside a dead voter, a change that needs one that stops or restarts may straddle its seal, and void that.
bool may_void_a_seal(const Hub& hub, const Replica& leader) {
  const auto is_dead = [&](HostId voter) { return !hub.peers.alive(voter); };
  const auto helps = [&](HostId voter) {
    return voter == hub.self || (leader.core().lag(voter) && hub.peers.fitness(voter) != Fitness::retiring);
  };
  return std::ranges::any_of(leader.members().voters, is_dead) && !leader.members().is_majority(helps);
}

}  // namespace

Future<Status> Replica::propose_fork(Bytes command) {
  const auto refuse = [&](Error error) {
    Future<Status> refused(hub_.env);
    refused.set(std::move(error));
    return refused;
  };
  if (core_.log().members().joint()) return refuse(fail(Errc::moved, "shard {} is changing its voters", id_));
  if (serving() && may_void_a_seal(hub_, *this))
    return refuse(
        fail(Errc::unavailable, "shard {} cannot split: too many of its nodes are down or stopping", id_));
  Future<Status> done = propose(std::move(command), /*urgent=*/true);
  if (!done.ready()) tenure()->fork_proposed = core_.log().last().index;
  return done;
}

Future<Status> Replica::move_to(Lineup target) {
  const std::vector<HostId>& voters = target.voters;
  Future<Status> done(hub_.env);
  const std::set<HostId> distinct(voters.begin(), voters.end());
  if (!serving()) {
    done.set(not_leader());
  } else if (voters.empty() || distinct.contains(kNoHost) || distinct.size() != voters.size()) {
    done.set(fail(Errc::invalid, "a shard needs at least one voter, and distinct ones"));
  } else {
    std::optional<Leading::Move>& move = tenure()->move;
    if (move) move->done.set(fail(Errc::unavailable, "shard {} was told to move again", id_));
    move = {std::move(target), done};
    hub_.advance_soon(*this);
  }
  return done;
}

// A joint membership is seen through first, by any leader and unasked.
void Replica::steer_move(Leading& leading) {
  if (leading.handover || !core_.may_change_members() || applied_ < core_.log().members_index()) return;
  if (may_void_a_seal(hub_, *this)) return;
  if (members_.joint()) return take_step(leading, raft::after_joint(members_));
  const auto finish = [&](Status status) {
    std::exchange(leading.move, std::nullopt)->done.set(std::move(status));
  };
  const Lineup& target = leading.move->target;
  if (members_.has_reached(target)) return finish(Done{});

  const auto keeps_up = [&](HostId host) {
    return host == hub_.self || core_.lag(host).value_or(UINT64_MAX) <= kCaughtUpBytes;
  };
  const auto [next, awaited] = raft::next_step(members_, target, hub_.self, keeps_up);
  if (awaited.empty() && next.voters == members_.voters && !next.joint()) return take_step(leading, next);
  // A child starts with the voters of its fork, and a majority of them must get to apply it.
  if (applied_ < leading.fork_proposed || has_dependants()) return;
  if (awaited.empty()) return take_step(leading, next);
  for (const HostId host : awaited) {
    if (!hub_.peers.alive(host))
      return finish(
          fail(Errc::unavailable, "shard {} cannot move: node {} does not answer", id_, node_of(host)));
  }
}

// A leader leaves its own removal to its successor.
void Replica::take_step(Leading& leading, const Membership& next) {
  if (next.votes(hub_.self)) return core_.change_members(next);
  std::vector<HostId> heirs = leading.move ? leading.move->target.voters : std::vector<HostId>{};
  if (members_.joint()) heirs.insert(heirs.end(), next.voters.begin(), next.voters.end());
  std::erase_if(heirs, [&](HostId host) { return !next.votes(host) || !core_.lag(host); });
  const auto fit =
      std::ranges::find(heirs, Fitness::fit, [&](HostId host) { return hub_.peers.fitness(host); });
  if (fit != heirs.end()) {
    hand_over(*fit);
  } else if (members_.joint() && !heirs.empty()) {
    begin_handover(heirs.front(), Future<Status>(hub_.env));  // There is no way back.
  }
}

void Replica::adopt_members(const Membership& members) {
  if (core_.leading()) {
    for (const HostId host : members_.others(hub_.self)) {
      if (members.has(host)) continue;
      tell_forks(host);
      hub_.rpc.send(host, Roster{id_, members});
    }
    core_.announce();
  }
  members_ = members;
  forked_at_.reset();
}

bool Replica::is_out_of_disk() const { return hub_.budget.must_keep_leading(members_); }

size_t Replica::obstacles(HostId voter) const {
  return hub_.peers.obstacles(voter, core_.log().members().voters);
}

bool Replica::is_badly_placed() const {
  return !hub_.links.broken().empty() && std::ranges::any_of(core_.log().members().voters, [&](HostId voter) {
    return hub_.peers.alive(voter) && hub_.peers.fitness(voter) == Fitness::fit &&
           obstacles(voter) < obstacles(hub_.self);
  });
}

bool Replica::would_suit(HostId heir) const {
  constexpr double kHalfIdle = 0.5;
  const bool is_needed = hub_.vitals.load() > kSaturatedHost && hub_.peers.load(heir) < kHalfIdle;
  return (is_needed || !hub_.peers.is_sated(heir)) && obstacles(heir) <= obstacles(hub_.self);
}

Future<Status> Replica::hand_over(HostId to) {
  Future<Status> done(hub_.env);
  if (!serving()) {
    done.set(not_leader());
  } else if (to == hub_.self) {
    done.set(Done{});
  } else if (tenure()->handover || !core_.log().members().votes(to) || !hub_.peers.alive(to) ||
             hub_.peers.fitness(to) != Fitness::fit || (!tenure()->move && is_out_of_disk())) {
    done.set(fail(Errc::unavailable, "node {} cannot take over shard {} now", node_of(to), id_));
  } else {
    begin_handover(to, done);
  }
  return done;
}

void Replica::begin_handover(HostId to, Future<Status> done) {
  tenure()->handover = {to, std::move(done), hub_.env.now() + kHandoverStage, core_.commit()};
  core_.announce();
  hub_.advance_soon(*this);
}

// Once the machine has prepared, this replica resigns whatever happens, so the machine can rely on follow().
void Replica::steer_handover(Leading& leading) {
  std::optional<Handover>& handover = leading.handover;
  const bool late = hub_.env.now() >= handover->deadline;
  const std::optional<uint64_t> lag = core_.lag(handover->to);
  const auto behind = [&] {
    return fail(Errc::unavailable, "node {} did not catch up on shard {}", node_of(handover->to), id_);
  };
  // Each stage takes a turn or two, and those would soon be seconds. So it goes as if it had died, but at
  // once.
  const auto can_elect = [&](HostId voter) { return voter != hub_.self && core_.lag(voter).has_value(); };
  const bool flees = hub_.vitals.slump().is_certain() && core_.log().members().is_majority(can_elect);
  if (handover->stage == Handover::Stage::catching_up && !flees) {
    // From the next stage on, clients wait. A host that has just restarted may need seconds to apply its log.
    if (lag && *lag <= kCaughtUpBytes && core_.has_nearly_applied(handover->to, handover->commit_at_start)) {
      handover->stage = Handover::Stage::preparing;
      handover->deadline = hub_.env.now() + kHandoverStage;
      core_.announce();
      machine_tasks_->spawn(prepare_handover());
    } else if (late) {
      handover->done.set(behind());
      handover.reset();
    }
    return;
  }
  const bool drained = handover->stage == Handover::Stage::draining && applied_ == core_.log().last().index;
  if (!late && !flees && !(drained && lag == 0)) return;
  handover->done.set(lag == 0 ? Status(Done{}) : behind());
  core_.resign(lag == 0 ? handover->to : kNoHost);
  stop_leading();
}

Task<> Replica::prepare_handover() {
  const raft::Term term = core_.term();
  try {
    co_await machine_->prepare_handover();
  } catch (const Damaged& damaged) {
    report_damage(damaged.what());
  }
  if (tenure() != nullptr && tenure()->handover && core_.term() == term && core_.leading()) {
    tenure()->handover->stage = Handover::Stage::draining;
    core_.announce();
  }
  hub_.advance_soon(*this);
}

void Replica::avoid_broken_links() {
  if (!is_badly_placed()) return;
  const auto is_in_reach = [&](HostId voter) { return !hub_.links.is_broken(node_of(voter)); };
  if (core_.log().members().is_majority(is_in_reach)) {
    abdicate(obstacles(hub_.self) - 1);
    return;
  }
  // No heir could be brought up to date.
  core_.resign();
  hub_.advance_soon(*this);
}

bool Replica::abdicate(size_t most_obstacles) {
  if (!core_.leading()) return false;
  std::optional<std::pair<std::pair<size_t, uint64_t>, HostId>> best;
  for (const HostId voter : core_.log().members().voters) {
    const std::optional<uint64_t> lag = core_.lag(voter);
    if (!lag || hub_.peers.fitness(voter) != Fitness::fit) continue;
    if (obstacles(voter) > most_obstacles) continue;
    // Among equals, the groups of one host go to different successors.
    const uint64_t tie = Random(id_ ^ static_cast<uint64_t>(voter)).below(kCaughtUpBytes);
    if (const std::pair rank(std::pair(obstacles(voter), *lag + tie), voter); !best || rank < *best)
      best = rank;
  }
  if (!best) return false;
  if (serving()) {
    hand_over(best->second);
  } else if (!machine_ && core_.lag(best->second) == 0) {
    core_.resign(best->second);
    hub_.advance_soon(*this);
  }
  return true;
}

void Replica::dissolve() {
  // Its fellows' tombstones may name forks that it has missed.
  if (core_.leader() == kNoHost && !has_inquired_) return inquire();
  learn({.version = kDissolved});
}

bool Replica::is_dismissed() const {
  return dismissal_ && dismissal_->version >= core_.log().members().version;
}

void Replica::leave() {
  // What a node holds that has diverged is the only copy.
  if (is<Leaving>() || !is_dismissed() || !hub_.lone_voters.divergence().empty()) return;
  // It may come of a split that was outvoted, and be outranked by the shards that went on.
  if (!dismissed_in_step_ && hub_.aside.has_outvoted() && is_displaced() && !may_go(Worth::outvoted)) return;
  if (has_lost_to_a_rival() && !may_go(Worth::outvoted)) return;
  if (!may_leave()) return;
  fate_ = Leaving{*dismissal_};
  hub_.advance_soon(*this);
}

void Replica::learn(const Membership& roster) {
  if (is<Leaving>() || roster.version < core_.log().members().version) return;
  if (roster.has(hub_.self) &&
      roster.version > std::max(later_members_.version, core_.log().members().version))
    later_members_ = roster;
  hear_of(roster.version);
  if (!hub_.lone_voters.divergence().empty()) return;
  if (!roster.has(hub_.self)) {
    // One that has kept up with a living leader has missed no split or merge, and has that leader's word.
    // But the keys of a dissolved group are in another's log, which may not have reached this node.
    const bool has_kept_up = core_.leader() != kNoHost && !core_.leading() && core_.sound() &&
                             !core_.wants_snapshot() && core_.log().last().term == core_.term();
    if (!dismissal_ || roster.version > dismissal_->version) {
      dismissal_ = roster;
      dismissed_in_step_ = has_kept_up || core_.leading();
      owners_version_.reset();
    }
    if (id_ == kCatalogGroup && machine_ && !has_kept_up) {
      if (seeking_proof_.size() == 0) {
        const Membership newest = hub_.listed_after(id_, {}, dismissal_->version).value_or(*dismissal_);
        seeking_proof_.spawn(leave_once_led_by_one_of(newest.others(hub_.self)));
      }
    } else if ((has_kept_up && roster.version != kDissolved) || !may_be_last_copy()) {
      leave();
    }
    hub_.advance_soon(*this);
  } else if (roster.version > std::exchange(newest_roster_, std::max(newest_roster_, roster.version))) {
    // Everyone that this replica knows may have left since, so follow the trail.
    for (const HostId host : roster.others(hub_.self)) hub_.rpc.send(host, Inquiry{id_, roster.version});
  }
}

void Replica::inquire() {
  newest_roster_ = 0;
  has_inquired_ = true;
  const Membership& members = core_.log().members();
  for (const HostId host : members.others(hub_.self)) {
    if (hub_.peers.alive(host)) hub_.rpc.send(host, Inquiry{id_, members_.version});
  }
  // A blank replica may stand for a group that is gone, whose tombstone alone names its forks.
  for (const HostId host : sponsors()) {
    if (host != hub_.self && hub_.peers.alive(host)) hub_.rpc.send(host, Inquiry{id_, kDissolved});
  }
}

const Membership* Replica::removed() const {
  return is<Leaving>() && tenure() == nullptr && !has_dependants() ? &std::get<Leaving>(fate_).tombstone
                                                                   : nullptr;
}

}  // namespace varde::replica
