// The states of a Replica. Calls decide its Fate at once, and Replica::advance() moves its Phase to match.
#pragma once

#include <deque>
#include <variant>

#include "base/env/async.h"
#include "replication/raft/types.h"

namespace varde::replica {

// Stateless <-> Applying <-> Leading, one step at a time.
struct Stateless {};  // It has no machine: it is blank, or waits for a snapshot or for its parent's fork.
struct Applying {};   // Its machine applies what any leader commits.
// Between the machine's lead() and follow(). Leaving it fails everything that it holds.
struct Leading {
  struct Move {
    Lineup target;
    Future<Status> done;
  };
  struct Handover {
    enum class Stage : uint8_t { catching_up, preparing, draining };
    HostId to;
    Future<Status> done;
    Instant deadline;
    raft::Index commit_at_start{};
    Stage stage = Stage::catching_up;
  };

  raft::Term term{};
  std::deque<std::pair<raft::Index, Future<Status>>> proposals;
  std::deque<std::pair<uint64_t, Future<Status>>> confirms;
  raft::Index fork_proposed{};
  std::optional<uint64_t> rival_round;  // Of confirmation, begun after it heard of a later membership.
  std::optional<Move> move;
  std::optional<Handover> handover;
};
using Phase = std::variant<Stateless, Applying, Leading>;

// Staying <-> Repairing, and from either to Leaving. Only a replica that is Staying applies anything.
struct Staying {};
struct Repairing {
  std::string damage;
};
struct Leaving {
  Membership tombstone;
};
using Fate = std::variant<Staying, Repairing, Leaving>;

// One checkpoint is written at a time, and another may be wanted meanwhile.
class Checkpointing {
 public:
  [[nodiscard]] bool wanted() const { return stage_ == Stage::wanted || stage_ == Stage::wanted_again; }
  [[nodiscard]] bool writing() const { return stage_ == Stage::writing || stage_ == Stage::wanted_again; }

  void want() { stage_ = writing() ? Stage::wanted_again : Stage::wanted; }
  void begin() {
    VARDE_CHECK(stage_ == Stage::wanted);
    stage_ = Stage::writing;
  }
  void end() {
    VARDE_CHECK(writing());
    stage_ = wanted() ? Stage::wanted : Stage::idle;
  }

 private:
  enum class Stage : uint8_t { idle, wanted, writing, wanted_again };
  Stage stage_ = Stage::idle;
};

}  // namespace varde::replica
