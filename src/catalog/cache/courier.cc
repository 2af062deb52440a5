#include "catalog/cache/courier.h"

namespace varde::catalog {
namespace {

constexpr Duration kRoundTime = 2s, kShunningTime = 10s;
// After a burst of rounds, it waits so long between them.
constexpr Duration kRoundGap = 50ms;
constexpr int kBurst = 8;
// With no more, the leader can answer them all, and rounds only add delay: see journal/courier.md.
constexpr size_t kFewNodes = 128;

}  // namespace

Courier::Courier(Rpc& rpc, LeaderLink& link, const Editions& cache, Accept accept)
    : rpc_(rpc), env_(rpc.env()), link_(link), cache_(cache), accept_(std::move(accept)) {
  rpc_.serve<PassParcel>(
      [this](HostId /*from*/, PassParcel request) { return serve(std::move(request.parcel)); });
}

bool Courier::is_in_use() const { return has_relay() || cache_.state().nodes.size() > kFewNodes; }

// Only upwards, so that no two leaders' advice can make a circle.
bool Courier::has_relay() const {
  return relay_ != kNoHost && relay_ < rpc_.self() && cache_.state().nodes.contains(node_of(relay_)) &&
         env_.now() >= shun_relay_until_;
}

Task<Result<Verdict>> Courier::send(std::optional<Order> order, Instant deadline) {
  Parcel parcel{.refreshes = !order};
  if (order) parcel.orders.push_back(*std::move(order));
  const Duration patience = std::min(kRoundTime, (deadline - env_.now()) / 2);
  const Verdicts verdicts = CO_TRY(
      co_await within(env_, patience, join_next_round(std::move(parcel)), Error{Errc::outcome_unknown}));
  co_return verdicts.empty() ? Verdict() : verdicts.front();
}

Task<Result<Parcel::Reply>> Courier::serve(Parcel parcel) {
  const uint64_t edition = parcel.edition;
  Verdicts verdicts = CO_TRY(co_await join_next_round(std::move(parcel)));
  co_return Parcel::Reply{std::move(verdicts), cache_.since(edition)};
}

Future<Result<Courier::Verdicts>> Courier::join_next_round(Parcel parcel) {
  Future<Result<Verdicts>> verdicts(env_);
  callers_.push_back({verdicts, parcel.orders.size()});
  gathered_.refreshes |= parcel.refreshes;
  std::ranges::move(parcel.orders, std::back_inserter(gathered_.orders));
  if (rounds_.size() == 0) rounds_.spawn(run_rounds());
  return verdicts;
}

Task<> Courier::run_rounds() {
  while (!callers_.empty()) {
    if (env_.now() < next_round_) co_await sleep(env_, next_round_ - env_.now());
    next_round_ = std::max(next_round_, env_.now() - kBurst * kRoundGap) + kRoundGap;
    const std::vector<Caller> callers = std::exchange(callers_, {});
    const Result<Verdicts> verdicts = co_await pass_up(std::exchange(gathered_, {}));
    size_t told = 0;
    for (const Caller& caller : callers) {
      if (!verdicts) {
        caller.verdicts.set(verdicts.error());
        continue;
      }
      const auto own = std::span(*verdicts).subspan(std::exchange(told, told + caller.orders), caller.orders);
      caller.verdicts.set(Verdicts(own.begin(), own.end()));
    }
  }
}

Task<Result<Courier::Verdicts>> Courier::pass_up(Parcel parcel) {
  const Instant deadline = env_.now() + kRoundTime;
  const size_t orders = parcel.orders.size();
  const bool by_relay = has_relay();
  parcel.edition = cache_.edition();
  Result<Parcel::Reply> reply =
      co_await (by_relay ? rpc_.call(relay_, PassParcel{std::move(parcel)}, kRoundTime)
                         : link_.call(DeliverParcel{std::move(parcel)}, deadline));
  if (reply && reply->verdicts.size() == orders && co_await accept_(reply->update, deadline))
    co_return std::move(reply->verdicts);
  if (by_relay) shun_relay_until_ = env_.now() + kShunningTime;
  co_return Error{Errc::outcome_unknown};
}

}  // namespace varde::catalog
