#include "shard/read/standing_grants.h"

#include "shard/shard.h"

namespace varde {
namespace {

// A shard's grants for so long cost about what one search at another host does.
constexpr Duration kLifetime = 15s;
constexpr Duration kAskAgainAfter = 2s;
constexpr Duration kBriskLifetime = 2500ms, kAskAgainBrisklyAfter = 1s;
// A quieter host has little to save, and gives the leaders' newer answers.
constexpr double kFewestCrossings = 30;

}  // namespace

bool StandingGrants::Subscriptions::ask(GroupId group, Instant now) {
  if (!asked_at.emplace(group, now).second) return false;
  to_ask.push_back(group);
  return true;
}

void StandingGrants::Subscriptions::expire(Instant now, Duration ask_again_after) {
  std::erase_if(asked_at, [&](const auto& each) { return each.second + ask_again_after < now; });
  std::erase_if(owed_until, [&](const auto& each) { return each.second < now; });
}

StandingGrants::StandingGrants(Rpc& rpc, Router& router, Finder find, ReaderCover reader_cover)
    : rpc_(rpc),
      env_(rpc.env()),
      router_(router),
      find_(std::move(find)),
      reader_cover_(std::move(reader_cover)),
      counted_at_(env_.now()) {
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
  if (shard == nullptr) co_return reader_cover_(request);
  const HostId leader = router_.map().at(request.key).shard.leader;
  if (shard->leader() || leader == kNoHost || !count_crossing()) co_return kNever;
  peers_[leader].slow.ask(request.group, env_.now());
  co_return shard->follower()->covered(request.key, request.area);
}

void StandingGrants::need(GroupId group, Key key) {
  const HostId leader = router_.map().at(key).shard.leader;
  if (leader == kNoHost || leader == rpc_.self() || rpc_.cluster_format() < GrantExchange::kBriskFormat)
    return;
  if (peers_[leader].brisk.ask(group, env_.now())) schedule_round();
}

void StandingGrants::offer(HostId follower, GroupId group) {
  peers_[follower].offered.insert(group);
  schedule_round();
}

void StandingGrants::schedule_round() {
  if (std::exchange(round_scheduled_, true)) return;
  timer_.start(std::max(next_round_ - env_.now(), 0ns), [this] { make_round(); });
}

void StandingGrants::make_round() {
  const Instant now = env_.now();
  round_scheduled_ = false;
  next_round_ = now + kGrantGap;
  for (auto& [host, peer] : peers_) {
    GrantExchange exchange{.needed = std::exchange(peer.brisk.to_ask, {})};
    peer.brisk.expire(now, kAskAgainBrisklyAfter);
    for (const auto& [group, until] : peer.brisk.owed_until) add_grant(group, host, exchange);
    for (const GroupId group : std::exchange(peer.offered, {})) {
      if (!peer.brisk.owed_until.contains(group)) add_grant(group, host, exchange);
    }
    if (!exchange.given.empty() || !exchange.needed.empty()) rpc_.send(host, exchange);
    if (!peer.brisk.empty()) schedule_round();
  }
  std::erase_if(peers_,
                [](const auto& each) { return each.second.slow.empty() && each.second.brisk.empty(); });
}

void StandingGrants::beside_a_ping(HostId to) {
  const auto found = peers_.find(to);
  if (found == peers_.end()) return;
  auto& [slow, brisk, offered] = found->second;
  GrantExchange exchange{.wanted = std::exchange(slow.to_ask, {})};
  slow.expire(env_.now(), kAskAgainAfter);
  for (const auto& [group, until] : slow.owed_until) {
    if (!brisk.owed_until.contains(group)) add_grant(group, to, exchange);
  }
  if (!exchange.given.empty() || !exchange.wanted.empty()) rpc_.send(to, exchange);
  if (slow.empty() && brisk.empty() && offered.empty()) peers_.erase(found);
}

void StandingGrants::add_grant(GroupId group, HostId to, GrantExchange& exchange) {
  const Shard* shard = find_(group);
  if (shard == nullptr || !shard->may_grant()) return;
  if (rpc_.cluster_format() >= GrantExchange::kBriskFormat) exchange.load = to_state(router_.local_load());
  if (std::optional<Grant> grant = shard->leader()->grant_to(to)) exchange.given.push_back(*std::move(grant));
}

void StandingGrants::receive(HostId from, GrantExchange exchange) {
  for (const GroupId group : exchange.wanted) peers_[from].slow.owed_until[group] = env_.now() + kLifetime;
  for (const GroupId group : exchange.needed)
    peers_[from].brisk.owed_until[group] = env_.now() + kBriskLifetime;
  if (!exchange.needed.empty()) schedule_round();
  for (Grant& grant : exchange.given) {
    Shard* shard = find_(grant.group);
    if (shard == nullptr) continue;
    shard->follower()->note_load_of_leader(exchange.load);
    shard->follower()->receive(std::move(grant));
  }
}

}  // namespace varde
