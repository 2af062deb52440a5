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
constexpr size_t kMostAsked = 8;

Task<Result<CountLedReplicas::Reply>> count_here(Replicas& replicas) {
  CountLedReplicas::Reply count;
  replicas.for_each([&](const Group& group, Machine* /*machine*/) {
    ++(group.leader() == kNoHost ? count.leaderless : count.led);
  });
  co_return count;
}

Task<> ask(Rpc& rpc, HostId host, Duration patience, Future<bool> reached) {
  if (co_await rpc.call(host, catalog::WhatWaits{}, patience)) reached.set(true);
}

bool leads_half_of_the_map(NodeId node, const ShardMap& map) {
  const auto is_led_here = [&](const auto& cell) { return node_of(cell.second.shard.leader) == node; };
  return 2 * std::ranges::count_if(map.cells(), is_led_here) >= std::ssize(map.cells());
}

}  // namespace

Readiness::Readiness(Rpc& rpc, catalog::Member& member, uint32_t lanes)
    : rpc_(rpc), member_(member), lanes_(lanes) {
  rpc.serve<CountLedReplicas>(
      [&member](HostId /*from*/, CountLedReplicas /*request*/) { return count_here(member.replicas()); });
}

// Of two nodes, neither can tell its own isolation from the other's death.
Task<bool> Readiness::has_company(Instant deadline) {
  const catalog::CatalogState& state = member_.catalog().state();
  const NodeId self = node_of(rpc_.self());
  if (state.view.settings.replicas > 1 || state.nodes.size() < 3 ||
      leads_half_of_the_map(self, member_.router().map()))
    co_return true;
  std::vector<HostId> others;
  for (const auto& [id, node] : state.nodes) {
    if (id != self) others.push_back(host_id(id, 0));
  }
  const Duration patience = deadline - rpc_.env().now();
  const Future<bool> reached(rpc_.env());
  Scope calls;
  const size_t asked = std::min(others.size(), kMostAsked);
  for (size_t i = 0; i < asked; ++i)
    calls.spawn(ask(rpc_, others[i * others.size() / asked], patience, reached));
  co_return co_await within(rpc_.env(), patience, reached, false);
}

Task<bool> Readiness::is_in_touch() {
  const Instant deadline = rpc_.env().now() + kReadinessTime;
  CountLedReplicas::Reply count = *co_await count_here(member_.replicas());
  if (count.led > count.leaderless) co_return co_await has_company(deadline);
  std::vector<Task<Result<CountLedReplicas::Reply>>> calls;
  for (uint32_t lane = 0; lane < lanes_; ++lane) {
    if (lane != lane_of(rpc_.self()))
      calls.push_back(rpc_.call(host_id(node_of(rpc_.self()), lane), CountLedReplicas{}, kTimeToCount));
  }
  for (const Result<CountLedReplicas::Reply>& other : co_await all(rpc_.env(), std::move(calls))) {
    if (other) count = {count.led + other->led, count.leaderless + other->leaderless};
  }
  if (count.led > count.leaderless) co_return co_await has_company(deadline);
  co_return static_cast<bool>(co_await member_.catalog().refresh(deadline));
}

}  // namespace varde
