// What is in a part's way, and how long it waits for that.
#include "base/rules.h"
#include "shard/vote/concurrency.h"

namespace varde {
namespace {

// A part that is alone holds nothing while it waits. Any other may be prepared elsewhere, so it hardly waits
// for an older rival: that breaks deadlocks, and lets the oldest through.
constexpr Duration kPatienceYounger = 3ms;
// A rival that a landing's hold stops in one shard may be pending in another, until it hears of that.
constexpr Duration kPatienceOfAHolder = 100ms;

constexpr Duration kClockSlack = 250ms;
constexpr Duration kLongestLook = 1ms;

Duration patience_of(const Pending& waiter, const Pending& blocker) {
  // At the same age the later attempt waits, since the blocker may be its own last one, about to be undone.
  const bool younger =
      std::tie(blocker.part->first_tried, waiter.txn) < std::tie(waiter.part->first_tried, blocker.txn);
  return younger && !waiter.alone() && !blocker.alone() && !blocker.finishing ? kPatienceYounger : kVoteWait;
}

// A commit passes every hold that ranks after its own first. The order is total, so no two wait for each
// other. An editor's hold is a promise, so it comes before those that commits take, whatever their ages.
using Rank = std::tuple<bool, bool, Timestamp, WorkspaceId>;
Rank rank_of(WorkspaceId space, bool merges, Timestamp taken) {
  return {is_staging(space), merges, taken, space};
}

Duration time_until(Timestamp end, Timestamp now) { return Duration(raw(std::max(end, now)) - raw(now)); }

// It says yes if finding out takes long, since a pending part is soon gone.
bool may_affect(Tools tools, const Part& part, WorkspaceId space) {
  const Duration enough = effort.total + kLongestLook;
  Impact impact(tools, part, space);
  do {
    if (const std::optional<Effect> effect = impact.step()) return effect != Effect::none;
  } while (!tools.evaluator.missed() && effort.total < enough);
  return true;
}

// Whether `mine` cannot be placed until the outcome of `theirs` is known.
bool must_follow(Tools tools, const Pending& mine, const Pending& theirs) {
  if (mine.shares_a_row_with(theirs)) return true;
  // Its coordinator knows that the staged rows have committed, but this shard may not yet.
  if (const auto& staged = mine.part->staged;
      staged && (theirs.writes_to(staged->space) || theirs.writes_to(removals_of(staged->space))))
    return true;
  const auto& landing = mine.part->landing;
  if (landing && (theirs.writes_to(landing->space) || may_affect(tools, *theirs.part, landing->space)))
    return true;
  if (!enforced("prepared-reads")) return false;
  if (theirs.part->landing && may_affect(tools, *mine.part, theirs.part->landing->space)) return true;
  return !theirs.alone() && theirs.window.latest == kForever && mine.writes_what_is_read_by(theirs);
}

}  // namespace

std::string describe(const Pending& obstacle) {
  if (obstacle.trouble.empty()) return "another commit to the same area is in progress";
  return "a commit to the same area cannot be finished: " + obstacle.trouble;
}

std::optional<Duration> Concurrency::time_held(const Part& part, Impacts& impacts, Evaluator& evaluator) {
  if (!zone_holds_.empty()) {
    Duration held{};
    const auto look = [&] { held = zone_holds_.time_held(part, state_.store(), clock_.now()); };
    if (!evaluator.attempt(state_.store(), look)) return std::nullopt;
    if (held > 0ns) return held;
  }
  const WorkspaceId own = part.landing ? part.landing->space : kLiveMap;
  if (ledger().holds.empty() && leases_.empty()) return 0ns;
  const Instant now = evaluator.env().now();
  const Leases holds = holds_in_force(now);
  std::optional<Rank> seniority;
  for (const bool merges : {true, false}) {
    if (const auto hold = holds.find({own, merges}); hold != holds.end())
      seniority = rank_of(own, merges, hold->second.taken);
  }
  for (const auto& [key, hold] : holds) {
    const auto [space, merges] = key;
    Duration left = hold.until - now;
    if (hold.taken > part.first_tried + kClockSlack)
      left = std::min(left, time_until(part.first_tried + kStarvation, clock_.now()));
    const bool passes = seniority && *seniority < rank_of(space, merges, hold.taken);
    if (!enforced("holds") || space == own || left == 0ns || passes) continue;
    const std::optional<Effect> effect =
        impacts.try_emplace(space, tools(evaluator), part, space, /*unreviewed=*/!is_staging(space))
            .first->second.step();
    if (!effect) return std::nullopt;
    const bool stops =
        merges ? effect == Effect::merge || effect == Effect::unclear : effect == Effect::clash;
    if (stops || effect == Effect::doubtful_merge) return left;
  }
  return 0ns;
}

Concurrency::Leases Concurrency::holds_in_force(Instant now) const {
  Leases holds = leases_;
  for (const auto& [key, hold] : ledger().holds) {
    const Lease logged{hold.taken, now + time_until(hold.until, clock_.now())};
    Lease& lease = holds.try_emplace(key, logged).first->second;
    if (logged.until > lease.until) lease = logged;
  }
  std::erase_if(holds, [&](const auto& hold) { return hold.second.until <= now; });
  return holds;
}

// Cluster time leaps at a failover, and that must not shorten what an earlier leader granted. No hold has
// more than its longest life left at a leap, unless whoever set it had made that leap already.
void Concurrency::take_over_holds(Instant now) {
  const Timestamp present = clock_.now();
  const ClusterClock::Leap leap = clock_.last_leap();
  for (const auto& [key, hold] : ledger().holds) {
    Timestamp end = hold.until;
    if (!leap.at_start && hold.taken <= leap.from && leap.from < end && end <= leap.from + kLongestHold)
      end = leap.to + time_until(end, leap.from);
    leases_.try_emplace(key, hold.taken, now + time_until(end, present));
  }
}

void Concurrency::hold(const HoldRequest& request, Instant now) {
  leases_[{request.space, request.merges}] = {request.taken, now + request.lease};
}

void Concurrency::hold(const ZoneHoldRequest& request) {
  zone_holds_.set(request, clock_.now());
  waiters_.wake(kRelease);
}

Concurrency::Obstacle Concurrency::hold_for(const Part& part, Duration time_held) {
  return {part.others.empty() ? std::min(time_held, kVoteWait) : 0ns, "a workspace holds this area",
          /*hold=*/true, /*stuck=*/false, kRelease};
}

std::optional<Concurrency::Obstacle> Concurrency::find_obstacle(const Pending& mine, Evaluator& evaluator) {
  for (const RowWrite& write : mine.part->writes) {
    if (takes_turns(*mine.part, write.row) && turns_.is_behind(write.row, mine.part->first_tried))
      return Obstacle{0ns, "older commits are waiting for the same feature"};
  }
  const Pending* theirs = pending_.first_rival(
      mine, [&](const Pending& rival) { return must_follow(tools(evaluator), mine, rival); });
  if (theirs == nullptr) return std::nullopt;
  Duration patience = patience_of(mine, *theirs);
  if (mine.part->landing && !theirs->part->landing &&
      leases_.contains({mine.part->landing->space, /*merges=*/true}))
    patience = std::max(patience, kPatienceOfAHolder);
  return Obstacle{patience, describe(*theirs), /*hold=*/false, !theirs->trouble.empty(), way_past(*theirs)};
}

std::optional<RowKey> Concurrency::contended_row(const Part& part) const {
  for (const RowWrite& write : part.writes) {
    if (!takes_turns(part, write.row)) continue;
    if (turns_.is_behind(write.row, part.first_tried) || pending_.first(Blocks(Region::of(write.row))))
      return write.row;
  }
  return std::nullopt;
}

}  // namespace varde
