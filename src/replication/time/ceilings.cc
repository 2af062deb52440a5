#include "replication/time/ceilings.h"

#include "base/rules.h"
#include "replication/group.h"
#include "replication/peers.h"

namespace varde::replica {
namespace {

// What is logged at one tick is promised at the next, and lasts for three more.
constexpr Duration kLogged = ClusterClock::kFurthestCeiling, kPromised = kLogged - Peers::kTick;
constexpr Duration kRunningShort = kPromised / 2;  // With less left, nobody waits for a tick.
// The first read after a longer rest waits for a round trip and a sync.
constexpr Duration kLinger = 10s;
constexpr Duration kSuspension = 2s;

}  // namespace

Ceilings::Ceilings(Rpc& rpc, Wal& wal, Lives& lives, Listener listener)
    : rpc_(rpc), env_(rpc.env()), wal_(wal), lives_(lives), listener_(std::move(listener)) {}

void Ceilings::recover(CeilingRecord record) {
  if (const Timestamp spare = spare_.start(); spare > record.ceiling)
    record = {spare, std::max(record.clock, spare - kLogged)};
  if (record.clock == kNever || !enforced("durable-ceiling")) return;
  logged_ = record;
  inherited_ = record.ceiling;
  rpc_.clock().observe(record.clock);
}

void Ceilings::write_record() {
  if (logged_.clock != kNever) wal_.append(logged_);
}

void Ceilings::log(Timestamp floor) {
  lives_.note_format(rpc_.cluster_format());
  logged_ = {std::max(logged_.ceiling, floor), rpc_.clock().now()};
  write_record();
}

void Ceilings::raise() {
  const Timestamp wanted = rpc_.clock().now() + kLogged;
  if (wal_.failure()) return spare_.write(wanted, [this, wanted] { made_durable(wanted); });
  log(wanted);
  raised_ = std::max(raised_, logged_.ceiling);
  wal_.when_durable([this, ceiling = logged_.ceiling] { made_durable(ceiling); });
  wal_.hurry();
  listener_.logged();
}

void Ceilings::made_durable(Timestamp ceiling) {
  durable_ = std::max(durable_, ceiling);
  raised_ = std::max(raised_, ceiling);
  for (const HostId host : unanswered_) listener_.ping(host);
  if (durable_ == raised_) unanswered_.clear();
  wake();
}

void Ceilings::tick() {
  notice_suspension();
  wall_at_tick_ = env_.wall_clock();
  const bool wanted = most_wanted_ > std::min(raised_, rpc_.clock().now()) || env_.now() < raise_until_;
  if (wanted && may_raise()) raise();
  wake();
}

// The monotonic clock may have stood still, and with it cluster time. Reads beneath the promises would be
// true, but of the time before that.
void Ceilings::notice_suspension() {
  const Timestamp wall = env_.wall_clock();
  if (wall <= wall_at_tick_ + kSuspension) return;
  wall_at_tick_ = wall;
  for (auto& [host, each] : peers_) each.held.ceiling = each.asked = kNever;
}

Ceilings::Peer& Ceilings::peer(HostId host) {
  const auto [found, is_new] = peers_.try_emplace(host);
  if (is_new) found->second.given.pledge = env_.random().next() >> 8 | 1;
  return found->second;
}

void Ceilings::add_to(Ping& ping, HostId to) {
  const auto found = peers_.find(to);
  if (found == peers_.end()) return;
  Peer& other = found->second;
  const Timestamp now = rpc_.clock().now();
  if (env_.now() < other.ask_until) {
    ping.wanted = other.asked = most_asked_ = now + kLogged;
    ping.wanted_at_once = std::exchange(other.in_a_hurry, false);
  }
  if (other.wanted == kNever) return;
  other.given.ceiling = std::max(other.given.ceiling, std::min({other.wanted, durable_, now + kPromised}));
  ping.promise = other.given;
}

void Ceilings::hear(HostId from, const Ping& ping) {
  if (ping.wanted == kNever && !peers_.contains(from)) return;
  Peer& other = peer(from);
  if (ping.promise.ceiling != kNever && std::exchange(other.held, ping.promise) != ping.promise) wake();
  other.wanted = ping.wanted;
  most_wanted_ = std::max(most_wanted_, ping.wanted);
  if (!ping.wanted_at_once) return;
  const Timestamp enough = rpc_.clock().now() + kPromised - Peers::kTick / 2;
  if (durable_ >= enough) return listener_.ping(from);
  unanswered_.insert(from);
  if (raised_ < enough) raise();
}

Timestamp Ceilings::withdraw(HostId leader, uint64_t pledge) {
  Promise& given = peer(leader).given;
  const Timestamp promised = given.ceiling;
  if (given.pledge == pledge && enforced("withdraw-pledge")) {
    ++given.pledge;
    listener_.ping(leader);  // For the sake of its other groups.
  }
  return promised;
}

Promise Ceilings::promise_of(HostId follower, Timestamp at) {
  Peer& other = peer(follower);
  other.ask_until = raise_until_;
  if (other.asked < at + kRunningShort) {
    other.in_a_hurry = true;
    listener_.ping(follower);
  }
  return other.held;
}

Timestamp Ceilings::own(Timestamp at) {
  notice_suspension();
  raise_until_ = env_.turn_began() + kLinger;
  if (raised_ < at + kRunningShort && may_raise()) raise();
  return durable_;
}

Future<Done> Ceilings::next_change() { return waiters_.emplace_back(env_); }

void Ceilings::wake() {
  for (const Future<Done>& waiter : std::exchange(waiters_, {})) waiter.set(Done{});
}

}  // namespace varde::replica
