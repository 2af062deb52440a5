#include "host/readiness.h"

namespace varde {

// Only between the hosts of one node, which all run the same program.
struct CountLedReplicas {
  static constexpr Verb kVerb = 213;
  struct Reply {
    uint64_t led = 0, leaderless = 0;
  };
};

namespace {

constexpr Duration kReadinessTime = 700ms;  // Some balancers wait only a second for a check.
constexpr Duration kTimeToCount = 200ms;

Task<Result<CountLedReplicas::Reply>> count_here(Replicas& replicas) {
  CountLedReplicas::Reply count;
  replicas.for_each([&](const Group& group, Machine* /*machine*/) {
    ++(group.leader() == kNoHost ? count.leaderless : count.led);
  });
  co_return count;
}

}  // namespace

Readiness::Readiness(Rpc& rpc, catalog::Member& member, uint32_t lanes)
    : rpc_(rpc), member_(member), lanes_(lanes) {
  rpc.serve<CountLedReplicas>(
      [&member](HostId /*from*/, CountLedReplicas /*request*/) { return count_here(member.replicas()); });
}

Task<bool> Readiness::is_in_touch() {
  const Instant deadline = rpc_.env().now() + kReadinessTime;
  CountLedReplicas::Reply count = *co_await count_here(member_.replicas());
  if (count.led > count.leaderless) co_return true;
  std::vector<Task<Result<CountLedReplicas::Reply>>> calls;
  for (uint32_t lane = 0; lane < lanes_; ++lane) {
    if (lane != lane_of(rpc_.self()))
      calls.push_back(rpc_.call(host_id(node_of(rpc_.self()), lane), CountLedReplicas{}, kTimeToCount));
  }
  for (const Result<CountLedReplicas::Reply>& other : co_await all(rpc_.env(), std::move(calls))) {
    if (other) count = {count.led + other->led, count.leaderless + other->leaderless};
  }
  if (count.led > count.leaderless) co_return true;
  co_return static_cast<bool>(co_await member_.catalog().refresh(deadline));
}

}  // namespace varde
