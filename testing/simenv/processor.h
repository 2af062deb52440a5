// One simulated core, shared by a host's loop and its worker threads. Work is priced, never timed, so a seed
// still replays.
#pragma once

#include "base/env/env.h"

namespace varde::sim {

// The defaults are those of a rented one-core machine whose network is a tunnel on the same core. See
// journal/cpu-model.md.
struct CpuCosts {
  Duration turn = 10us;
  Duration packet = 170us;   // Sent or received, a client's or a peer's.
  Duration message = 20us;   // Each one in a packet that is received.
  Duration request = 200us;  // A client's, once it is admitted.
  Duration sync = 200us;     // Of the log.
  Duration network_byte = 4ns;
  Duration file_byte = 2ns;  // Read or written in the background, which includes building and copying files.
};

class Processor {
 public:
  double speed = 1;

  // For the loop, and for what goes before it. Work that comes while it is busy waits its turn.
  void spend(Duration now, Duration cost) {
    const auto time = std::chrono::duration_cast<Duration>(cost / speed);
    free_at_ = std::max(free_at_, now) + time;
    spent_ += time;
  }
  [[nodiscard]] Duration free_at() const { return free_at_; }
  // In the loop or keeping it waiting, up to `now`.
  [[nodiscard]] Duration loop_time(Duration now) const { return spent_ - std::max(free_at_ - now, 0ns); }
  [[nodiscard]] Duration total_time(Duration now) const { return loop_time(now) + filled_; }

  // Gives a background thread the idle time up to `now`, as far back as `since`, and a share of the rest at
  // the loop's expense. Returns what is left of `cost`.
  struct Mark {
    Duration at, total_time;
  };
  [[nodiscard]] Mark mark(Duration now) const { return {now, total_time(now)}; }
  Duration work_off(Duration cost, Mark since, Duration now, double share) {
    const Duration passed = now - since.at, busy = std::min(total_time(now) - since.total_time, passed);
    const auto work_in = [&](auto time) { return std::chrono::duration_cast<Duration>(time * speed); };
    const Duration in_gaps = std::min(cost, work_in(passed - busy));
    const Duration taken = std::clamp(work_in(passed * share) - in_gaps, 0ns, cost - in_gaps);
    filled_ += std::chrono::duration_cast<Duration>(in_gaps / speed);
    spend(now, taken);
    return cost - in_gaps - taken;
  }

 private:
  Duration free_at_{}, spent_{}, filled_{};
};

}  // namespace varde::sim
