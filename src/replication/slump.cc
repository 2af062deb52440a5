#include "replication/slump.h"

#include "base/env/own_effort.h"

namespace varde {
namespace {

constexpr Duration kPeriod = 40ms, kLongEnoughToSuspect = 80ms, kLongLook = 100ms;
constexpr Duration kEnoughToKnow = 200ms;  // Of busy time.
constexpr int kLooksRemembered = 64;
constexpr double kPegged = 0.97, kFarSlower = 3;

}  // namespace

void Slump::watch(bool on) {
  if (on == last_.has_value()) return;
  bad_looks_ = 0;
  is_certain_ = false;
  last_ = on ? std::optional(read()) : std::nullopt;
  on ? timer_.start(kPeriod, [this] { look(); }) : timer_.cancel();
}

bool Slump::is_suspected() const { return bad_looks_ > 0 && last_->at >= bad_since_ + kLongEnoughToSuspect; }

Slump::Reading Slump::read() { return {env_.now(), env_.busy_time(), own_effort()}; }

void Slump::look() {
  timer_.start(kPeriod, [this] { look(); });
  const bool was_suspected = is_suspected();
  const Reading now = read(), before = *std::exchange(last_, now);
  const Duration passed = now.at - before.at, busy = now.busy - before.busy,
                 effort = now.effort - before.effort;
  const bool is_bad = busy >= kPegged * passed && usual_busy_ >= kEnoughToKnow &&
                      kFarSlower * effort / busy < 1.0 * usual_effort_ / usual_busy_;
  if (!is_bad) {
    bad_looks_ = 0;
    is_certain_ = false;
    usual_busy_ += busy - usual_busy_ / kLooksRemembered;
    usual_effort_ += effort - usual_effort_ / kLooksRemembered;
    return;
  }
  if (bad_looks_++ == 0) bad_since_ = before.at;
  if (is_suspected() && (!was_suspected || passed >= kLongLook)) on_suspicion();
  is_certain_ = was_suspected && passed >= kLongLook;
  if (is_certain_) on_certainty();
}

}  // namespace varde
