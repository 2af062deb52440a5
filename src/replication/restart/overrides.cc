#include "replication/restart/overrides.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "replication/group/hub.h"

namespace varde::replica {
namespace {

constexpr Duration kAnswerTime = 1s, kPollPause = 200ms;
constexpr Duration kMandateTime = 5s;
// How long an override waits for its elections, and for groups that their winners may yet fork.
constexpr Duration kElectionPatience = 7s, kForkPatience = 1s;

// Adds all of its hosts to the stock, or none.
Task<Status> ask_node(Rpc& rpc, NodeId node, Stock& stock) {
  TakeStock::Reply first = CO_TRY(co_await rpc.call(host_id(node, 0), TakeStock{}, kAnswerTime));
  std::vector<Task<Result<TakeStock::Reply>>> calls;
  for (uint8_t lane = 1; lane < first.lanes; ++lane)
    calls.push_back(rpc.call(host_id(node, lane), TakeStock{}, kAnswerTime));
  auto replies = co_await all(rpc.env(), std::move(calls));
  for (const auto& reply : replies) {
    if (!reply) co_return reply.error();
  }
  replies.insert(replies.begin(), std::move(first));
  for (uint8_t lane = 0; auto& reply : replies) stock.hosts[host_id(node, lane++)] = *std::move(reply);
  co_return Done{};
}

// Asks every node that any of them knows of, but for those that are `down`. The silence of one that no
// directory lists does not count, since nobody could replace it.
Task<Stock> take_stock(Hub& hub, std::set<NodeId> down) {
  const Directory* directory = hub.options.directory;
  Stock stock;
  std::set<NodeId> asked = std::move(down), known{node_of(hub.self)}, listed = known;
  for (;;) {
    std::vector<Task<Status>> calls;
    for (const NodeId node : known) {
      if ((directory == nullptr || !directory->is_removed(node)) && asked.insert(node).second)
        calls.push_back(ask_node(hub.rpc, node, stock));
    }
    if (calls.empty()) break;
    co_await all(hub.env, std::move(calls));
    for (auto& [host, held] : stock.hosts) {
      listed.merge(held.listed);
      known.merge(held.met);
    }
    known.insert(listed.begin(), listed.end());
  }
  for (const NodeId node : directory != nullptr ? listed : known) {
    if (asked.contains(node) && !stock.hosts.contains(host_id(node, 0))) stock.silent.insert(node);
  }
  co_return stock;
}

bool gives_up_disks(const OverridePlan& plan) {
  return !plan.last_copies.empty() ||
         std::ranges::any_of(std::views::values(plan.mandates), &Mandate::gives_up_disks);
}

// A host that misses this may set its copies aside, though they were weighed.
Task<> mark_as_seen(Hub& hub, const Stock& stock) {
  std::vector<Task<Result<Done>>> calls;
  for (const auto& [host, held] : stock.hosts) {
    if (!held.was_seen) calls.push_back(hub.rpc.call(host, NoteOverride{}, kAnswerTime));
  }
  co_await all(hub.env, std::move(calls));
}

// Returns the groups whose heirs have taken theirs.
Task<std::set<GroupId>> give_mandates(Hub& hub, const OverridePlan& plan) {
  const uint64_t name = name_override(hub.env.random().next(), gives_up_disks(plan));
  std::map<HostId, GiveMandates> requests;
  for (const auto& [group, copy] : plan.last_copies)
    requests.try_emplace(copy.holder, name).first->second.last_copies[group] = copy;
  for (const auto& [group, mandate] : plan.mandates) {
    for (const auto& [host, elector] : mandate.electors)
      requests.try_emplace(host, name).first->second.mandates[group] = mandate;
  }
  std::vector<Task<Result<GiveMandates::Reply>>> calls;
  calls.reserve(requests.size());
  for (auto& [host, request] : requests) calls.push_back(hub.rpc.call(host, std::move(request), kAnswerTime));
  std::set<GroupId> taken;
  for (auto& reply : co_await all(hub.env, std::move(calls))) {
    if (reply) taken.merge(*reply);
  }
  co_return taken;
}

Error refusal(const OverridePlan& plan, size_t overruled) {
  std::vector<std::string> reasons;
  if (!plan.objection.empty()) reasons.push_back(plan.objection);
  if (!plan.awaited.empty()) {
    reasons.push_back(
        fmt::format("a node that does not answer may have the newest copy of a shard: start node {} first, "
                    "with --replace only if its disk is gone",
                    fmt::join(plan.awaited, " and node ")));
  }
  if (overruled > 0) reasons.push_back(fmt::format("{} other shards now go on", overruled));
  return fail(Errc::conflict, "{}", fmt::join(reasons, "; "));
}

}  // namespace

Overrides::Overrides(Hub& hub) : hub_(hub) {
  hub.rpc.serve<TakeStock>([this](HostId /*from*/, TakeStock request) { return answer(request); });
  hub.rpc.serve<GiveMandates>(
      [this](HostId /*from*/, GiveMandates request) { return answer(std::move(request)); });
}

Task<Result<uint64_t>> Overrides::overrule(NodeId node) {
  Env& env = hub_.env;
  const Instant deadline = env.now() + kElectionPatience;
  Instant changed_at = env.now();
  std::set<GroupId> overruled;
  for (Stock stock;; co_await sleep(env, kPollPause)) {
    stock = co_await take_stock(hub_, stock.silent);
    if (stock.silent.contains(node))
      co_return fail(Errc::conflict, "node {0} does not answer: start node {0} first", node);
    const OverridePlan plan = plan_override(stock, node);
    if (plan.undecided || !plan.mandates.empty() || !plan.last_copies.empty()) {
      if (env.now() >= deadline)
        co_return Error{Errc::outcome_unknown, "some shards have yet to elect a leader: see `varde status`"};
      if (gives_up_disks(plan)) co_await mark_as_seen(hub_, stock);
      overruled.merge(co_await give_mandates(hub_, plan));
      changed_at = env.now();
    } else if (!plan.recovering || env.now() >= changed_at + kForkPatience) {
      if (plan.awaited.empty() && plan.objection.empty()) co_return overruled.size();
      co_return refusal(plan, overruled.size());
    }
  }
}

Task<std::set<NodeId>> Overrides::awaited_nodes(std::set<NodeId> down) {
  co_return plan_override(co_await take_stock(hub_, std::move(down)), std::nullopt).awaited;
}

Task<Result<TakeStock::Reply>> Overrides::answer(TakeStock /*request*/) {
  TakeStock::Reply reply{.life = hub_.lives.current().life.nonce,
                         .lanes = hub_.options.lanes,
                         .listening = hub_.lone_voters.awaits_calls(),
                         .met = hub_.lives.nodes_met()};
  for (const auto& [id, replica] : hub_.replicas()) {
    if (replica->lone()) replica->consult_directory();
    if (const Status allowed = hub_.lone_voters.check_override(*replica); !allowed)
      reply.objection = allowed.error().detail;
    const TakeStock::Copy& copy = reply.copies[id] = replica->describe_copy();
    for (const HostId member : copy.members.others(hub_.self)) reply.met.insert(node_of(member));
  }
  reply.disk = hub_.lives.current().disk;  // The directory may just have shown it to be old.
  for (const auto& [id, record] : hub_.tombstones()) reply.tombstones[id] = record.members.version;
  reply.was_seen = hub_.marks.was_seen_by_an_override();
  hub_.aside.add_to(reply);
  if (const Directory* directory = hub_.options.directory) {
    for (const HostId host : directory->acquaintances()) reply.listed.insert(node_of(host));
  }
  co_return reply;
}

Task<Result<GiveMandates::Reply>> Overrides::answer(GiveMandates request) {
  GiveMandates::Reply taken;
  const Instant expiry = hub_.env.now() + kMandateTime;
  for (auto& [id, mandate] : request.mandates) {
    Replica* replica = hub_.find(id);
    if (mandate.electors[hub_.self].life != hub_.lives.current().life.nonce) continue;
    if (mandate.heir == hub_.self) {
      if (replica == nullptr || !replica->become_heir(request.name, mandate)) continue;
      spdlog::warn("shard {} goes on from this node's copy, by an operator's override", id);
      taken.insert(id);
    }
    mandates_[id] = {std::move(mandate), expiry};
    if (replica != nullptr) replica->reconsider();
  }
  drop_spent_mandates();
  for (auto& [id, copy] : request.last_copies) {
    if (Replica* replica = hub_.find(id)) {
      replica->refound(request.name, std::move(copy.voters));
    } else {
      co_await hub_.aside.refound(id, request.name, std::move(copy.voters));
    }
  }
  co_return taken;
}

HostId Overrides::heir_of(GroupId group) const {
  const auto found = mandates_.find(group);
  return found == mandates_.end() ? kNoHost : found->second.first.heir;
}

bool Overrides::is_spent(GroupId group, const Mandate& mandate, Instant expiry) const {
  // An elector needs its mandate until it has copied the heir, however long that takes.
  if (const Replica* replica = hub_.find(group); replica != nullptr && replica->leader() != kNoHost)
    return replica->leader() != mandate.heir || replica->core().sound();
  return hub_.env.now() >= expiry || std::ranges::any_of(mandate.electors, [&](const auto& elector) {
           return hub_.peers.life_of(elector.first).value_or(elector.second.life) != elector.second.life;
         });
}

void Overrides::drop_spent_mandates() {
  std::vector<GroupId> spent;
  for (const auto& [id, held] : mandates_) {
    if (is_spent(id, held.first, held.second)) spent.push_back(id);
  }
  for (const GroupId id : spent) {
    mandates_.erase(id);
    if (Replica* replica = hub_.find(id)) replica->reconsider();
  }
}

}  // namespace varde::replica
