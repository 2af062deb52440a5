#include "replication/peers.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace varde::replica {
namespace {

// Both outlast a stall of 700 ms. A leader at work pings twice a tick, so that a successor serves within a
// second.
constexpr Duration kSilence = 1s, kBriskSilence = 840ms;
// Between two hosts that never rest, a silence is more likely a long turn, and a successor would do no
// better. Nor does such a peer need one if it leads nothing for us. And a host that has slumped may simply
// have yet to read the peer's ping.
constexpr Duration kSilenceOfTheSwamped = 4s;
constexpr double kSwamped = 0.95;
// With more followers it does so only while that adds little to its packets.
constexpr uint64_t kFewFollowers = 2, kBatchesToAPing = 8;
constexpr uint32_t kSilentTicks = 3;
constexpr Duration kLongestUntoldRest = 400ms;
constexpr double kPercent = 100;

}  // namespace

void Peers::Peer::hear(Instant now) {
  heard_at = now;
  silent_ticks = 0;
  silent = false;
}

Peers::Peers(Rpc& rpc, Lives& lives, Ceilings& ceilings, Vitals& vitals, Links& links, Listener listener)
    : rpc_(rpc),
      env_(rpc.env()),
      lives_(lives),
      ceilings_(ceilings),
      vitals_(vitals),
      links_(links),
      listener_(std::move(listener)) {
  rpc.on<Ping>([this](HostId from, const Ping& ping) { receive(from, ping); });
  rpc.on<Condition>([this](HostId from, Condition condition) {
    if (const auto peer = peers_.find(from); peer != peers_.end())
      peer->second.condition = std::move(condition);
  });
  rpc.on_closed([this](HostId host) { closed(host); });
  vitals.slump().on_suspicion = [this] { ping_all(); };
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
  // Where one link is broken, the fault may be at this end.
  const bool doubts_all = !links_.broken().empty();
  for (const auto& [host, peer] : peers_) {
    if (doubts_all || !peer.alive) links_.doubt(host);
  }
  const auto follows = [](const Peer& peer) { return peer.shared && peer.shared->led != 0; };
  const uint64_t followers = std::ranges::count_if(std::views::values(peers_), follows);
  const BatchNumber batches = durable_ - std::exchange(durable_at_tick_, durable_);
  const bool brisk =
      env_.now() - durable_at_ < kSilence && followers <= kFewFollowers + batches / kBatchesToAPing;
  for (auto& [host, peer] : peers_) {
    peer.brisk = brisk && follows(peer);
    beat(host, peer);
  }
  if (brisk) half_tick_.start(kTick / 2, [this] { ping_briskly(); });
}

void Peers::ping_briskly() {
  for (const auto& [host, peer] : peers_) {
    if (peer.brisk) beat(host, peer);
  }
}

void Peers::beat(HostId to, const Peer& peer) {
  send_ping(to, peer);
  beat_(to);
}

void Peers::suspect_the_silent() {
  const Instant now = env_.now();
  Instant next = Instant::max();
  for (auto& [host, peer] : peers_) {
    if (!peer.audible() || peer.silent_ticks < kSilentTicks) continue;
    const bool leads_us = peer.shared && peer.shared->followed != 0;
    const bool is_unsure =
        is_swamped(host) ? is_swamped(rpc_.self()) || !leads_us : vitals_.slump().is_suspected();
    const Duration limit = is_unsure                       ? kSilenceOfTheSwamped
                           : peer.ping && peer.ping->brisk ? kBriskSilence
                                                           : kSilence;
    peer.silent = now >= peer.heard_at + limit;
    if (peer.silent) {
      ++silences_;
      spdlog::warn("node {} has been silent for {} ms", node_of(host), limit / 1ms);
    } else {
      next = std::min(next, peer.heard_at + limit);
    }
    update(host, peer);
  }
  if (next != Instant::max()) suspicion_.start(next - now, [this] { suspect_the_silent(); });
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

void Peers::set_fitness(Fitness fitness, bool short_of_room) {
  if (fitness_ == fitness && short_of_room_ == short_of_room) return;
  fitness_ = fitness;
  short_of_room_ = short_of_room;
  ping_all();
}

bool Peers::alive(HostId peer) const {
  const auto found = peers_.find(peer);
  return found == peers_.end() || found->second.alive;
}

const Ping* Peers::last_ping(HostId peer) const {
  const auto found = peers_.find(peer);
  return found != peers_.end() && found->second.ping ? &*found->second.ping : nullptr;
}

bool Peers::has_spoken(HostId peer) const {
  const Ping* ping = last_ping(peer);
  return ping != nullptr && ping->your_nonce == lives_.current().life.nonce;
}

bool Peers::knows_run(HostId peer) const {
  const Ping* ping = last_ping(peer);
  return ping != nullptr && ping->your_incarnation == lives_.current().incarnation;
}

std::optional<uint64_t> Peers::life_of(HostId peer) const {
  const Ping* ping = last_ping(peer);
  return ping != nullptr ? std::optional(ping->self.life.nonce) : std::nullopt;
}

bool Peers::is_superseded(HostId peer) const {
  const Ping* ping = last_ping(peer);
  return is_unchecked(peer) || (ping != nullptr && lives_.is_superseded(peer, ping->self.incarnation.number));
}

Fitness Peers::fitness(HostId peer) const {
  const Ping* ping = last_ping(peer);
  return ping != nullptr ? ping->fitness : Fitness::fit;
}

bool Peers::has_retired_within(HostId peer, Duration span) const {
  return fitness(peer) == Fitness::retiring && env_.now() < peers_.at(peer).pinged_at + span;
}

bool Peers::is_short_of_room(HostId peer) const {
  const Ping* ping = last_ping(peer);
  return ping != nullptr && ping->short_of_room;
}

const Peers::Condition& Peers::condition_of(HostId peer) const {
  static const Condition kWell;
  const Ping* ping = last_ping(peer);
  return ping != nullptr && ping->sent_at == peers_.at(peer).condition.sent_at ? peers_.at(peer).condition
                                                                               : kWell;
}

std::optional<double> Peers::load(HostId peer) const {
  if (rpc_.cluster_format() < kReachFormat || last_ping(peer) == nullptr) return std::nullopt;
  return condition_of(peer).load / kPercent;
}

bool Peers::is_swamped(HostId host) const {
  return (host == rpc_.self() ? vitals_.load() : load(host).value_or(0)) >= kSwamped;
}

bool Peers::is_sated(HostId peer) const { return condition_of(peer).sated; }

bool Peers::tells_of_a_break(HostId host, HostId to) const {
  if (host == rpc_.self()) return links_.is_broken(node_of(to));
  return alive(host) && std::ranges::count(condition_of(host).broken, node_of(to), &BrokenLink::to) > 0;
}

size_t Peers::obstacles(HostId host, const std::vector<HostId>& voters) const {
  return std::ranges::count_if(
      voters, [&](HostId voter) { return tells_of_a_break(host, voter) || tells_of_a_break(voter, host); });
}

bool Peers::is_walled_in() const {
  const auto walls = std::ranges::count(links_.broken(), NodeId{0}, &BrokenLink::via);
  if (walls < 2) return false;
  std::set<NodeId> sound;
  for (const auto& [host, peer] : peers_) {
    if (peer.alive && node_of(host) != node_of(rpc_.self()) && !links_.is_broken(node_of(host)))
      sound.insert(node_of(host));
  }
  return walls > std::ssize(sound);
}

void Peers::check_for_an_image(HostId from, const Ping& ping) {
  if (node_of(from) == node_of(rpc_.self()) || !lives_.is_newest(from, ping.self.incarnation) ||
      !sightings_.has_gone_back(from, ping, ping.your_nonce == lives_.current().life.nonce))
    return;
  spdlog::warn(
      "node {} has returned from an image, or its machine has stood still: it must catch up before it counts",
      node_of(from));
  lives_.supersede(from);
}

void Peers::receive(HostId from, const Ping& ping) {
  if (!ping.watching && !peers_.contains(from)) return;
  Peer& peer = peers_[from];
  const bool same_life = peer.ping && peer.ping->self.life == ping.self.life;
  const auto order = [](const Ping& one) { return std::pair(one.self.incarnation.number, one.sent_at); };
  // It was overtaken, or else its sender's clock has been put back.
  if (same_life && order(ping) < order(*peer.ping)) return check_for_an_image(from, ping);
  if (peer.ping && !same_life) {
    if (has_spoken(from)) {
      peer.earlier_life.reset();
    } else if (!peer.earlier_life) {
      peer.earlier_life = peer.last_life;
    }
    peer.last_life = peer.ping->self;
  }
  const bool was_audible = peer.audible(), was_unchecked = is_unchecked(from);
  const bool changed = !same_life || peer.ping->fitness != ping.fitness ||
                       peer.ping->your_nonce != ping.your_nonce ||
                       peer.ping->your_incarnation != ping.your_incarnation;
  // First, since nothing may count the peer as having spoken before what it says has been weighed.
  lives_.hear(from, ping);
  check_for_an_image(from, ping);
  peer.ping = ping;
  peer.pinged_at = env_.now();
  if (ping.echo && *ping.echo <= env_.now().time_since_epoch() && has_spoken(from))
    vitals_.note_round_trip(from, env_.now().time_since_epoch() - *ping.echo);
  peer.closed = false;
  peer.hear(env_.now());
  if (ping.clocks) rpc_.clock().hear(node_of(from), *ping.clocks);
  if (!is_superseded(from)) ceilings_.hear(from, ping);
  if (!same_life || !was_audible) send_ping(from, peer);
  update(from, peer, changed || (was_unchecked && !is_unchecked(from)));
}

void Peers::closed(HostId host) {
  sightings_.lose_sight(host);
  const auto found = peers_.find(host);
  if (found == peers_.end()) return;
  found->second.closed = true;
  update(host, found->second);
}

void Peers::send_ping(HostId to, const Peer& peer) {
  Ping ping{
      .self = lives_.to_tell(durable_),
      .fitness = fitness_,
      .watching = peer.shared.has_value(),
      .hears_you = peer.audible(),
      .leads = peer.shared.value_or(Shared{}).led,
      .sent_at = env_.now().time_since_epoch(),
      .your_nonce = peer.ping ? peer.ping->self.life.nonce : 0,
      .your_incarnation = lives_.incarnation_of(to),
      .your_last_life = peer.last_life,
      .brisk = peer.brisk,
      .echo = peer.ping ? std::optional(peer.ping->sent_at + (env_.now() - peer.pinged_at)) : std::nullopt,
      .your_earlier_life = peer.earlier_life,
      .short_of_room = short_of_room_};
  ping.clocks = rpc_.clock().reading();
  if (rpc_.cluster_format() >= kReachFormat &&
      (vitals_.load() > kIdleHost || vitals_.is_sated() || !links_.broken().empty())) {
    const auto load = static_cast<uint8_t>(vitals_.load() * kPercent);
    env_.network().send(to,
                        rpc_.frame_of(Condition{ping.sent_at, load, vitals_.is_sated(), links_.broken()}));
  }
  ceilings_.add_to(ping, to);
  rpc_.send(to, ping);
}

void Peers::ping(HostId peer) {
  if (const auto found = peers_.find(peer); found != peers_.end()) send_ping(peer, found->second);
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

}  // namespace varde::replica
