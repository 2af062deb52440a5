// Where every request at a leader waits. A waiter names what it waits for, and only that wakes it: thousands
// may wait for the end of a hold, and must not stir at every commit. Whoever wakes must look again.
#pragma once

#include <map>

#include "base/env/async.h"

namespace varde {

struct Awaited {
  enum class Kind : uint8_t {
    progress,  // Any entry of the log, or a change of phase.
    phase,     // Only the latter.
    vote,      // The entry that holds a transaction's vote.
    outcome,   // Of one pending part.
    way,       // The same for a vote, which is woken before the readers who will be its rivals.
    release,   // Of any hold.
    turn,      // Of one place in the queue for a row.
  };
  Kind kind{};
  uint64_t serial = 0;  // Of the part or the place, or the transaction's nonce.
  auto operator<=>(const Awaited&) const = default;
};

inline constexpr Awaited kProgress{Awaited::Kind::progress}, kPhase{Awaited::Kind::phase},
    kRelease{Awaited::Kind::release};

class WaitQueue {
 public:
  explicit WaitQueue(Env& env) : env_(env) {}

  // False if the deadline came first. The queue must outlive the task.
  Task<bool> wait(Awaited awaited, Instant deadline);
  void wake(Awaited awaited);
  void wake_all();
  // Whether somebody would go on sooner if the log did.
  [[nodiscard]] bool waits_for_log() const;

 private:
  Env& env_;
  std::multimap<Awaited, Future<bool>> waiters_;
};

}  // namespace varde
