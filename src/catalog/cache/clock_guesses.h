// A host that reaches no majority after a start has to guess the date, or takes a peer's word for it. Its
// guesses stay on its disk until they have been checked against a majority's clocks, and the catalogue has
// the dates that they spoilt.
//
// Invariant: a guess is reported only if some clock is known to have been wrong. Within one boot the
// monotonic clock tells. After a reboot only this machine's wall clock is left to judge by.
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
    Timestamp own_date{};  // Of the guess, by this machine's wall clock. kNever if it was a peer's word.
    bool of_this_boot = false;
  };

  [[nodiscard]] Timestamp date_at(Instant then, Timestamp today) const;
  Task<> write(Kept kept);
  Task<> keep_own(ClusterClock::Guess guess);
  Task<> keep_hearsay();
  Task<> settle(std::string name, Kept kept, Timestamp today);

  Env& env_;
  ClusterClock& clock_;
  std::function<Era()> last_era_;
  Report report_;
  Instant started_at_;
  Timestamp own_date_of_start_;
  bool has_guessed_ = false, has_met_a_majority_ = false;  // In this life.
  std::map<std::string, Kept> unchecked_;                  // By the names of their files.
  Scope scope_;
};

}  // namespace varde::catalog
