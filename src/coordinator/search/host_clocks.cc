#include "coordinator/search/host_clocks.h"

#include "base/rules.h"
#include "catalog/protocol.h"
#include "coordinator/context.h"
#include "shard/protocol/canvass.h"

namespace varde {

constexpr Format kRosterFormat = 5;

// Like every message, the reply carries the clock.
struct HostClockRequest {
  static constexpr Verb kVerbOfTree = 127;
  struct Reply {
    std::set<NodeId> unsure;     // They have replicas that are in doubt or missing.
    HostId last_host = kNoHost;  // Of the cluster, as far as they know. Only format 4 reads it.
    bool knows_others = false;   // One of them has another list of the cluster's hosts than the asker.
    static constexpr std::tuple kAdded{Added{kRosterFormat, &Reply::knows_others}};

    void merge(Reply other) {
      unsure.merge(other.unsure);
      last_host = std::max(last_host, other.last_host);
      knows_others |= other.knows_others;
    }
  };
  bool checks_replicas = false;
  std::optional<uint64_t> roster;  // Of the hosts that are asked.
  bool brief = false;
  static constexpr std::tuple kAdded{Added{kRosterFormat, &HostClockRequest::roster},
                                     Added{HostTree::kBriefFormat, &HostClockRequest::brief}};
};

namespace {

uint64_t roster_of(const std::vector<HostId>& hosts) {
  return hash64(BytesView(reinterpret_cast<const char*>(hosts.data()), hosts.size() * sizeof(HostId)));
}

Task<HostClockRequest::Reply> tell_clock(Rpc& rpc, const Catalog& catalog, HostClockRequest request) {
  const std::vector<HostId> hosts = catalog.hosts();
  HostClockRequest::Reply reply{.last_host = hosts.empty() ? kNoHost : hosts.back(),
                                .knows_others = request.roster && request.roster != roster_of(hosts)};
  if (!request.checks_replicas) co_return reply;
  const auto replicas = co_await rpc.call(rpc.self(), catalog::WhatWaits{}, HostTree::kTimeToAnswer);
  if (!replicas || !replicas->waiting.empty() || !catalog.has_answered())
    reply.unsure.insert(node_of(rpc.self()));
  co_return reply;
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

HostClocks::HostClocks(Rpc& rpc, Router& router, Catalog& catalog)
    : rpc_(rpc), router_(router), catalog_(catalog), round_(rpc.env()) {
  router.hosts().serve<HostClockRequest>(
      [&](const HostClockRequest& request) { return tell_clock(rpc, catalog, request); });
}

Task<Result<Timestamp>> HostClocks::fresh_time(Instant deadline) {
  // The hosts that an old disk lists may all be as far behind as this one.
  if (!catalog_.has_answered()) co_return Error{Errc::unavailable};
  const auto round = [this] { return ask_all(); };
  co_return co_await round_.join(deadline, round);
}

// Two late hosts of one team are seldom both late again.
Task<bool> HostClocks::hear_every_majority() {
  for (int tries = 0; tries < 2; ++tries) {
    const auto heard = co_await router_.hosts().ask(TeamsRequest{}, catalog_.hosts());
    if (heard.silent.empty()) all_were_quick_at_ = rpc_.env().now();
    if (heard.merged.has_every_majority() || !enforced("clock-majorities")) co_return true;
    if (heard.silent.size() < 2) break;
  }
  co_return false;
}

Task<Result<Timestamp>> HostClocks::ask_all() {
  HostTree& tree = router_.hosts();
  // Naming its teams costs a host a look at each replica, but saves a round if another is late.
  const bool expects_stragglers = tree.are_many(catalog_.hosts().size()) &&
                                  (!all_were_quick_at_ || *all_were_quick_at_ + 1s < rpc_.env().now());
  if (expects_stragglers && co_await hear_every_majority()) co_return rpc_.clock().now();

  const std::vector<HostId> hosts = catalog_.hosts();
  const uint64_t roster = roster_of(hosts);
  const bool brief = tree.can_be_brief() && !expects_stragglers;
  auto heard = co_await tree.ask(HostClockRequest{.roster = roster, .brief = brief}, hosts);
  if (heard.silent.empty()) {
    if (brief) all_were_quick_at_ = rpc_.env().now();
  } else {
    all_were_quick_at_.reset();
    const auto is_late = [&](HostId host) { return !tree.was_silent(host); };
    if (brief && std::ranges::any_of(heard.silent, is_late) && co_await hear_every_majority())
      co_return rpc_.clock().now();
    heard = co_await tree.ask(HostClockRequest{.checks_replicas = true, .roster = roster}, hosts);
  }
  if (hosts.empty() || heard.merged.knows_others)
    co_return Error{Errc::unavailable, "a node has joined or left"};
  std::set<NodeId>& unsure = heard.merged.unsure;
  for (const HostId host : heard.silent) unsure.insert(node_of(host));
  // A shard that is moving has more voters than any of its majorities is taken from.
  if (!heard.silent.empty() &&
      (unsure.size() > catalog_.view().settings.replicas / 2 || unsure.size() > smallest_minority(router_)))
    co_return Error{Errc::unavailable, "too many nodes are silent"};
  if (!heard.silent.empty()) {
    // They may be the only ones to have heard of a new node, which has taken a shard's replica.
    CO_TRY(harmless(co_await catalog_.refresh(rpc_.env().now() + HostTree::kTimeToAnswer)));
    if (catalog_.hosts() != hosts) co_return Error{Errc::unavailable, "a node has joined or left"};
  }
  co_return rpc_.clock().now();
}

}  // namespace varde
