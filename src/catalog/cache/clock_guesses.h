// A host that reaches no majority after a start has to guess the date. Its guesses stay on its disk until
// they have been checked against a majority's clocks, and the catalogue has the dates that they spoilt.
//
// Invariant: a guess counts as right only if the monotonic clock of the same boot bears it out.
#pragma once

#include "base/env/async.h"
#include "base/rpc/clock.h"

namespace varde::catalog {

class ClockGuesses {
 public:
  // Completes once the catalogue knows that no timestamp stands for these dates.
  using Report = std::function<Task<>(Timestamp first, Timestamp last)>;

  ClockGuesses(Env& env, ClusterClock& clock, Report report);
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

  Task<> keep(ClusterClock::Guess guess);
  Task<> settle(std::string name, Kept kept, Timestamp today);

  Env& env_;
  ClusterClock& clock_;
  Report report_;
  std::map<std::string, Kept> unchecked_;  // By the names of their files.
  Scope scope_;
};

}  // namespace varde::catalog
