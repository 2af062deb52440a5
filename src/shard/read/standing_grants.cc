#include "shard/read/standing_grants.h"

#include "shard/shard.h"

namespace varde {
namespace {

// A shard's grants for so long cost about what one search at another host does.
constexpr Duration kLifetime = 15s;
constexpr Duration kAskAgainAfter = 2s;
// A quieter host has little to save, and gives the leaders' newer answers.
constexpr double kFewestCrossings = 30;

}  // namespace

StandingGrants::StandingGrants(Rpc& rpc, Router& router, Finder find)
    : rpc_(rpc), env_(rpc.env()), router_(router), find_(std::move(find)), counted_at_(env_.now()) {
  router.serve<CoverRequest>([this](const CoverRequest& request) { return serve(request); });
  rpc.on<GrantExchange>([this](HostId from, GrantExchange exchange) { receive(from, std::move(exchange)); });
}

bool StandingGrants::count_crossing() {
  const Instant now = env_.now();
  const Duration passed = now - std::exchange(counted_at_, now);
  crossings_ = 1 + crossings_ * (kLifetime * 1.0 / (kLifetime + passed));
  return crossings_ >= kFewestCrossings;
}

Task<Result<Timestamp>> StandingGrants::serve(const CoverRequest& request) {
  Shard* shard = find_(request.group);
  const HostId leader = router_.map().at(request.key).shard.leader;
  if (shard == nullptr || shard->leader() || leader == kNoHost || !count_crossing()) co_return kNever;
  if (Peer& peer = peers_[leader]; peer.asked_at.emplace(request.group, env_.now()).second)
    peer.to_ask.push_back(request.group);
  co_return shard->follower()->covered(request.key, request.area);
}

void StandingGrants::send_to(HostId to) {
  const auto found = peers_.find(to);
  if (found == peers_.end()) return;
  Peer& peer = found->second;
  const Instant now = env_.now();
  GrantExchange exchange{.wanted = std::exchange(peer.to_ask, {})};
  std::erase_if(peer.asked_at, [&](const auto& each) { return each.second + kAskAgainAfter < now; });
  std::erase_if(peer.owed_until, [&](const auto& each) { return each.second < now; });
  for (const auto& [group, until] : peer.owed_until) {
    const Shard* shard = find_(group);
    if (shard == nullptr || !shard->leader() || shard->leader()->superseded() || shard->awaits_mending())
      continue;
    if (std::optional<Grant> grant = shard->leader()->grant_to(to))
      exchange.given.push_back(*std::move(grant));
  }
  if (!exchange.given.empty() || !exchange.wanted.empty()) rpc_.send(to, exchange);
  if (peer.asked_at.empty() && peer.owed_until.empty()) peers_.erase(found);
}

void StandingGrants::receive(HostId from, GrantExchange exchange) {
  for (const GroupId group : exchange.wanted) peers_[from].owed_until[group] = env_.now() + kLifetime;
  for (Grant& grant : exchange.given) {
    if (Shard* shard = find_(grant.group)) shard->follower()->receive(std::move(grant));
  }
}

}  // namespace varde
