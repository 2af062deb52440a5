#include "replication/log/pacer.h"

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kLongestGap = 12ms;
constexpr size_t kFullRound = 32;  // Its share of a round's cost is then small beside a proposal's own.
// With this many it leaves sooner, since the whole gap is half of what a fix may take.
constexpr size_t kFairRound = 4;
constexpr Duration kFairGap = 7ms;
// The gap grows from nothing to the longest between these shares of the loop's time.
constexpr double kCalm = 0.3, kBusy = 0.8;
constexpr Duration kLeastPatience = 8ms;

// Where packets and syncs are dear, the machine is short of time long before the loop is, and rounds are
// slow. The gap may then be many times what a round takes beyond a quick one, so a quick machine never pays
// it.
constexpr Duration kQuickRound = 2ms;
constexpr int kGapToSlowness = 16;
constexpr Duration kLongestSlowGap = 30ms;  // At 40, TCP would acknowledge each round in a packet of its own.
constexpr size_t kFullSlowRound = 10;       // A host that gathers more within the gap is no slow one.
constexpr double kCalmMachine = 0.45, kBusyMachine = 0.7;
// A busy loop makes its own rounds slow, even on a quick machine. Its quickest pings and syncs tell the two
// apart.
constexpr double kQuickLagMs = 1.5, kSlowLagMs = 3;

double pressure(double share, double calm, double busy) {
  return std::clamp((share - calm) / (busy - calm), 0.0, 1.0);
}

}  // namespace

Pacer::Pacer(Hub& hub) : hub_(hub), usual_round_(kQuickRound), timer_(hub.env) {}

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
  const size_t commits = waiting_.size() + callers_.size();
  const Duration own_gap = gap(commits);
  const Instant alone = released_at_ + own_gap + (joined_ ? own_gap / 6 : 0ns);
  const Instant due = syncing ? std::min(released_at_ + gap() / 2, alone) : alone;
  if (!calling_ && now < due && commits < kFullRound) {
    if (timer_at_ && *timer_at_ <= alone) return true;
    timer_at_ = alone;
    timer_.start(alone - now, [this] {
      timer_at_.reset();
      hub_.schedule_flush();
    });
    return true;
  }
  calling_ = !callers_.empty();
  for (const Future<Done>& caller : std::exchange(callers_, {})) caller.set({});
  if (calling_) return false;
  released_at_ = now;
  joined_ = syncing;
  timer_at_.reset();
  timer_.cancel();
  for (const GroupId group : waiting_) {
    if (Replica* replica = hub_.find(group)) replica->hurry();
  }
  waiting_.clear();
  return true;
}

// Steps of one size, so that a stall counts no more than any other slow round.
void Pacer::note_round(Duration took) {
  const Duration step = usual_round_ / 16;
  usual_round_ = std::max(usual_round_ + (took > usual_round_ ? step : -step), kQuickRound);
  if (hub_.vitals.lag() > 0ns) lag_ = hub_.vitals.lag();
}

Duration Pacer::patience() const { return std::max(kLeastPatience, gap_of_slow_rounds()); }

Duration Pacer::gap(size_t commits) const {
  const auto whole =
      std::chrono::duration_cast<Duration>(kLongestGap * pressure(hub_.vitals.busy(), kCalm, kBusy));
  return std::max(commits < kFairRound ? whole : std::min(whole, kFairGap),
                  commits < kFullSlowRound ? gap_of_slow_rounds() : 0ns);
}

Duration Pacer::gap_of_slow_rounds() const {
  const auto longest = std::min(kGapToSlowness * (usual_round_ - kQuickRound), kLongestSlowGap) *
                       pressure(lag_ / 1.0ms, kQuickLagMs, kSlowLagMs);
  return std::chrono::duration_cast<Duration>(longest *
                                              pressure(hub_.vitals.load(), kCalmMachine, kBusyMachine));
}

}  // namespace varde::replica
