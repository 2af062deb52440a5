#pragma once

#include "env/env.h"

namespace varde {

// Cluster time. It runs at the rate of the monotonic clock, and jumps forward to the wall clock or to any
// timestamp that it hears of, so hosts agree closely however wrong their wall clocks are.
// Invariant: now() is above everything that it has returned or observed since this host started.
class ClusterClock {
 public:
  struct Leap {
    Timestamp from{}, to{};
    Instant at;
  };

  explicit ClusterClock(Env& env) : env_(env), last_(env.wall_clock()), read_at_(env.now()) {}

  // Its last jumps, oldest first. Its start counts as one, of no length.
  [[nodiscard]] const std::vector<Leap>& leaps() const { return leaps_; }

  Timestamp now() {
    const Instant instant = env_.now();
    last_ = last_ + std::max(instant - read_at_, 1ns);
    read_at_ = instant;
    if (const Timestamp floor = env_.wall_clock() + lead_; floor > last_) jump_to(floor);
    return last_;
  }

  void observe(Timestamp seen) {
    if (seen > last_ && seen > now()) jump_to(seen);
  }

  // From now on it stays at least so far ahead of the wall clock.
  void keep_ahead(Duration lead) { lead_ = lead; }

  // Starts it anew, from where an earlier life's clock would be by now.
  void resume(Timestamp at, std::vector<Leap> earlier) {
    last_ = std::max(now(), at);
    leaps_ = std::move(earlier);
    remember({last_, last_, read_at_});
  }
  void on_leap(std::function<void()> tell) { on_leap_ = std::move(tell); }

 private:
  static constexpr Duration kLeastLeap = 200ms;
  static constexpr size_t kMostLeaps = 128;

  void jump_to(Timestamp to) {
    const Timestamp from = std::exchange(last_, to);
    if (to <= from + kLeastLeap) return;
    remember({from, to, read_at_});
    if (on_leap_) on_leap_();
  }

  void remember(Leap leap) {
    if (leaps_.size() >= kMostLeaps) leaps_.erase(leaps_.begin());
    leaps_.push_back(leap);
  }

  Env& env_;
  Timestamp last_;
  Instant read_at_;
  Duration lead_{};
  std::vector<Leap> leaps_{{last_, last_, read_at_}};
  std::function<void()> on_leap_;
};

}  // namespace varde
