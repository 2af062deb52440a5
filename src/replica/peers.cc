#include "replica/peers.h"

#include <spdlog/spdlog.h>

namespace varde::replica {
namespace {

constexpr Duration kSilence = 1s;
constexpr uint32_t kSilentTicks = 3;
// These bound the rollback that testimony can miss: see README.md.
constexpr Duration kLongestUntoldRest = 400ms;
constexpr Duration kLastPingAge = 400ms;
constexpr Duration kLastRoundTripAge = 800ms;
constexpr Duration kLongestUnwatched = 2s;

}  // namespace

void Peers::Peer::hear(Instant now) {
  heard_at = now;
  silent_ticks = 0;
  silent = false;
}

Peers::Peers(Rpc& rpc, Listener listener) : rpc_(rpc), env_(rpc.env()), listener_(std::move(listener)) {
  rpc.on<Ping>([this](HostId from, const Ping& ping) { receive(from, ping); });
  rpc.on_closed([this](HostId host) { closed(host); });
}

void Peers::start(Life life, Testimony last_life) {
  life_ = life;
  last_life_ = last_life;
}

void Peers::watch(const std::map<HostId, Shared>& peers) {
  for (auto& [host, peer] : peers_) peer.shared.reset();
  for (const auto& [host, shared] : peers) {
    peers_.try_emplace(host, Peer{.heard_at = env_.now()}).first->second.shared = shared;
  }
}

void Peers::tick() {
  std::erase_if(peers_, [](const auto& each) {
    const Peer& peer = each.second;
    // One that has stopped watching may never say so, and must not be taken for dead.
    const bool pings = peer.audible() && peer.silent_ticks + 1 < kSilentTicks;
    return !peer.shared && !(pings && peer.ping && peer.ping->watching);
  });
  for (auto& [host, peer] : peers_) {
    if (peer.audible()) ++peer.silent_ticks;
    const bool disagrees =
        peer.alive && peer.ping && peer.ping->leads != peer.shared.value_or(Shared{}).followed;
    // A digest may simply be a tick old.
    peer.disagreeing_ticks = disagrees ? peer.disagreeing_ticks + 1 : 0;
    if (disagrees && peer.disagreeing_ticks % 2 == 0) listener_.disagrees(host);
  }
  suspect_the_silent();
  ping_all();
}

void Peers::suspect_the_silent() {
  const Instant now = env_.now();
  Instant next = Instant::max();
  for (auto& [host, peer] : peers_) {
    if (!peer.audible() || peer.silent_ticks < kSilentTicks) continue;
    peer.silent = now >= peer.heard_at + kSilence;
    if (peer.silent) {
      ++silences_;
      spdlog::warn("node {} has been silent for a second", node_of(host));
    } else {
      next = std::min(next, peer.heard_at + kSilence);
    }
    update(host, peer);
  }
  if (next != Instant::max()) suspicion_.start(next - now, [this] { suspect_the_silent(); });
  weigh_testimony();
}

void Peers::heard(HostId from) {
  const auto found = peers_.find(from);
  if (found == peers_.end() || found->second.closed) return;  // Only a ping reopens: this may be a straggler.
  found->second.hear(env_.now());
  update(from, found->second);
}

void Peers::set_durable(BatchNumber durable) {
  durable_ = durable;
  // After a rest, even an old image of the disk would match what the peers last heard.
  const Instant now = env_.now();
  if (now - std::exchange(durable_at_, now) > kLongestUntoldRest) ping_all();
}

void Peers::set_fitness(Fitness fitness) {
  if (std::exchange(fitness_, fitness) != fitness) ping_all();
}

bool Peers::alive(HostId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() || found->second.alive;
}

bool Peers::has_testified(HostId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.ping && found->second.ping->your_nonce == life_.nonce;
}

Fitness Peers::fitness(HostId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.ping ? found->second.ping->fitness : Fitness::fit;
}

void Peers::receive(HostId from, const Ping& ping) {
  if (!ping.watching && !peers_.contains(from)) return;
  Peer& peer = peers_[from];
  const Instant now = env_.now();
  const bool same_life = peer.ping && peer.ping->life == ping.life;
  if (same_life && ping.sent_at < peer.ping->sent_at) return;
  if (peer.ping && !same_life) {
    const Instant born = now - (ping.sent_at - ping.born_at);  // Recovery may have kept it silent for long.
    const bool stayed_down = peer.down_at && born - *peer.down_at <= kLongestUnwatched;
    peer.last_life = {peer.ping->life, peer.ping->durable, peer.watched_to_the_end && stayed_down};
  }
  const bool was_audible = peer.audible();
  const bool changed = !same_life || peer.ping->fitness != ping.fitness;
  peer.ping = ping;
  peer.pinged_at = now;
  peer.down_at.reset();
  peer.closed = false;
  peer.hear(now);
  if (!same_life || !was_audible) send_ping(from, peer);
  update(from, peer, changed);
  weigh_testimony();
}

void Peers::closed(HostId host) {
  const auto found = peers_.find(host);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  const Instant now = env_.now();
  if (peer.down_at) {
    peer.watched_to_the_end &= now - *peer.down_at <= kLongestUnwatched;
  } else {
    // The echo shows that the last ping did not wait in a queue, for instance while this host was paused.
    peer.watched_to_the_end = peer.ping && peer.ping->your_nonce == life_.nonce &&
                              now - peer.pinged_at <= kLastPingAge &&
                              now - Instant(peer.ping->echo) <= kLastRoundTripAge;
  }
  peer.down_at = now;
  peer.closed = true;
  update(host, peer);
}

void Peers::send_ping(HostId to, const Peer& peer) {
  rpc_.send(to, Ping{.life = life_,
                     .durable = durable_,
                     .fitness = fitness_,
                     .watching = peer.shared.has_value(),
                     .hears_you = peer.audible(),
                     .leads = peer.shared.value_or(Shared{}).led,
                     .born_at = born_at_.time_since_epoch(),
                     .sent_at = env_.now().time_since_epoch(),
                     .echo = peer.ping ? peer.ping->sent_at : Duration{},
                     .your_nonce = peer.ping ? peer.ping->life.nonce : 0,
                     .your_last_life = peer.last_life});
}

void Peers::ping_all() {
  for (const auto& [host, peer] : peers_) send_ping(host, peer);
}

void Peers::update(HostId host, Peer& peer, bool changed) {
  const bool alive = peer.audible() && (!peer.ping || peer.ping->hears_you);
  if (std::exchange(peer.alive, alive) == alive && !changed) return;
  if (!peer.audible()) rpc_.give_up(host);
  listener_.changed(host);
}

// One witness is enough, once every peer that can speak has had the chance to contradict it.
void Peers::weigh_testimony() {
  if (!last_life_) return;
  bool witnessed = false, all_spoke = true;
  for (const auto& [host, peer] : peers_) {
    const bool spoke = has_testified(host);
    all_spoke &= spoke || !peer.audible();
    if (!spoke || !peer.ping->your_last_life) continue;
    const Testimony& seen = *peer.ping->your_last_life;
    witnessed |= seen.life == last_life_->life && seen.to_the_end && last_life_->to_the_end;
    if (seen.life != life_ && seen.durable > last_life_->durable) {
      spdlog::warn("node {} remembers more of this host than its disk does", node_of(host));
      rolled_back_ = true;
      return last_life_.reset();
    }
  }
  if (!witnessed || !all_spoke) return;
  last_life_.reset();
  listener_.vouched();
}

}  // namespace varde::replica
