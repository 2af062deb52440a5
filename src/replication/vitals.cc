#include "replication/vitals.h"

#include <algorithm>

namespace varde {

void Vitals::Recent::add(Duration sample, Instant now) {
  samples_[added_++ % samples_.size()] = sample;
  added_at_ = now;
}

Duration Vitals::Recent::median() const {
  auto sorted = samples_;
  std::ranges::sort(sorted);
  return sorted[sorted.size() / 2];
}

void Vitals::note_round_trip(HostId peer, Duration took) {
  round_trips_[peer].add(busy_ > kSaturatedHost ? 0ns : took, env_.now());
}

// A round trip is slow if either end is, so the host is to blame only if nearly all of them are.
Duration Vitals::round_trip() const {
  std::vector<Duration> usual;
  usual.reserve(round_trips_.size());
  for (const auto& [peer, recent] : round_trips_) usual.push_back(recent.median());
  std::ranges::sort(usual);
  return usual.empty() ? 0ns : usual[usual.size() / 4];
}

double Vitals::load() const {
  constexpr double kMostOverhead = 2.5;
  if (slump_.is_suspected()) return 1;
  return std::clamp(machine_, busy_, kMostOverhead * busy_);
}

void Vitals::measure_machine(Duration passed) {
  const auto before = std::exchange(spare_time_, busy_ > kIdleHost ? env_.spare_time() : std::nullopt);
  if (!before || !spare_time_) {
    machine_ = busy_;
    return;
  }
  const double spare = std::clamp((*spare_time_ - *before) * 1.0 / passed, 0.0, 1.0);
  machine_ += (1 - spare - machine_) / 3;
}

void Vitals::tick() {
  const Instant now = env_.now();
  const Duration passed = std::max<Duration>(now - std::exchange(ticked_at_, now), 1ms);
  const Duration busy_time = env_.busy_time();
  const double share =
      std::clamp((busy_time - std::exchange(busy_time_, busy_time)) * 1.0 / passed, 0.0, 1.0);
  busy_ += (share - busy_) * 2 / 3;
  measure_machine(passed);
  slump_.watch(busy_ > kIdleHost);

  if (const auto took = std::exchange(log_write_, std::nullopt))
    log_writes_.add(busy_ > kSaturatedHost ? 0ns : *took, now);
  if (log_writes_.is_stale(now)) log_writes_ = {};
  std::erase_if(round_trips_, [&](const auto& each) { return each.second.is_stale(now); });
  lag_ = std::max(round_trip(), log_writes_.median());
  std::exchange(next_tick_, Future<Done>(env_)).set(Done{});
}

void Vitals::note_shedding() {
  constexpr Duration kFirst = 10s, kLongest = 160s;
  const Instant now = env_.now();
  if (!is_sated()) sated_for_ = now < sated_until_ + sated_for_ ? std::min(2 * sated_for_, kLongest) : kFirst;
  sated_until_ = now + sated_for_;
}

}  // namespace varde
