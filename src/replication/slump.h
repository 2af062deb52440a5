// Notices within a few turns that this host's processor has become far slower than it was. Such a host's
// turns soon take seconds, so it cannot wait for its ticks, or hand over step by step.
//
// An overload keeps the loop as busy, but gets more done in that time and not less. A stall is one long turn.
// journal/slow-hosts.md has the measurements.
#pragma once

#include "base/env/async.h"

namespace varde {

class Slump {
 public:
  explicit Slump(Env& env) : env_(env), timer_(env) {}

  // Hosts that slow down together need time to hear of each other, before any acts. It is called again after
  // each long turn, since ticks may be two such turns apart.
  std::function<void()> on_suspicion = [] {};
  std::function<void()> on_certainty = [] {};  // Again at each look, while it lasts.

  void watch(bool on);  // An idle host need not wake for it.
  [[nodiscard]] bool is_suspected() const;
  [[nodiscard]] bool is_certain() const { return is_certain_; }

 private:
  struct Reading {
    Instant at;
    Duration busy, effort;
  };
  Reading read();
  void look();

  Env& env_;
  Timer timer_;
  std::optional<Reading> last_;
  Duration usual_busy_{}, usual_effort_{};  // Fading sums.
  int bad_looks_ = 0;                       // In a row,
  Instant bad_since_;                       // from then.
  bool is_certain_ = false;
};

}  // namespace varde
