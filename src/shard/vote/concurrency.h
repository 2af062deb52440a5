// Who may go ahead at a leader, and at what time. It does no I/O and never waits: it is told what happens,
// says what is in a request's way, and wakes those who wait for that. shard/README.md has the argument.
//
// A part's phases here:  arriving -> pending (accept) -> gone (conclude)
//                        arriving -> refusing (refuse) -> gone, once the refusal is in the log
//
// Invariants: a part is in one phase at a time. No two pending parts share a row. A part commits inside its
// window, and from then on what it read is locked up to its commit.
#pragma once

#include "base/env/promises.h"
#include "base/rpc/clock.h"
#include "shard/protocol/zone_holds.h"
#include "shard/state/state.h"
#include "shard/vote/commons.h"
#include "shard/vote/pending_parts.h"
#include "shard/vote/turns.h"
#include "shard/vote/validation.h"

namespace varde {

class Concurrency {
 public:
  using Impacts = std::map<WorkspaceId, Impact>;
  struct Obstacle {
    Duration patience;  // How long a vote may wait for it.
    std::string detail;
    bool hold = false, stuck = false;
    Awaited end = kProgress;
  };

  // Takes over from earlier leaders, whose locks are gone.
  Concurrency(ShardState& state, ClusterClock& clock, WaitQueue& waiters, Instant now);
  void take(Seat seat) { seat_ = seat; }
  void applied(const Command& command);
  void expire(Instant now);  // Old locks and turns.

  // Reads (concurrency.cc). Whatever is accepted later and writes there goes above `at`.
  void lock(const Region& region, Timestamp at);
  void lock_all(Timestamp at);
  // The first of the parts that `blocks` names which may commit at or below `at`.
  [[nodiscard]] const Pending* blocker(Timestamp at, const Blocks& blocks) const;

  // Parts (concurrency.cc).
  [[nodiscard]] bool is_voting(const VoteKey& key) const;
  // For a part that nothing is in the way of, in the turn in which its validation ended.
  Vote evaluate(const Pending& mine, const Validation& validation);
  void accept(Pending part, Window window, Instant now);
  void refuse(const VoteKey& key);
  [[nodiscard]] const PendingParts& pending() const { return pending_; }
  Pending* find(TxnId txn) { return pending_.find(txn); }
  void set_trouble(Pending& part, std::string trouble) { pending_.set_trouble(part, std::move(trouble)); }
  [[nodiscard]] bool is_full() const;  // Of parts, so that it must finish some before it takes another.
  [[nodiscard]] uint64_t last_serial() const { return serial_; }
  [[nodiscard]] bool drained() const {
    return pending_.all_alone();
  }  // No pending part waits for another shard.
  Tools tools(Evaluator& evaluator) { return {state_.store(), dependencies_, evaluator, state_}; }
  Validation validate(std::shared_ptr<const Part> part, Evaluator& evaluator) {
    return {tools(evaluator), std::move(part), validations_};
  }

  // What delays a part (obstacles.cc).
  std::optional<Obstacle> find_obstacle(const Pending& mine,
                                        Evaluator& evaluator);  // Void if that missed something.
  // How long holds stop it, which is zero if they do not. Nothing while that takes more steps, which go on
  // from `impacts`.
  std::optional<Duration> time_held(const Part& part, Impacts& impacts, Evaluator& evaluator);
  static Obstacle hold_for(const Part& part, Duration time_held);
  [[nodiscard]] std::optional<RowKey> contended_row(const Part& part) const;
  void hold(const HoldRequest& request, Instant now);  // Before it is logged.
  void hold(const ZoneHoldRequest& request);
  Turns& turns() { return turns_; }

 private:
  // A hold as this leader times it. It lasts its lease even if cluster time leaps past its end.
  struct Lease {
    Timestamp taken{};
    Instant until;
  };
  using Leases = std::map<std::pair<WorkspaceId, bool>, Lease>;  // As Ledger::holds.

  void take_over_holds(Instant now);
  [[nodiscard]] Leases holds_in_force(Instant now) const;
  [[nodiscard]] const Ledger& ledger() const { return state_.ledger(); }
  void add(Pending part, Window window, Instant now);
  void conclude(TxnId txn, std::optional<Timestamp> commit);

  const ShardState& state_;
  ClusterClock& clock_;
  WaitQueue& waiters_;
  Seat seat_;
  RegionLocks locks_;
  PendingParts pending_;
  std::set<VoteKey> refusing_;
  std::vector<Validation*> validations_;  // Those that take several steps.
  Dependencies dependencies_;
  Turns turns_{waiters_};
  Leases leases_;
  ZoneHolds zone_holds_;
  uint64_t serial_ = 0;
};

inline Awaited outcome_of(const Pending& part) { return {Awaited::Kind::outcome, part.serial}; }
inline Awaited way_past(const Pending& part) { return {Awaited::Kind::way, part.serial}; }
std::string describe(const Pending& obstacle);

}  // namespace varde
