#include "replication/group/copy_pace.h"

#include <algorithm>

namespace varde::replica {
namespace {

constexpr double kMostRate = 8;
constexpr Duration kCalmAfter = 2s, kUnnoticedLag = 1ms;

}  // namespace

CopyPace::CopyPace(Env& env, const Vitals& vitals, uint64_t usual_bytes_per_second)
    : env_(env),
      vitals_(vitals),
      usual_bytes_per_second_(static_cast<double>(std::max<uint64_t>(usual_bytes_per_second, 1))),
      urgent_{.most_load = kSaturatedHost, .least_rate = 0.2},
      patient_{.most_load = 0.5, .least_rate = 0.05},
      ticked_at_(env.now()) {}

void CopyPace::tick() {
  const Instant now = env_.now();
  const Duration passed = now - std::exchange(ticked_at_, now);
  if (now > std::max(urgent_.free_at, patient_.free_at) + kCalmAfter) calm_lag_ = vitals_.lag();
  // The disk or the network may fill up before the processor does.
  const bool queues = vitals_.lag() > calm_lag_ * 3 / 2 + kUnnoticedLag;
  for (Line* line : {&urgent_, &patient_}) {
    const double spare = 1 - vitals_.load() / line->most_load;
    const bool is_the_limit = std::exchange(line->booked, {}) > passed / 2;
    if (spare < 0) {
      line->rate *= std::max(0.5, 1 + 2 * spare);
    } else if (is_the_limit && !(queues && line->rate > spare)) {
      line->rate *= 1 + spare / 2;
    } else {
      line->rate += (spare - line->rate) / (queues ? 3 : 8);
    }
    line->rate = std::clamp(line->rate, line->least_rate, kMostRate);
  }
}

Duration CopyPace::reserve(uint64_t bytes, bool can_wait) {
  Line& line = can_wait ? patient_ : urgent_;
  const auto takes =
      std::chrono::round<Duration>(1s * (static_cast<double>(bytes) / (line.rate * usual_bytes_per_second_)));
  const Instant now = env_.now(), turn = std::max(line.free_at, now);
  line.free_at = turn + takes;
  line.booked += takes;
  return turn - now;
}

}  // namespace varde::replica
