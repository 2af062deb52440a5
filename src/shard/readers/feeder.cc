#include "shard/readers/feeder.h"

#include "shard/shard.h"

namespace varde {
namespace {

// An idle reader is only kept from falling far behind: its first search fetches the rest with its grant.
constexpr Duration kIdleGap = 8s;
constexpr uint64_t kMuchLog = 64 << 10;
constexpr Duration kInUseLifetime = 2500ms, kLifetime = 100s;

}  // namespace

Feeder::Feeder(ShardContext context, Finder find)
    : context_(context), env_(context.env), find_(std::move(find)) {
  context.rpc.on<ReaderSubscriptions>(
      [this](HostId from, const ReaderSubscriptions& wanted) { receive(from, wanted); });
  context.router.serve<ReaderRequest>([this](const ReaderRequest& request) { return serve(request); });
  context.rpc.on_closed([this](HostId peer) { readers_.erase(peer); });
}

Feeder::Reader& Feeder::hear(HostId host, uint64_t lineage) {
  Reader& reader = readers_.try_emplace(host, Reader{.fed_at = env_.now()}).first->second;
  if (std::exchange(reader.lineage, lineage) != lineage) reader.shards.clear();
  reader.heard_at = env_.now();
  return reader;
}

void Feeder::receive(HostId from, const ReaderSubscriptions& wanted) {
  Reader& reader = hear(from, wanted.lineage);
  reader.shards.clear();
  for (const auto& [group, has, in_use] : wanted.shards) {
    Subscription& subscription = reader.shards[group] = {has};
    if (!in_use) continue;
    in_use_until_[from] = subscription.in_use_until = env_.now() + kInUseLifetime;
    schedule_round();
  }
}

Task<Result<ReaderRequest::Reply>> Feeder::serve(const ReaderRequest& request) {
  const GrantRequest for_a_grant{request.key, request.reader, request.witness};
  std::optional<Grant> grant =
      CO_TRY(co_await context_.router.call_at(context_.rpc.self(), for_a_grant, Instant::max()));
  if (!grant || grant->group != request.group) co_return std::nullopt;
  Reader& reader = hear(request.reader, request.lineage);
  Subscription& subscription = reader.shards[request.group];
  subscription = {request.has, subscription.in_use_until};
  const Shard* shard = source_for(request.group, reader, subscription);
  if (shard == nullptr) co_return std::nullopt;
  ReaderFeed feed = next_feed(*shard, subscription);
  if (feed.log && grant->index <= fmt::underlying(feed.log->through.index)) feed.grant = std::move(grant);
  co_return ReaderRequest::Reply(std::move(feed));
}

Shard* Feeder::source_for(GroupId group, const Reader& reader, const Subscription& subscription) const {
  Shard* shard = find_(group);
  const bool can_feed = shard != nullptr && shard->may_grant() && subscription.credit > 0 &&
                        reader.lineage == lineage_of(context_.catalog.view()) &&
                        fmt::underlying(subscription.sent.index) <= shard->group().applied_index();
  return can_feed ? shard : nullptr;
}

ReaderFeed Feeder::next_feed(const Shard& shard, Subscription& subscription) {
  ReaderFeed feed{.group = shard.id(),
                  .lineage = lineage_of(context_.catalog.view()),
                  .revision = context_.fence.definitions().revision,
                  .popular = context_.router.popularity().has(shard.id(), env_.now()),
                  .load = to_state(context_.router.local_load())};
  const std::optional<uint64_t> bytes = shard.group().applied_bytes_after(subscription.sent);
  if (!bytes || *bytes > kLongestReaderBacklog) {
    subscription.credit = 0;
    return feed;
  }
  feed.log = shard.group().applied_after(subscription.sent);
  subscription.sent = feed.log->through;
  subscription.credit -= std::min(subscription.credit, *bytes);
  return feed;
}

bool Feeder::has_much_for(const Reader& reader) const {
  return std::ranges::any_of(reader.shards, [&](const auto& each) {
    const Shard* shard = source_for(each.first, reader, each.second);
    return shard != nullptr && shard->group().applied_bytes_after(each.second.sent) > kMuchLog;
  });
}

void Feeder::feed(HostId host, Reader& reader, bool also_idle) {
  ReaderFeeds message;
  uint64_t bytes = 0;
  for (auto& [group, subscription] : reader.shards) {
    const bool in_use = env_.now() < subscription.in_use_until;
    Shard* shard = in_use || also_idle ? source_for(group, reader, subscription) : nullptr;
    if (shard == nullptr) continue;
    std::optional<Grant> grant = in_use ? shard->leader()->grant_to(host) : std::nullopt;
    const std::optional<uint64_t> backlog = shard->group().applied_bytes_after(subscription.sent);
    if (!grant && backlog == 0) continue;
    ReaderFeed& feed = message.feeds.emplace_back(next_feed(*shard, subscription));
    if (!feed.log) continue;
    feed.grant = std::move(grant);
    bytes += *backlog;
    if (bytes > kLongestReaderBacklog) break;  // The others come first next time.
  }
  if (!message.feeds.empty()) context_.rpc.send(host, message);
  if (also_idle) reader.fed_at = env_.now();
}

void Feeder::tick() {
  const Instant now = env_.now();
  std::erase_if(readers_, [&](const auto& each) { return now > each.second.heard_at + kLifetime; });
  for (auto& [host, reader] : readers_) {
    if (now >= reader.fed_at + kIdleGap || has_much_for(reader)) feed(host, reader, /*also_idle=*/true);
  }
}

void Feeder::schedule_round() {
  if (std::exchange(round_scheduled_, true)) return;
  timer_.start(std::max(next_round_ - env_.now(), 0ns), [this] { make_round(); });
}

void Feeder::make_round() {
  const Instant now = env_.now();
  round_scheduled_ = false;
  next_round_ = now + kGrantGap;
  std::erase_if(in_use_until_,
                [&](const auto& each) { return each.second <= now || !readers_.contains(each.first); });
  for (const auto& [host, until] : in_use_until_) {
    Reader& reader = readers_.at(host);
    feed(host, reader, /*also_idle=*/now >= reader.fed_at + kIdleGap / 2);
  }
  if (!in_use_until_.empty()) schedule_round();
}

}  // namespace varde
