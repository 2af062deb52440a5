#include "catalog/leader/heartbeat_relay.h"

namespace varde::catalog {
namespace {

constexpr Duration kGatheringTime = 100ms, kPassingTime = 1s;
constexpr Duration kShunningTime = 10s;
constexpr Duration kChildLifetime = 30s;

}  // namespace

HeartbeatRelay::HeartbeatRelay(Rpc& rpc, LeaderLink& link, const Editions& cache, Listener listener)
    : rpc_(rpc), env_(rpc.env()), link_(link), cache_(cache), listener_(std::move(listener)), timer_(env_) {
  rpc_.serve<PassHeartbeats>(
      [this](HostId from, PassHeartbeats request) { return serve(from, std::move(request.batch)); });
  rpc_.on<RouseBranch>([this](HostId /*from*/, RouseBranch /*rouse*/) {
    listener_.roused();
    rouse_children();
  });
  rpc_.on_closed([this](HostId peer) {
    if (children_.erase(peer) == 0) return;
    gathered_.lost.push_back(peer);
    flush();
  });
}

Task<Result<Heartbeat::Reply>> HeartbeatRelay::send(Heartbeat heartbeat, bool urgent, Instant deadline) {
  std::erase_if(children_,
                [&](const auto& each) { return env_.now() > each.second.heard_at + kChildLifetime; });
  Result<Heartbeat::Reply> reply = Error{Errc::unavailable};
  if (parent_ != kNoHost || !children_.empty()) {
    Branch own{.urgent = urgent, .beats = {{rpc_.self(), encode(heartbeat)}}};
    Result<Answers> answers = co_await carry(std::move(own));
    if (answers && answers->front()) reply = decode<Heartbeat::Reply>(*answers->front());
  }
  if (!reply) reply = co_await link_.call(std::move(heartbeat), deadline);
  const bool takes_parent = reply && reply->parent < rpc_.self() &&
                            cache_.state().nodes.contains(node_of(reply->parent)) &&
                            env_.now() >= shun_parent_until_;
  parent_ = takes_parent ? reply->parent : kNoHost;
  co_return reply;
}

Task<Result<Branch::Reply>> HeartbeatRelay::serve(HostId from, Branch batch) {
  children_[from] = {env_.now()};
  const uint64_t edition = batch.edition;
  Answers answers = CO_TRY(co_await carry(std::move(batch)));
  CO_TRY(cache_.soundness());
  co_return Branch::Reply{std::move(answers), cache_.since(edition)};
}

Task<Result<HeartbeatRelay::Answers>> HeartbeatRelay::carry(Branch batch) {
  const Future<Result<Answers>> answers = callers_.emplace_back(env_);
  counts_.push_back(batch.beats.size());
  std::ranges::move(batch.beats, std::back_inserter(gathered_.beats));
  std::ranges::copy(batch.lost, std::back_inserter(gathered_.lost));
  gathered_.urgent |= batch.urgent;
  if (gathered_.urgent || children_.empty()) {
    flush();
  } else if (callers_.size() == 1) {
    timer_.start(kGatheringTime, [this] { flush(); });
  }
  co_return co_await answers;
}

void HeartbeatRelay::flush() {
  timer_.cancel();
  gathered_.edition = cache_.edition();
  scope_.spawn(
      pass_up(std::exchange(gathered_, {}), std::exchange(callers_, {}), std::exchange(counts_, {})));
}

Task<> HeartbeatRelay::pass_up(Branch batch, std::vector<Future<Result<Answers>>> callers,
                               std::vector<size_t> counts) {
  const size_t beats = batch.beats.size();
  const HostId parent = parent_;
  Result<Branch::Reply> reply = Error{Errc::unavailable};
  if (parent == kNoHost) {
    reply = co_await link_.call(Heartbeats{std::move(batch)}, env_.now() + kPassingTime);
  } else {
    reply = co_await rpc_.call(parent, PassHeartbeats{std::move(batch)}, kPassingTime);
  }
  if (!reply || reply->answers.size() != beats) {
    parent_ = kNoHost;
    if (parent != kNoHost) shun_parent_until_ = env_.now() + kShunningTime;
    for (const auto& caller : callers) caller.set(Error{Errc::unavailable});
    co_return;
  }
  listener_.accept(reply->update);
  auto next = std::make_move_iterator(reply->answers.begin());
  for (size_t index = 0; index < callers.size(); ++index) {
    const auto first = std::exchange(next, next + static_cast<ptrdiff_t>(counts[index]));
    callers[index].set(Answers(first, next));
  }
}

void HeartbeatRelay::rouse_children() {
  for (auto& [host, child] : children_) {
    if (!std::exchange(child.roused, true)) rpc_.send(host, RouseBranch{});
  }
}

}  // namespace varde::catalog
