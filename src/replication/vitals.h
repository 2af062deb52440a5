// How this host is faring: how busy its loop is, and how long others wait for it. Pacing, copying, splitting
// and placement all go by this one meter.
#pragma once

#include <array>
#include <map>

#include "base/env/async.h"
#include "replication/slump.h"

namespace varde {

inline constexpr double kIdleHost = 0.1;  // A loop that is less busy has hardly any clients.

class Vitals {
 public:
  explicit Vitals(Env& env) : env_(env), ticked_at_(env.now()), busy_time_(env.busy_time()) {}

  void tick();
  void discount(Duration spare_work) { busy_time_ += spare_work; }  // It only filled idle time.
  void note_round_trip(HostId peer, Duration took);
  void note_log_write(Duration took) { log_write_ = std::min(log_write_.value_or(took), took); }
  void note_shedding();  // It has given leaderships away for want of time.
  Slump& slump() { return slump_; }
  Future<Done> next_tick() { return next_tick_; }

  [[nodiscard]] double busy() const { return busy_; }  // The loop's share of the last half second.
  // The same with all else that its processor does: the kernel's work, a tunnel's, and a virtual machine's
  // waits for its host. It is never far above busy(), since a loop with little to do can give little back.
  [[nodiscard]] double load() const;
  // What its network, its disk or a processor that is often taken away adds to a request. It takes about a
  // second to change. Neither one stall counts, nor a few slow peers, nor the queues of a saturated loop.
  [[nodiscard]] Duration lag() const { return lag_; }
  // It has lately been short of time, and wants no more to lead. Each relapse makes that last longer, since a
  // slow host looks well once it has no work.
  [[nodiscard]] bool is_sated() const { return env_.now() < sated_until_; }

 private:
  class Recent {
   public:
    void add(Duration sample, Instant now);
    [[nodiscard]] Duration median() const;  // Samples that are yet to come count as zero.
    [[nodiscard]] bool is_stale(Instant now) const { return now - added_at_ > 2s; }

   private:
    std::array<Duration, 5> samples_{};
    size_t added_ = 0;
    Instant added_at_;
  };

  [[nodiscard]] Duration round_trip() const;
  void measure_machine(Duration passed);

  Env& env_;
  Instant ticked_at_;
  Duration busy_time_;
  std::optional<Duration> spare_time_;
  double busy_ = 0, machine_ = 0;
  Duration lag_{};
  std::map<HostId, Recent> round_trips_;
  std::optional<Duration> log_write_;  // The quickest since the last tick.
  Recent log_writes_;
  Instant sated_until_;
  Duration sated_for_{};
  Future<Done> next_tick_{env_};
  Slump slump_{env_};
};

}  // namespace varde
