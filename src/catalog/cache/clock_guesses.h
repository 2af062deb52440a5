// A host that reaches no majority after a start has to guess the date, or takes a peer's word for it. Its
// guesses stay on its disk until they have been checked against a majority's clocks, and the catalogue has
// the dates that they spoilt.
//
// Invariant: a guess, a host's own or one that a peer passed on, counts as right only if the monotonic clock
// of the same boot bears it out.
#pragma once

#include "base/env/async.h"
#include "base/rpc/clock.h"
#include "catalog/state/long_history.h"

namespace varde::catalog {

class ClockGuesses {
 public:
  // Completes once the catalogue knows that no timestamp stands for these dates.
  using Report = std::function<Task<>(Timestamp first, Timestamp last)>;

  ClockGuesses(Env& env, ClusterClock& clock, std::function<Era()> last_era, Report report);
  ClockGuesses(const ClockGuesses&) = delete;
  ClockGuesses& operator=(const ClockGuesses&) = delete;
  ~ClockGuesses();

  Status load();  // Those of earlier lives.
  void check();   // For when the clock's lead is known to be a majority's.

 private:
  struct Kept {
    ClusterClock::Guess guess;
    bool of_this_boot = false;
  };

  [[nodiscard]] Timestamp date_at(Instant then, Timestamp today) const;
  Task<> write(ClusterClock::Guess guess);
  Task<> keep_own(ClusterClock::Guess guess);
  Task<> keep_hearsay();
  Task<> settle(std::string name, Kept kept, Timestamp today);

  Env& env_;
  ClusterClock& clock_;
  std::function<Era()> last_era_;
  Report report_;
  bool has_guessed_ = false, has_met_a_majority_ = false;  // In this life.
  std::map<std::string, Kept> unchecked_;                  // By the names of their files.
  Scope scope_;
};

}  // namespace varde::catalog
