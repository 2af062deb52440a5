#include "replication/restart/sightings.h"

#include "base/env/note.h"

namespace varde::replica {
namespace {

// Outlasts the pause of a live migration. No machine goes back to an image in less.
constexpr Duration kLeastLoss = 2s;

// How far two sound clocks may part in that time. NTP steers each by up to 0.05% for ever. And chrony slews
// an error away at up to a twelfth, which this allows for errors of half a minute.
Duration tolerance_over(Duration time) {
  return kLeastLoss + std::min<Duration>(time / 8, 30s) + time / 1000;
}

}  // namespace

Sightings::Sightings(Env& env) : env_(env) {
  constexpr size_t kSize = sizeof(note::Checked<Sighting>);
  for (size_t offset = note::kSightings; offset + kSize <= note::kBytes; offset += kSize) {
    const auto last = note::load<Sighting>(env.note(), offset);
    const bool is_valid = last.peer != kNoHost && last.own_time <= uptime();
    if (!is_valid || !known_.try_emplace(last.peer, last, offset).second) free_.push_back(offset);
  }
}

Sightings::Known& Sightings::make_room_for(HostId peer) {
  if (free_.empty()) {
    const auto oldest =
        std::ranges::min_element(known_, {}, [](const auto& each) { return each.second.last.own_time; });
    free_.push_back(known_.extract(oldest).mapped().offset);
  }
  Known& known = known_[peer] = {.offset = free_.back()};
  free_.pop_back();
  return known;
}

void Sightings::keep(Known& known, HostId peer, const Ping& ping, BatchNumber durable) {
  known = {{peer, 0, ping.self.incarnation, ping.sent_at, uptime(), durable}, known.offset, ping.self.life};
  note::store(env_.note(), known.offset, known.last);
}

bool Sightings::has_gone_back(HostId peer, const Ping& ping, bool answers) {
  const auto found = known_.find(peer);
  Known& known = found != known_.end() ? found->second : make_room_for(peer);
  const Sighting last = known.last;
  if (last.incarnation != ping.self.incarnation) {
    keep(known, peer, ping, ping.self.durable);
    return false;
  }
  if (known.life != ping.self.life) known.life.reset();
  const bool is_newer = ping.sent_at > last.their_time;
  if (is_newer && ping.self.durable != 0 && ping.self.durable < last.durable) return true;

  // The ping left at some time between its echo and now. Only if it is late for both has the peer lost time.
  const Duration now = uptime();
  const auto is_late_for = [&](Duration sent) {
    return sent - last.own_time > ping.sent_at - last.their_time + tolerance_over(now - last.own_time);
  };
  if (is_late_for(now)) {
    if (!known.late_since) known.late_since = now;
    if (!answers || !ping.echo) return false;
    const Duration earliest = *ping.echo;
    if (earliest <= now && is_late_for(earliest)) return true;
    // A whole round trip since then shows that the line is slow, or that this host was.
    if (!ping.hears_you || earliest < *known.late_since) return false;
  }
  if (is_newer) keep(known, peer, ping, std::max(last.durable, ping.self.durable));
  return false;
}

void Sightings::lose_sight(HostId peer) {
  if (const auto found = known_.find(peer); found != known_.end()) found->second.life.reset();
}

bool Sightings::is_unchecked(HostId peer) const {
  const auto found = known_.find(peer);
  return found != known_.end() &&
         (!found->second.life || uptime() > found->second.last.own_time + kLeastLoss);
}

}  // namespace varde::replica
