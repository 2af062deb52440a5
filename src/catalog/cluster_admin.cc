#include "catalog/cluster_admin.h"

#include "catalog/leader/departures.h"

namespace varde::catalog {
namespace {

// Someone who asks about a sick cluster wants an answer soon.
constexpr Duration kStatusTime = 2s, kRollCallTime = 1s;
constexpr Duration kPollPause = 100ms;

// To any host.
struct WhatIsLost {
  static constexpr Verb kVerb = 55;
  using Reply = std::vector<KeyRange>;
  std::optional<KeyRange> accepted;
};

Task<Result<WhatIsLost::Reply>> answer(const LostAreas& areas, WhatIsLost request) {
  WhatIsLost::Reply reply;
  for (const auto& area : areas.all()) {
    area->accepted |= area->keys == request.accepted;
    reply.push_back(area->keys);
  }
  co_return reply;
}

// WhatWaits for many hosts. One host could not even connect to them all in time.
struct RollCall {
  static constexpr Verb kVerbOfTree = 143;
  struct Entry {
    std::vector<GroupId> waiting;
    std::string warning;
    Reach reach;
    static constexpr std::tuple kAdded{Added{kReachFormat, &Entry::reach}};
  };
  struct Reply {
    std::map<HostId, Entry> present;
    void merge(Reply other) { present.merge(other.present); }
  };
};

Task<RollCall::Reply> answer_the_roll(Rpc& rpc) {
  RollCall::Reply reply;
  if (const auto own = co_await rpc.call(rpc.self(), WhatWaits{}, kRollCallTime))
    reply.present[rpc.self()] = {own->waiting, own->warning, own->reach};
  co_return reply;
}

}  // namespace

ClusterAdmin::ClusterAdmin(Rpc& rpc, CatalogClient& catalog, Router& router, Replicas& replicas,
                           SplitAt split_at)
    : rpc_(rpc), catalog_(catalog), router_(router), replicas_(replicas), split_at_(std::move(split_at)) {
  router_.hosts().serve<RollCall>([this](const RollCall& /*call*/) { return answer_the_roll(rpc_); });
  rpc_.serve<WhatIsLost>(
      [this](HostId /*from*/, WhatIsLost request) { return answer(router_.lost_areas(), request); });
}

template <class Request>
Task<std::vector<Result<typename Request::Reply>>> ClusterAdmin::ask_each(const std::vector<HostId>& hosts,
                                                                          Request request, Duration timeout) {
  std::vector<Task<Result<typename Request::Reply>>> calls;
  calls.reserve(hosts.size());
  for (const HostId host : hosts) calls.push_back(rpc_.call(host, request, timeout));
  return all(rpc_.env(), std::move(calls));
}

// What the hosts' heartbeats would have told the catalogue, without the figures.
Task<Census> ClusterAdmin::call_the_roll() {
  const std::vector<HostId> hosts = catalog_.hosts();
  RollCall::Reply roll = (co_await router_.hosts().ask(RollCall{}, hosts, /*waits_for_all=*/true)).merged;
  Census census;
  for (const HostId host : hosts) {
    const auto entry = roll.present.extract(host);
    const RollCall::Entry told = entry ? entry.mapped() : RollCall::Entry{};
    census.hear(host, {.edition = 1, .waiting = told.waiting, .warning = told.warning, .reach = told.reach},
                rpc_.env().now());
    if (!entry) census.lose(host);
  }
  co_return census;
}

// A new leader of the catalogue takes a round of heartbeats to learn who is there.
Task<> ClusterAdmin::ask_the_unheard(ClusterStatus& status) {
  std::vector<HostId> unheard;
  for (const NodeStatus& node : status.nodes) {
    for (uint8_t lane = 0; node.trouble == kYetToBeHeard && lane < node.info.lanes; ++lane)
      unheard.push_back(host_id(node.info.id, lane));
  }
  std::set<NodeId> present;
  for (const HostId host : unheard) present.insert(node_of(host));
  const auto roll = co_await router_.hosts().ask(RollCall{}, std::move(unheard), /*waits_for_all=*/true);
  for (const HostId host : roll.silent) present.erase(node_of(host));
  for (NodeStatus& node : status.nodes) node.up |= present.contains(node.info.id);
  for (const auto& [host, entry] : roll.merged.present) {
    const auto id_of = [](const NodeStatus& node) { return node.info.id; };
    NodeStatus& node = *std::ranges::lower_bound(status.nodes, node_of(host), {}, id_of);
    if (lane_of(host) == 0) node.waiting = node.cut_off = 0;  // Some of its hosts may have been counted.
    node.waiting += entry.waiting.size();
    node.cut_off += entry.reach.cut_off;
    if (node.warning.empty()) node.warning = entry.warning;
  }
}

Task<Result<std::vector<NodeId>>> ClusterAdmin::announce(Instant deadline) {
  CO_TRY(co_await catalog_.refresh(deadline));
  co_return co_await tell_every_host();
}

Task<std::vector<NodeId>> ClusterAdmin::tell_every_host() {
  const std::vector<HostId> hosts = catalog_.hosts();
  const auto answers =
      co_await ask_each(hosts, Announce{{rpc_.self(), catalog_.view().edition}}, kStatusTime);
  std::set<NodeId> missed;
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (!answers[i]) missed.insert(node_of(hosts[i]));
  }
  co_return std::vector(missed.begin(), missed.end());
}

Task<ClusterStatus> ClusterAdmin::status(Instant deadline) {
  Result<ClusterStatus> told =
      co_await catalog_.link().call(GetStatus{}, std::min(deadline, rpc_.env().now() + kStatusTime));
  if (told) {
    co_await ask_the_unheard(*told);
    co_return *std::move(told);
  }
  const Census census = co_await call_the_roll();
  ClusterStatus cached = describe_cluster(catalog_.state(), router_.map(), census);
  cached.catalog_trouble = told.error().detail;
  co_return cached;
}

std::vector<NodeInfo> ClusterAdmin::known_nodes() const {
  std::vector<NodeInfo> nodes;
  for (const auto& [id, node] : catalog_.state().nodes) nodes.push_back(node);
  return nodes;
}

std::optional<Lead> ClusterAdmin::route_of(Key key, bool even_here) const {
  const ShardMap::Cell& cell = router_.map().at(key);
  const ShardInfo& shard = cell.shard;
  const bool popular = router_.popularity().has(shard.id, rpc_.env().now());
  const auto own = popular ? catalog_.state().nodes.find(node_of(rpc_.self())) : catalog_.state().nodes.end();
  const uint8_t searchers = own != catalog_.state().nodes.end() ? own->second.lanes : 1;
  const bool shared = popular && (shard.copies() > 1 || searchers > 1);
  if (shard.leader == rpc_.self() && !(even_here && shared)) return std::nullopt;
  const auto place_of = [&](HostId host) -> std::optional<Lead::Place> {
    const auto node = catalog_.state().nodes.find(node_of(host));
    if (node == catalog_.state().nodes.end() || node->second.url.empty()) return std::nullopt;
    return Lead::Place{node->second.url, lane_of(host)};
  };
  const std::optional<Lead::Place> leader = place_of(shard.leader);
  if (!leader) return std::nullopt;
  Lead lead{cell.keys, *leader, {}, shared, searchers, router_.is_on_this_node(shard.leader)};
  for (const HostId host : shard.replicas) {
    if (const auto place = host != shard.leader ? place_of(host) : std::nullopt)
      lead.followers.push_back(*place);
  }
  // At a standing reader of any other shard, each search would need a grant of its own.
  for (const HostId host : shard.readers) {
    const bool helps = shared && !router_.suspects(host) && std::ranges::count(shard.replicas, host) == 0;
    if (const auto place = helps ? place_of(host) : std::nullopt) lead.followers.push_back(*place);
  }
  return lead;
}

Task<Result<Admission>> ClusterAdmin::admit_node(Instant deadline) {
  replicas_.meet_newcomer();
  Admission admission{static_cast<NodeId>(CO_TRY(co_await catalog_.submit(command::AdmitNode{}, deadline)))};
  const CatalogState& state = catalog_.state();
  std::set<NodeId> seeds{node_of(rpc_.self())};
  for (const HostId host : state.catalog_replicas) seeds.insert(node_of(host));
  for (const NodeId id : seeds) {
    const auto node = state.nodes.find(id);
    if (node == state.nodes.end() || node->second.peer_address.empty()) continue;
    admission.seeds.push_back({id, node->second.peer_address});
  }
  if (admission.seeds.empty()) co_return Error{Errc::unavailable, "the cluster is still forming"};
  co_return admission;
}

Task<Status> ClusterAdmin::drain_node(NodeId node, bool drain, Errand errand) {
  return catalog_.change(command::DrainNode{node, drain}, std::move(errand));
}

Task<Status> ClusterAdmin::remove_node(NodeId node, Errand errand) {
  CO_TRY(co_await remove_from_the_catalogue(node, std::move(errand)));
  // After a reboot, a lone voter waits for every node in its host's cache.
  co_await tell_every_host();
  co_return Done{};
}

Task<Status> ClusterAdmin::remove_from_the_catalogue(NodeId node, Errand errand) {
  for (;; co_await sleep(rpc_.env(), kPollPause)) {
    const bool known = catalog_.state().nodes.contains(node);
    const Status removed = co_await catalog_.change(command::RemoveNode{node}, errand);
    // The reply to an earlier try was lost.
    if (known && catalog_.view().barred.nodes.contains(node)) co_return Done{};
    if (!removed.is(Errc::conflict) || replicas_on(catalog_.state(), node) > 0 ||
        rpc_.env().now() + kRollCallTime >= errand.deadline)
      co_return removed;
    if (!is_draining(catalog_.state(), node))
      CO_TRY(co_await drain_node(node, /*drain=*/true, errand.deadline));
  }
}

Task<std::vector<KeyRange>> ClusterAdmin::ask_for_lost_areas(std::optional<KeyRange> accepted) {
  const std::vector<HostId> hosts = catalog_.hosts();
  std::vector<KeyRange> areas;
  for (const auto& found : co_await ask_each(hosts, WhatIsLost{accepted}, kRollCallTime)) {
    if (found) std::ranges::copy(*found, std::back_inserter(areas));
  }
  co_return areas;
}

// The word is repeated, since only a leader's memory has it until the heir has taken on the keys.
Task<Status> ClusterAdmin::accept_loss(KeyRange keys, Instant deadline) {
  for (bool was_listed = false; rpc_.env().now() + kRollCallTime < deadline; was_listed = true) {
    if (std::ranges::count(co_await ask_for_lost_areas(keys), keys) == 0) {
      if (!was_listed)
        co_return Error{Errc::not_found, "no lost area with exactly these keys waits to be accepted"};
      // The leader that listed it may merely have died.
      const ClusterStatus cluster = co_await status(deadline);
      for (const ShardReport& shard : cluster.shards) {
        if (std::ranges::count(shard.lost, keys.begin, &KeyRange::begin) > 0) co_return Done{};
      }
    }
    co_await sleep(rpc_.env(), kPollPause);
  }
  co_return Error{Errc::outcome_unknown, "no shard has taken on the area yet: see `varde status`"};
}

Task<std::set<NodeId>> ClusterAdmin::awaited_nodes(const ClusterStatus& status) {
  std::set<NodeId> down;
  bool waits = false;
  for (const NodeStatus& node : status.nodes) {
    if (!node.up) down.insert(node.info.id);
    waits |= node.up && node.waiting > 0;
  }
  const auto is_absent = [&](HostId host) { return host == kNoHost || down.contains(node_of(host)); };
  const bool all_led = status.catalog_trouble.empty() &&
                       std::ranges::none_of(status.shards, is_absent,
                                            [](const ShardReport& shard) { return shard.info.leader; });
  if (down.empty() || !waits || all_led) co_return std::set<NodeId>{};
  co_return co_await replicas_.awaited_nodes(std::move(down));
}

Task<Result<uint64_t>> ClusterAdmin::trust_disk(NodeId node) {
  if (!catalog_.state().nodes.contains(node)) co_return fail(Errc::not_found, "there is no node {}", node);
  co_return co_await replicas_.overrule(node);
}

Task<Status> ClusterAdmin::set_account(std::string name, std::optional<Account> account, Errand errand) {
  return catalog_.change(command::SetAccount{std::move(name), std::move(account)}, std::move(errand));
}

Task<Status> ClusterAdmin::change_access(AccessChange change, Errand errand) {
  return catalog_.change(std::move(change), std::move(errand));
}

Task<Status> ClusterAdmin::change_settings(Settings settings, Errand errand) {
  return catalog_.change(command::ChangeSettings{settings, catalog_.view().settings}, std::move(errand));
}

}  // namespace varde::catalog
