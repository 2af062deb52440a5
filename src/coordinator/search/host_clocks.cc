#include "coordinator/search/host_clocks.h"

#include "catalog/protocol.h"
#include "replication/group.h"

namespace varde {

// Like every message, the reply carries the clock.
struct HostClockRequest {
  static constexpr Verb kVerb = 127;
  struct Reply {
    bool is_whole = false;       // None of its replicas is in doubt or missing.
    HostId last_host = kNoHost;  // Of the cluster, as far as it knows.
  };
};

// Only nodes of format 3 ask.
struct WallClockRequest {
  static constexpr Verb kVerb = 117;
  using Reply = Timestamp;
};

namespace {

constexpr Duration kPatience = 500ms;

Task<Result<Timestamp>> tell_wall_clock(Env& env) { co_return env.wall_clock(); }

Task<Result<HostClockRequest::Reply>> tell_clock(Rpc& rpc, const Catalog& catalog) {
  const auto replicas = CO_TRY(co_await rpc.call(rpc.self(), catalog::WhatWaits{}, kPatience));
  const std::vector<HostId> hosts = catalog.hosts();
  co_return HostClockRequest::Reply{replicas.waiting.empty() && catalog.has_answered(),
                                    hosts.empty() ? kNoHost : hosts.back()};
}

// How many nodes are too few to be a majority of any shard.
size_t smallest_minority(const Router& router) {
  size_t fewest = SIZE_MAX;
  for (const auto& [end, cell] : router.map().cells()) {
    const std::vector<HostId>& hosts = cell.shard.replicas;
    const auto is_first_of_its_node = [&](HostId host) {
      return *std::ranges::find(hosts, node_of(host), node_of) == host;
    };
    fewest = std::min<size_t>(fewest, std::ranges::count_if(hosts, is_first_of_its_node));
  }
  return (std::max<size_t>(fewest, 1) - 1) / 2;
}

}  // namespace

HostClocks::HostClocks(Rpc& rpc, const Router& router, const Catalog& catalog)
    : rpc_(rpc), router_(router), catalog_(catalog), round_(rpc.env()) {
  rpc.serve<HostClockRequest>(
      [&](HostId /*from*/, HostClockRequest /*request*/) { return tell_clock(rpc, catalog); });
  // What its callers send and read is a part of format 3.
  codec::enrol<WallClockRequest>();
  codec::enrol<std::variant<WallClockRequest::Reply, Error>>();
  rpc.serve<WallClockRequest>(
      [&](HostId /*from*/, WallClockRequest /*request*/) { return tell_wall_clock(rpc.env()); });
}

Task<Result<Timestamp>> HostClocks::fresh_time(Instant deadline) {
  if (catalog_.format() < kHostCeilingFormat) co_return Error{Errc::unavailable};
  const auto round = [this] { return ask_all(); };
  co_return co_await round_.join(deadline, round);
}

Task<Result<Timestamp>> HostClocks::ask_all() {
  const std::vector<HostId> hosts = catalog_.hosts();
  std::vector<Task<Result<HostClockRequest::Reply>>> calls;
  calls.reserve(hosts.size());
  for (const HostId host : hosts) calls.push_back(rpc_.call(host, HostClockRequest{}, kPatience));
  const auto replies = co_await all(rpc_.env(), std::move(calls));
  std::set<NodeId> unsure;
  bool all_answered = true;
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (replies[i] && replies[i]->last_host > hosts.back())
      co_return Error{Errc::unavailable, "a node has joined"};
    if (!replies[i] || !replies[i]->is_whole) unsure.insert(node_of(hosts[i]));
    all_answered &= static_cast<bool>(replies[i]);
  }
  // A shard that is moving has more voters than any of its majorities is taken from.
  if (!all_answered &&
      unsure.size() > std::min<size_t>(smallest_minority(router_), catalog_.view().settings.replicas / 2))
    co_return Error{Errc::unavailable, "too many nodes are silent"};
  co_return rpc_.clock().now();
}

}  // namespace varde
