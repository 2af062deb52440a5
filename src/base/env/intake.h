#pragma once

#include "base/env/admission.h"
#include "base/env/flood_gate.h"
#include "base/env/roll.h"

namespace varde {

inline constexpr size_t kMostRequests = 4096;

// Lets a thread finish the requests that it has before it starts more. Most of a request's work comes after
// its start, and often at another node, so the time that a turn has left says little. Only a window of reads
// and one of writes are therefore in progress, and the rest wait where that costs nothing.
//
// So that slow requests cannot shut out quick ones, a request leaves its window after Roll::kLately, and
// those that are sidelined (see Env) count for no limit. `Loop` is as for AdmissionQueue.
template <class Loop>
class Intake {
 public:
  // One kind of request. Each waits in the queue, and keeps what start() returns until it is answered.
  class Door {
   public:
    Door(Intake& intake, AdmissionRules rules)
        : intake_(intake), queue_(intake.loop_, rules, [this] { return intake_.is_full(*this); }) {}
    AdmissionQueue<Loop>& queue() { return queue_; }
    // The request came in the turn that began at `arrived`.
    Roll::Entry start(Instant arrived) {
      const Instant now = intake_.loop_.turn_began();
      if (this == &intake_.reads_) intake_.gate_.note_read(now - arrived);
      return {started_, now};
    }

   private:
    friend Intake;
    Intake& intake_;
    Roll started_;
    AdmissionQueue<Loop> queue_;
  };

  Intake(Loop& loop, Roll& sidelined, size_t most = kMostRequests)
      : loop_(loop), sidelined_(sidelined), most_(most) {}

  Door& reads() { return reads_; }
  // Apart, since most finish work that their clients' reads began. `near` is as for FloodGate.
  Door& writes(std::string_view near) { return gate_.is_of_a_flood(near) ? floods_ : writes_; }
  Door& openings() { return openings_; }  // Editors open their workspaces when their day begins.

 private:
  static constexpr size_t kWindow = 256;

  bool is_full(Door& door) {
    const Instant now = loop_.turn_began();
    if (gate_.is_due(now)) gate_.adjust(now, loop_.busy_time());
    size_t started = 0;
    for (const Door* each : {&reads_, &writes_, &floods_, &openings_}) started += each->started_.size();
    size_t window = kWindow;
    if (&door == &floods_)
      window = std::min(gate_.window(), kWindow - std::min(writes_.started_.newcomers(now), kWindow));
    return started >= most_ + sidelined_.size() ||
           door.started_.newcomers(now) >= window + sidelined_.newcomers(now);
  }

  Loop& loop_;
  Roll& sidelined_;
  size_t most_;
  FloodGate gate_{kWindow};
  Door reads_{*this, {1ms, 0.1, 100ms, knob("RW", 2), 1ms * int(knob("RL", 20))}}, writes_{*this, {1ms, 0.1, 100ms, knob("WW", 0.25), 5ms}}, floods_{*this, kClientAdmission};
  Door openings_{*this, kBurstAdmission};
};

}  // namespace varde
