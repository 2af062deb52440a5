#include "shard/reshape/supersession.h"

namespace varde {
namespace {

constexpr Duration kAnswerTime = 1s;
// Two survivors that cannot reach each other must not reclaim the same keys at the same epoch.
constexpr uint64_t kEpochSpread = 1 << 20;

struct Holdings {
  std::vector<ShardInfo> replicas;  // Other than those of the shard that asks, as it is or was.
  std::set<HostId> silent;
  std::map<GroupId, std::set<HostId>> hosts_of;
};

Task<Holdings> ask_hosts(Rpc& rpc, std::vector<HostId> hosts, const ShardInfo& shard, KeyRange keys) {
  std::vector<Task<Result<HoldingsRequest::Reply>>> calls;
  calls.reserve(hosts.size());
  for (const HostId host : hosts) calls.push_back(rpc.call(host, HoldingsRequest{keys}, kAnswerTime));
  const auto replies = co_await all(rpc.env(), std::move(calls));
  Holdings holdings;
  for (size_t i = 0; i < hosts.size(); ++i) {
    if (!replies[i]) {
      holdings.silent.insert(hosts[i]);
      continue;
    }
    std::ranges::copy_if(*replies[i], std::back_inserter(holdings.replicas), [&](const ShardInfo& held) {
      return held.id != shard.id || held.epoch > shard.epoch;
    });
    for (const ShardInfo& held : *replies[i]) holdings.hosts_of[held.id].insert(hosts[i]);
  }
  co_return holdings;
}

bool has_a_leader(GroupId group, const Holdings& holdings) {
  return std::ranges::any_of(
      holdings.replicas, [&](const ShardInfo& held) { return held.id == group && held.leader != kNoHost; });
}

bool is_unknown_to_most(const ShardInfo& held, const Holdings& holdings) {
  const auto lacks_it = [&](HostId host) {
    return !holdings.silent.contains(host) && !holdings.hosts_of.at(held.id).contains(host);
  };
  return 2 * std::ranges::count_if(held.replicas, lacks_it) > std::ssize(held.replicas);
}

// Whether this node has a replica of the owner that has yet to get the key from the shard.
Task<bool> lags_here(Rpc& rpc, const ShardInfo& owner, const ShardInfo& shard, Key key) {
  std::vector<HostId> hosts(owner.replicas.begin(), owner.replicas.end());
  std::erase_if(hosts, [&](HostId host) { return node_of(host) != node_of(rpc.self()); });
  if (hosts.empty()) co_return false;
  const Holdings holdings = co_await ask_hosts(rpc, std::move(hosts), shard, {key, key + 1});
  co_return std::ranges::none_of(holdings.replicas, [&](const ShardInfo& held) {
    return held.keys.contains(key) && held.epoch > shard.epoch;
  });
}

// What it absorbed may have been split off again, and then stayed on the same hosts.
Key end_of_lost_team(const ShardInfo& shard, const ShardMap& map) {
  const ShardInfo& last = map.at(shard.keys.end - 1).shard;
  Key end = shard.keys.end;
  while (last.epoch > shard.epoch && end != kOffMap && end != kEndKey &&
         std::ranges::is_permutation(map.at(end).shard.replicas, last.replicas))
    end = map.at(end).keys.end;
  return end;
}

// Whether some host has the shard that the map names for the key, or one with a leader to reclaim it. Any
// other replica there may yet be deleted.
bool is_settled(Key key, const Holdings& holdings, const ShardMap& map) {
  return std::ranges::any_of(holdings.replicas, [&](const ShardInfo& held) {
    return held.keys.contains(key) && (held.epoch >= map.at(key).shard.epoch || held.leader != kNoHost);
  });
}

// The first of the keys that is on some disk, or else their end.
Key end_of_orphans(KeyRange keys, const Holdings& holdings) {
  for (const ShardInfo& held : holdings.replicas) {
    if (overlap(held.keys, keys)) keys.end = std::max(held.keys.begin, keys.begin);
  }
  return keys.end;
}

// An override can still bring such keys back.
Task<bool> may_be_set_aside(Rpc& rpc, Catalog& catalog, KeyRange keys) {
  if (keys.begin == keys.end) co_return false;
  std::vector<Task<Result<bool>>> calls;
  for (const HostId host : catalog.hosts())
    calls.push_back(rpc.call(host, replica::AskAside{keys.begin, keys.end}, kAnswerTime));
  const std::vector<Result<bool>> replies = co_await all(rpc.env(), std::move(calls));
  co_return std::ranges::any_of(replies, [](const Result<bool>& has) { return !has || *has; });
}

}  // namespace

std::vector<ShardInfo> successors_of(const ShardInfo& shard, const ShardMap& map) {
  std::vector<ShardInfo> successors;
  for (auto it = map.cells().upper_bound(shard.keys.begin);
       it != map.cells().end() && it->second.keys.begin < shard.keys.end; ++it) {
    const ShardInfo& claim = it->second.shard;
    if (claim.epoch > shard.epoch || (claim.epoch == shard.epoch && claim.id != shard.id))
      successors.push_back(claim);
  }
  return successors;
}

uint64_t epoch_beyond(uint64_t epoch, Random& random) { return epoch + 1 + random.below(kEpochSpread); }

Task<> find_successors(Rpc& rpc, Router& router, Catalog& catalog, ShardInfo shard) {
  const Holdings holdings = co_await ask_hosts(rpc, catalog.hosts(), shard, shard.keys);
  for (const ShardInfo& held : holdings.replicas) {
    if (held.epoch > shard.epoch) router.learn(held);
  }
}

Task<Replaced> how_replaced(Rpc& rpc, Router& router, ShardInfo shard, bool dismissed) {
  Replaced replaced = Replaced::wholly;
  for (Key key = shard.keys.begin; key < shard.keys.end;) {
    const Result<ShardInfo> owner = co_await router.call(OwnerRequest{key}, rpc.env().now() + kAnswerTime);
    if (!owner) co_return Replaced::no;
    // An override may have revived a dissolved group from this very replica.
    const bool is_out = dismissed && std::ranges::count(owner->replicas, rpc.self()) == 0;
    const bool is_later =
        owner->id == shard.id ? is_out && owner->epoch >= shard.epoch : owner->epoch > shard.epoch;
    if (!is_later) co_return Replaced::no;
    if (owner->id != shard.id && co_await lags_here(rpc, *owner, shard, key))
      replaced = Replaced::but_not_here;
    key = owner->keys.end;
  }
  co_return replaced;
}

Task<bool> is_replaced(Rpc& rpc, Router& router, ShardInfo shard, bool dismissed) {
  co_return co_await how_replaced(rpc, router, std::move(shard), dismissed) == Replaced::wholly;
}

Task<Result<replica::AskSuccessors::Reply>> ask_successors(Env& env, Router& router,
                                                           replica::AskSuccessors request) {
  uint64_t version = kDissolved;
  for (Key key = request.claim.key; key < request.end_of_claim;) {
    const Result<ShardInfo> owner = co_await router.call(OwnerRequest{key}, env.now() + kAnswerTime);
    if (!owner || owner->epoch < request.claim.epoch + (owner->id == request.group ? 0 : 1))
      co_return replica::AskSuccessors::Reply();
    if (owner->id == request.group) version = owner->members_version;
    key = owner->keys.end;
  }
  co_return replica::AskSuccessors::Reply(version);
}

Task<AnswerToSuccessors> answer_to_successors(Rpc& rpc, Router& router, Catalog& catalog, ShardInfo shard,
                                              bool has_every_fork) {
  AnswerToSuccessors answer;
  // A successor may have moved since this host last heard.
  if (!co_await catalog.refresh(rpc.env().now() + kAnswerTime)) co_return answer;
  const std::vector<ShardInfo> successors = successors_of(shard, router.map());
  if (successors.empty()) co_return answer;
  const Key claimed_end = end_of_lost_team(shard, router.map());
  const Holdings holdings = co_await ask_hosts(rpc, catalog.hosts(), shard, {shard.keys.begin, claimed_end});

  bool outranked = false;
  for (const ShardInfo& held : holdings.replicas) {
    if (held.epoch <= shard.epoch || !overlap(held.keys, shard.keys)) continue;
    if (held.id == shard.id) co_return AnswerToSuccessors{};  // The group itself lives on elsewhere.
    outranked = true;
    if (has_every_fork && !has_a_leader(held.id, holdings)) {
      if (!is_unknown_to_most(held, holdings)) continue;
      for (const HostId host : holdings.hosts_of.at(held.id)) answer.strays.emplace(host, held.id);
      continue;
    }
    for (const Key edge : {held.keys.begin, held.keys.end}) {
      if (edge != shard.keys.begin && shard.keys.contains(edge))
        co_return AnswerToSuccessors{command::Split{.at = edge, .keeps_epoch = true}};
    }
  }
  const auto is_silent = [&](HostId host) { return holdings.silent.contains(host); };
  const auto may_live = [&](const ShardInfo& claim) {
    return std::ranges::any_of(claim.replicas, is_silent);
  };
  const Key end = end_of_orphans({shard.keys.end, claimed_end}, holdings);
  if (outranked || std::ranges::any_of(successors, may_live) ||
      (end != shard.keys.end && !holdings.silent.empty()))
    co_return answer;
  if (end != claimed_end && !is_settled(end, holdings, router.map())) co_return answer;
  if (co_await may_be_set_aside(rpc, catalog, {shard.keys.end, end})) co_return answer;
  const uint64_t highest = std::ranges::max(successors, {}, &ShardInfo::epoch).epoch;
  co_return AnswerToSuccessors{command::Reclaim{epoch_beyond(highest, rpc.env().random()), end}};
}

Task<std::optional<command::Reclaim>> answer_to_neighbour(Rpc& rpc, Router& router, Catalog& catalog,
                                                          ShardInfo shard) {
  const Key border = key_after(shard.keys);
  if (co_await router.call(OwnerRequest{border}, rpc.env().now() + kAnswerTime) ||
      !co_await catalog.refresh(rpc.env().now() + kAnswerTime))
    co_return std::nullopt;
  const ShardMap::Cell next = router.map().at(border);
  if (next.shard.id == shard.id || next.shard.epoch == 0) co_return std::nullopt;
  const Holdings holdings = co_await ask_hosts(rpc, catalog.hosts(), shard, {border, next.keys.end});
  const Key end = end_of_orphans({border, next.keys.end}, holdings);
  if (!holdings.silent.empty() || end == border ||
      std::ranges::count(holdings.replicas, next.shard.id, &ShardInfo::id) > 0 ||
      (end != next.keys.end && !is_settled(end, holdings, router.map())) ||
      co_await may_be_set_aside(rpc, catalog, {border, end}))
    co_return std::nullopt;
  co_return command::Reclaim{epoch_beyond(std::max(shard.epoch, next.shard.epoch), rpc.env().random()), end};
}

}  // namespace varde
