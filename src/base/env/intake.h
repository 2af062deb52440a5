#pragma once

#include <array>

#include "base/env/admission.h"
#include "base/env/deference.h"
#include "base/env/roll.h"

namespace varde {

inline constexpr size_t kMostRequests = 4096;

enum class Entrance : uint8_t {
  reads,
  fixes,     // Writes that finish work which their clients' reads began.
  writes,    // The others.
  openings,  // Editors open their workspaces when their day begins.
  syncs,     // So do tablets. Each reads a whole district, and many at once would all run out of time.
};

// Lets a thread finish the requests that it has before it starts more. Most of a request's work comes after
// its start, and often at another node, so the time that a turn has left says little. Only a window of each
// kind is therefore in progress, and the rest wait where that costs nothing.
//
// So that slow requests cannot shut out quick ones, a request leaves its window after Roll::kLately, and
// those that are sidelined (see Env) count for no limit. But writes that have left it keep most of it shut,
// or a thread would start a thousand a second however few it finished. `Loop` is as for AdmissionQueue.
template <class Loop>
class Intake {
 public:
  // One kind of request. Each waits in the queue, and keeps what start() returns until it is answered.
  class Door {
   public:
    Door(Intake& intake, AdmissionRules rules)
        : loop_(intake.loop_), queue_(loop_, rules, [this, &intake] { return intake.is_full(started_); }) {}
    AdmissionQueue<Loop>& queue() { return queue_; }
    Roll::Entry start() { return {started_, loop_.turn_began()}; }

   private:
    friend Intake;
    Loop& loop_;
    Roll started_;
    AdmissionQueue<Loop> queue_;
  };

  Intake(Loop& loop, Roll& sidelined, size_t most = kMostRequests)
      : loop_(loop), sidelined_(sidelined), most_(most) {}

  Deference<Loop>& deference() { return deference_; }  // It comes before the doors.
  Door& door(Entrance entrance) {
    return *std::array{&reads_, &fixes_, &writes_, &openings_, &syncs_}[static_cast<size_t>(entrance)];
  }

 private:
  static constexpr size_t kWindow = 256, kLeastWindow = 32, kMostSyncs = 4, kWindowOfSyncs = 2;

  bool is_full(Roll& kind) {
    const Instant now = loop_.turn_began();
    if (&kind == &syncs_.started_) {
      return kind.size() >= kMostSyncs + sidelined_.size() ||
             kind.newcomers(now) >= kWindowOfSyncs + sidelined_.size();
    }
    const size_t started =
        reads_.started_.size() + fixes_.started_.size() + writes_.started_.size() + openings_.started_.size();
    const size_t newcomers = kind.newcomers(now);
    const size_t overdue = kind.size() - std::min(kind.size(), newcomers + sidelined_.size());
    const bool writes = &kind == &writes_.started_ || &kind == &fixes_.started_;
    const size_t narrowing = writes ? std::min(overdue, kWindow - kLeastWindow) : 0;
    return started >= most_ + sidelined_.size() ||
           newcomers + narrowing >= kWindow + sidelined_.newcomers(now);
  }

  Loop& loop_;
  Roll& sidelined_;
  size_t most_;
  Deference<Loop> deference_{loop_};
  Door reads_{*this, kReadAdmission}, fixes_{*this, kFixAdmission};
  Door writes_{*this, kWriteAdmission}, openings_{*this, kBurstAdmission}, syncs_{*this, kBurstAdmission};
};

}  // namespace varde
