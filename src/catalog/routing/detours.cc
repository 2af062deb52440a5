#include "catalog/routing/detours.h"

#include <cmath>

namespace varde {
namespace {

constexpr Duration kShunTime = 1s;
// Each hedge lengthens the delay, and time shortens it. They balance at about three hedges a second.
constexpr Duration kLeastHedgeDelay = 8ms, kLongestHedgeDelay = 2s, kHalfLife = 1s;
constexpr Duration kCalmHedgeDelay =
    4ms;  // It grows from here, since a few hedges may be one follower's fault.
constexpr Duration kQuickReply = 12ms, kLongestGap = 16ms;
constexpr size_t kMostReplicas = 3;  // With more, one witness makes no majority.

Duration gap_for(Duration hedge_delay) {
  return std::clamp((hedge_delay - kQuickReply) / 2, 0ns, kLongestGap);
}

}  // namespace

struct Detours::ToFollower {
  static constexpr Verb kVerb = 130;
  GroupId shard = 0;
  HostId leader = kNoHost;
  BytesView frame;
};

struct Detours::ToLeader {
  static constexpr Verb kVerb = 131;
  HostId caller = kNoHost, follower = kNoHost;
  BytesView frame;
  std::optional<Witness> witness;
};

// The hedge came first.
struct Detours::Overtaken {
  static constexpr Verb kVerb = 132;
  HostId follower = kNoHost;
};

Detours::Detours(Rpc& rpc, const Testify& testify, const std::set<HostId>& suspects)
    : rpc_(rpc), suspects_(suspects) {
  using Departures = std::map<HostId, Instant>;  // The latest to each leader, which may be yet to come.
  rpc.on<ToFollower>([this, &testify, departures = Departures()](HostId from,
                                                                 const ToFollower& message) mutable {
    const ToLeader onward{from, rpc_.self(), message.frame, testify ? testify(message.shard) : std::nullopt};
    const Instant now = rpc_.env().turn_began();
    Instant& departure = departures[message.leader];
    if (departure < now) departure = std::max(now, departure + gap_for(hedge_delay()));
    rpc_.env().network().send_within(departure - now, message.leader, rpc_.frame_of(onward));
  });
  rpc.on<ToLeader>([this](HostId from, const ToLeader& message) { deliver(from, message); });
  rpc.on<Overtaken>([this](HostId /*from*/, Overtaken news) {
    shunned_until_[news.follower] = rpc_.env().now() + kShunTime;
  });
}

Duration Detours::hedge_delay() const {
  const auto faded = last_hedge_delay_ * std::exp2((hedged_at_ - rpc_.env().turn_began()) * 1.0 / kHalfLife);
  return std::clamp(std::chrono::duration_cast<Duration>(faded), kCalmHedgeDelay, kLongestHedgeDelay);
}

// All callers prefer the same few followers of a leader, so that those have more reads to gather.
HostId Detours::follower_for(const ShardInfo& shard) {
  const NodeId here = node_of(rpc_.self());
  if (shard.replicas.size() > kMostReplicas || node_of(shard.leader) == here) return kNoHost;
  const auto rank = [&](HostId host) {
    return Random(static_cast<uint64_t>(shard.leader) << 32 | static_cast<uint32_t>(host)).next();
  };
  HostId chosen = kNoHost;
  for (const HostId host : shard.replicas) {
    const auto shunned = shunned_until_.find(host);
    if (host == shard.leader || host == rpc_.self() || suspects_.contains(host) ||
        (shunned != shunned_until_.end() && rpc_.env().turn_began() < shunned->second))
      continue;
    if (node_of(host) == here) return host;
    if (chosen == kNoHost || rank(host) < rank(chosen)) chosen = host;
  }
  return chosen;
}

void Detours::send(const ShardInfo& shard, Bytes frame, Timer& hedge) {
  const HostId follower = follower_for(shard);
  if (follower == kNoHost) return rpc_.transmit(shard.leader, std::move(frame));
  rpc_.send(follower, ToFollower{shard.id, shard.leader, frame});
  const Duration delay = hedge_delay();
  hedge.start(std::max(delay, kLeastHedgeDelay), [this, delay, follower, leader = shard.leader,
                                                  frame = std::move(frame)] {
    last_hedge_delay_ = std::max(hedge_delay(), delay + delay / 4);  // The reads of one stall count as one.
    hedged_at_ = rpc_.env().turn_began();
    rpc_.send(leader, ToLeader{rpc_.self(), follower, frame});
  });
}

void Detours::deliver(HostId from, const ToLeader& message) {
  delivering_ = &message;
  rpc_.deliver(message.caller, message.frame);
  const bool was_served = std::exchange(delivering_, nullptr) == nullptr;
  if (was_served && from == message.caller) rpc_.send(from, Overtaken{message.follower});
}

std::optional<Witness> Detours::take_witness() {
  return delivering_ != nullptr ? std::exchange(delivering_, nullptr)->witness : std::nullopt;
}

}  // namespace varde
