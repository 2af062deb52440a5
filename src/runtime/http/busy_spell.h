#pragma once

#include "runtime/metrics.h"

namespace varde {

// Whether a lane has lately worked for over half of its time.
class BusySpell {
 public:
  BusySpell(const Metrics& lane, Instant now) : worked_(lane.turns.nanoseconds), since_(now) {}

  bool holds(Instant now) {
    if (now >= since_ + kPeriod) {
      const int64_t before = std::exchange(worked_then_, worked_.get());
      holds_ = 2 * Duration(worked_then_ - before) > now - std::exchange(since_, now);
    }
    return holds_;
  }

 private:
  static constexpr Duration kPeriod = 250ms;

  const Counter& worked_;
  int64_t worked_then_ = worked_.get();
  Instant since_;
  bool holds_ = false;
};

}  // namespace varde
