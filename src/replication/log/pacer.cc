#include "replication/log/pacer.h"

#include "base/knob.h"
#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kLongestGap = 12ms;
constexpr size_t kFullRound = 32;  // Its share of a round's cost is then small beside a proposal's own.
// The gap grows from nothing to the longest between these shares of the loop's time.
constexpr double kCalm = 0.3, kBusy = 0.8;

}  // namespace

Pacer::Pacer(Hub& hub) : hub_(hub), timer_(hub.env) {}

void Pacer::add(GroupId group) {
  waiting_.push_back(group);
  hub_.schedule_flush();
}

std::optional<Future<Done>> Pacer::next_round() {
  if (calling_ || hub_.env.now() >= released_at_ + gap()) return std::nullopt;
  hub_.schedule_flush();
  return callers_.emplace_back(hub_.env);
}

bool Pacer::release_if_due(bool syncing) {
  if (waiting_.empty() && callers_.empty() && !calling_) return true;
  const Instant now = hub_.env.now();
  // A round sets off those of its followers. If their own timers rang just before it came, they would sync
  // twice, so a host that joined the last round is slower to begin the next.
  const Instant alone = released_at_ + gap() + (joined_ ? gap() / 6 : 0ns);
  const Instant due = syncing ? released_at_ + gap() / 2 : alone;
  if (!calling_ && now < due && waiting_.size() + callers_.size() < kFullRound) {
    if (std::exchange(timer_set_, true)) return true;
    timer_.start(alone - now, [this] {
      timer_set_ = false;
      hub_.schedule_flush();
    });
    return true;
  }
  calling_ = !callers_.empty();
  for (const Future<Done>& caller : std::exchange(callers_, {})) caller.set({});
  if (calling_) return false;
  released_at_ = now;
  joined_ = syncing;
  timer_set_ = false;
  timer_.cancel();
  for (const GroupId group : waiting_) {
    if (Replica* replica = hub_.find(group)) replica->hurry();
  }
  waiting_.clear();
  return true;
}

Duration Pacer::gap() const {
  const double busy = trial::knob(trial::calm) ? trial::knob(trial::calm) / 100.0 : kBusy;
  const double pressure = std::clamp((hub_.vitals.busy() - kCalm) / (busy - kCalm), 0.0, 1.0);
  const Duration longest = trial::knob(trial::gap) ? trial::knob(trial::gap) * 1ms : kLongestGap;
  return std::chrono::duration_cast<Duration>(longest * pressure);
}

}  // namespace varde::replica
