// Who may go ahead at a leader, and at what time. It does no I/O and never waits: it is told what happens,
// says what is in a request's way, and wakes those who wait for that. README.md has the argument.
//
// A part's phases here:  arriving -> pending (accept) -> gone (conclude)
//                        arriving -> refusing (refuse) -> gone, once the refusal is in the log
//
// Invariants: a part is in one phase at a time. No two pending parts share a row. A part commits inside its
// window, and from then on what it read is locked up to its commit.
#pragma once

#include <list>

#include "rpc/clock.h"
#include "shard/pending.h"
#include "shard/state.h"
#include "shard/turns.h"
#include "shard/validation.h"

namespace varde {

inline constexpr Duration kVoteWait = 1s;  // The longest that a vote waits for anything.

class Concurrency {
 public:
  using Blocks = FunctionRef<bool(const Pending&)>;
  struct Obstacle {
    Duration patience;  // How long a vote may wait for it.
    std::string detail;
    bool hold = false, stuck = false;
  };

  // Takes over from earlier leaders, whose locks are gone.
  Concurrency(ShardState& state, ClusterClock& clock, WaitQueue& waiters, Instant now);
  void applied(const Command& command);
  void expire(Instant now);  // Old locks and turns.

  // Reads (concurrency.cc). Whatever is accepted later and writes there goes above `at`.
  void lock(const Region& region, Timestamp at);
  void lock_all(Timestamp at);
  // The first of the parts that `blocks` names which may commit at or below `at`.
  [[nodiscard]] const Pending* blocker(Timestamp at, Blocks blocks) const;

  // Parts (concurrency.cc).
  [[nodiscard]] bool is_voting(const VoteKey& key) const;
  // For a part that nothing is in the way of. `first_change` is to its premises.
  Vote evaluate(const Pending& mine, Timestamp first_change);
  void accept(Pending part, Window window, Instant now);
  void refuse(const VoteKey& key);
  [[nodiscard]] const std::list<Pending>& pending() const { return pending_; }
  Pending* find(TxnId txn);
  [[nodiscard]] uint64_t last_serial() const { return serial_; }
  [[nodiscard]] bool drained() const;  // No pending part waits for another shard.
  // A validation that spans several slices must hear of the commits between them.
  void watch(Validation& validation) { validations_.push_back(&validation); }
  void unwatch(Validation& validation) { std::erase(validations_, &validation); }

  // What delays a part (obstacles.cc).
  std::optional<Obstacle> find_obstacle(const Pending& mine);
  std::optional<Duration> time_held(const Pending& mine);
  [[nodiscard]] std::optional<RowKey> contended_row(const Part& part) const;
  Turns& turns() { return turns_; }

 private:
  [[nodiscard]] const Ledger& ledger() const { return state_.ledger(); }
  void add(Pending part, Window window, Instant now);
  void conclude(TxnId txn, std::optional<Timestamp> commit);

  const ShardState& state_;
  ClusterClock& clock_;
  WaitQueue& waiters_;
  RegionLocks locks_;
  std::list<Pending> pending_;  // By serial.
  std::set<VoteKey> refusing_;
  std::vector<Validation*> validations_;
  Turns turns_{waiters_};
  uint64_t serial_ = 0;
};

inline Awaited outcome_of(const Pending& part) { return {Awaited::Kind::outcome, part.serial}; }
std::string describe(const Pending& obstacle);

}  // namespace varde
