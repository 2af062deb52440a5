#pragma once

#include "env/env.h"

namespace varde {

// Cluster time. It runs at the rate of the monotonic clock, and jumps forward to the wall clock or to any
// timestamp that it hears of, so hosts agree closely however wrong their wall clocks are.
// Invariant: now() is above everything that it has returned or observed since this host started.
class ClusterClock {
 public:
  explicit ClusterClock(Env& env) : env_(env), last_(env.wall_clock()), read_at_(env.now()) {}

  Timestamp now() {
    const Instant instant = env_.now();
    last_ = std::max(last_ + std::max(instant - read_at_, 1ns), env_.wall_clock() + lead_);
    read_at_ = instant;
    return last_;
  }

  void observe(Timestamp seen) {
    if (seen > last_ && seen > now()) last_ = seen;
  }

  // From now on it stays at least so far ahead of the wall clock.
  void keep_ahead(Duration lead) { lead_ = lead; }

 private:
  Env& env_;
  Timestamp last_;
  Instant read_at_;
  Duration lead_{};
};

}  // namespace varde
