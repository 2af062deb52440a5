#include "catalog/routing/detours.h"

namespace varde {
namespace {

constexpr Format kDetourFormat = 4;
constexpr Duration kHedgeDelay = 8ms, kShunTime = 1s;
constexpr size_t kMostReplicas = 3;  // With more, one witness makes no majority.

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
  rpc.on<ToFollower>([&rpc, &testify](HostId from, const ToFollower& message) {
    rpc.send(message.leader,
             ToLeader{from, rpc.self(), message.frame, testify ? testify(message.shard) : std::nullopt});
  });
  rpc.on<ToLeader>([this](HostId from, const ToLeader& message) { deliver(from, message); });
  rpc.on<Overtaken>([this](HostId /*from*/, Overtaken news) {
    shunned_until_[news.follower] = rpc_.env().now() + kShunTime;
  });
}

HostId Detours::follower_for(const ShardInfo& shard) {
  const NodeId here = node_of(rpc_.self());
  if (rpc_.cluster_format() < kDetourFormat || shard.replicas.size() > kMostReplicas ||
      node_of(shard.leader) == here)
    return kNoHost;
  HostId chosen = kNoHost;
  for (uint64_t fit = 0; const HostId host : shard.replicas) {
    const auto shunned = shunned_until_.find(host);
    if (host == shard.leader || host == rpc_.self() || suspects_.contains(host) ||
        (shunned != shunned_until_.end() && rpc_.env().turn_began() < shunned->second))
      continue;
    if (node_of(host) == here) return host;
    if (rpc_.env().random().below(++fit) == 0) chosen = host;
  }
  return chosen;
}

void Detours::send(const ShardInfo& shard, Bytes frame, Timer& hedge) {
  const HostId follower = follower_for(shard);
  if (follower == kNoHost) return rpc_.env().network().send(shard.leader, std::move(frame));
  rpc_.send(follower, ToFollower{shard.id, shard.leader, frame});
  hedge.start(kHedgeDelay, [this, follower, leader = shard.leader, frame = std::move(frame)] {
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
