#include "coordinator/search/replica_reads.h"

#include <boost/container/small_vector.hpp>

#include "base/small_cluster.h"
#include "coordinator/search/cells.h"
#include "shard/protocol/standing_grants.h"

namespace varde {
namespace {

constexpr Duration kCostlyHedge = 1s;
constexpr Duration kLateReply = 400ms;  // Pings wait in the same queue, and twice this is taken for a death.
constexpr Duration kGrantAge = kGrantGap + 10ms;  // At a follower that is given searches.
constexpr Duration kViewAge = 2 * kViewGap;

bool is_on_every_node(const ShardInfo& shard, const Catalog& catalog) {
  return shard.readers.empty() && std::ranges::all_of(catalog.hosts(), [&](HostId host) {
           return std::ranges::count(shard.replicas, node_of(host), node_of) > 0;
         });
}

}  // namespace

struct ReplicaReads::Race {
  SearchRequest request;
  bool quick;
  Instant deadline;
  GroupId group;
  HostId leader;
  Future<Result<SearchReply>> first;
  bool leader_asked = false;
};

// Passing an answer on costs about as much as finding it, so a leader keeps what has reached it.
bool ReplicaReads::has_choice(const ShardInfo& shard, ReadFrom from) const {
  return from != ReadFrom::leader && shard.leader != self_ && shard.copies() > 1;
}

ReaderChoice::Replica ReplicaReads::known_of(HostId host) {
  if (host == kNoHost || router_.suspects(host)) return ReaderChoice::Replica::silent();
  const Promptness& known = hosts_[host];
  return {known.delay(env_.now()), host == self_ ? to_state(router_.local_load()) : known.load(env_.now())};
}

bool ReplicaReads::may_spill(const ShardInfo& shard, ReadFrom from) {
  if (!has_choice(shard, from)) return false;
  const ReaderChoice::Replica leader = known_of(shard.leader);
  return !ReaderChoice::has_room(leader.load) ||
         (router_.popularity().has(shard.id, env_.now()) && !choice_.is_prompt(leader.delay)) ||
         (from == ReadFrom::here && shard.has_a_copy_at(self_));
}

HostId ReplicaReads::owner_to_visit(const ShardInfo& shard, ReadFrom from) {
  const auto owner =
      std::ranges::find_if(shard.replicas, [&](HostId host) { return router_.is_on_this_node(host); });
  if (from == ReadFrom::leader || owner == shard.replicas.end() || shard.has_a_copy_at(self_)) return kNoHost;
  if (!router_.popularity().has(shard.id, env_.now()))
    return from == ReadFrom::here && *owner == shard.leader ? *owner : kNoHost;
  return from == ReadFrom::here || may_spill(shard, from) ? *owner : kNoHost;
}

Task<Timestamp> ReplicaReads::common_time(GridBox area, Timestamp floor, ReadFrom from) {
  boost::container::static_vector<Key, kFewShards> keys;
  for_each_cell(router_, area, {}, [&](Key key, KeyRange /*cell*/) {
    keys.push_back(key);
    return keys.size() < kFewShards;
  });
  const Timestamp now = clock_.now();
  Timestamp at = now;
  Groups covered;
  for (const Key key : keys) {
    const ShardInfo& shard = router_.map().at(key).shard;
    const HostId owner = owner_to_visit(shard, from);
    if (owner != kNoHost && router_.popularity().has(shard.id, env_.now())) {
      at = std::min(at, std::max(floor, now - (owner == shard.leader ? kViewAge : kGrantAge + kViewGap)));
    } else if (may_spill(shard, from)) {
      at = std::min(at, std::max(floor, now - kGrantAge));
    }
    if (!has_choice(shard, from) || !shard.has_a_copy_at(self_) || keys.size() == kFewShards) continue;
    const CoverRequest request{key, shard.id, area};
    const Result<Timestamp> until = co_await router_.call_at(self_, request, Instant::max());
    if (!until || *until == kNever || *until < floor) continue;
    at = std::min(at, *until);
    covered.push_back(request.group);
  }
  covered_ = covered;
  co_return covered_at_ = at;
}

Task<Result<SearchReply>> ReplicaReads::search(SearchRequest request, ReadFrom from, bool quick,
                                               Instant deadline) {
  const ShardInfo& shard = router_.map().at(request.key).shard;
  if (const HostId owner = owner_to_visit(shard, from);
      owner != kNoHost && request.compact && !request.needs_witness())
    return visit(owner, std::move(request), from, quick, deadline);
  if (shard.leader == self_ && from != ReadFrom::leader && shard.copies() > 1 &&
      (from == ReadFrom::here || router_.popularity().has(shard.id, env_.now())))
    request.replica = shard.id;
  if (!has_choice(shard, from)) return router_.call(std::move(request), deadline);
  const bool covered = request.time.mode == ReadTime::Mode::exact && request.time.at == covered_at_ &&
                       std::ranges::count(covered_, shard.id) > 0;
  return race(std::move(request), covered ? ReadFrom::here : from, quick, deadline, self_);
}

// The owner gets what its view cannot answer, which is how it learns what to put there.
Task<Result<SearchReply>> ReplicaReads::visit(HostId owner, SearchRequest request, ReadFrom from, bool quick,
                                              Instant deadline) {
  const GroupId group = request.replica = router_.map().at(request.key).shard.id;
  Result<SearchReply> reply = co_await router_.call_at(self_, request, deadline);
  if (!reply) {
    const ShardInfo& shard = router_.map().at(request.key).shard;
    reply = co_await (has_choice(shard, from) ? race(std::move(request), from, quick, deadline, owner)
                                              : router_.call(std::move(request), deadline));
  }
  if (reply && reply->popular) router_.popularity().note(group, env_.now());
  co_return std::move(reply);
}

// `nearest` is the host that ReadFrom::here means.
Task<Result<SearchReply>> ReplicaReads::race(SearchRequest request, ReadFrom from, bool quick,
                                             Instant deadline, HostId nearest) {
  const ShardInfo& shard = router_.map().at(request.key).shard;
  const bool popular = router_.popularity().has(shard.id, env_.now());
  boost::container::small_vector<HostId, 12> hosts{shard.leader};
  std::ranges::remove_copy(shard.replicas, std::back_inserter(hosts), shard.leader);
  // At a standing reader of any other shard, each search would need a grant of its own.
  std::ranges::copy_if(shard.readers, std::back_inserter(hosts), [&](HostId host) {
    return (popular || (host == self_ && from == ReadFrom::here)) &&
           std::ranges::count(shard.replicas, host) == 0;
  });
  boost::container::small_vector<ReaderChoice::Replica, 12> known;
  for (const HostId host : hosts) known.push_back(known_of(host));
  const auto own = static_cast<size_t>(std::ranges::find(hosts, nearest) - hosts.begin());
  const bool here = from == ReadFrom::here && own < hosts.size();
  const auto choose = [&] {
    const std::span<const ReaderChoice::Replica> replicas{known.data(), known.size()};
    return popular && known[0].load >= kSwampedLoad && is_on_every_node(shard, catalog_)
               ? choose_in_small_cluster(choice_, replicas, popular, env_.random())
               : choice_.choose(replicas, popular, env_.random());
  };
  // A fresh search needs a new grant, and only those of a popular shard can share one.
  const size_t first = here ? own : popular || !request.needs_witness() ? choose() : 0;
  // Only a search that has cost nothing yet.
  if (request.time.mode != ReadTime::Mode::exact && arrears_[hosts[first]].are_too_long(env_.now()))
    co_return fail(Errc::overloaded, "node {} has too many searches waiting", node_of(hosts[first]));
  // A slow follower is usually waiting for its leader, which has then no time for a hedge either.
  const size_t second =
      first > 0 || known.size() == 1
          ? 0
          : std::ranges::min_element(known.begin() + 1, known.end(), {}, &ReaderChoice::Replica::delay) -
                known.begin();

  Race race{std::move(request), quick, deadline, shard.id, shard.leader, Future<Result<SearchReply>>(env_)};
  Scope tries;
  tries.spawn(try_at(hosts[first], race));
  Timer hedge(env_), last_resort(env_);
  if (!race.first.ready() && hosts[first] != self_ && second != first && ((quick && popular) || first > 0)) {
    const Duration patience =
        choice_.hedge_after(std::min(known[first].delay, known[second].delay), known[second].load);
    hedge.start(quick ? patience : kCostlyHedge, [&] { tries.spawn(try_at(hosts[second], race)); });
    // Another follower may have found out already that the leader is dead.
    if (const size_t third = first == 1 ? 2 : 1; quick && first > 0 && third < hosts.size())
      last_resort.start(2 * patience, [&, third] { tries.spawn(try_at(hosts[third], race)); });
  }
  Result<SearchReply> reply = co_await race.first;
  if (reply && reply->popular) router_.popularity().note(race.group, env_.now());
  co_return std::move(reply);
}

// Only the leader's refusal is final.
Task<> ReplicaReads::try_at(HostId host, Race& race) {
  const auto at = [&](HostId asked, Task<Result<SearchReply>> call) {
    return race.quick ? timed(asked, std::move(call)) : std::move(call);
  };
  if (host != race.leader) {
    SearchRequest request = race.request;
    request.replica = race.group;
    Result<SearchReply> reply = co_await at(host, router_.call_at(host, std::move(request), race.deadline));
    if (reply) co_return race.first.set(std::move(reply));
  }
  if (std::exchange(race.leader_asked, true)) co_return;
  race.first.set(co_await at(race.leader, router_.call(race.request, race.deadline)));
}

Task<Result<SearchReply>> ReplicaReads::timed(HostId host, Task<Result<SearchReply>> call) {
  Promptness& promptness = hosts_[host];
  const Instant sent = env_.now();
  bool replied = false;
  Arrears& arrears = arrears_[host];
  promptness.ask(sent);
  arrears.ask();
  const Finally end([&] {
    promptness.end(sent, env_.now(), replied);
    arrears.end();
  });
  Result<SearchReply> reply = co_await call;
  replied = static_cast<bool>(reply);
  if (replied && host != self_) {
    const Instant now = env_.now();
    promptness.note_load(reply->load, now);
    choice_.note_reply(now - sent, now);
    arrears.note_reply(now - sent > kLateReply && !choice_.is_prompt(now - sent), now);
  }
  co_return std::move(reply);
}

}  // namespace varde
