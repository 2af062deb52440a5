#include "catalog/cache/courier.h"

namespace varde::catalog {
namespace {

constexpr Duration kUsualRound = 2s, kLongestRound = 8s, kShunningTime = 10s;
constexpr Duration kLookAfter = 250ms, kTimeForASignOfLife = 1500ms;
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
  const Future<Result<Verdicts>> answer = join_next_round(std::move(parcel));
  // If callers went round a slow relay, the leader would get each of them alone, just when it can least bear
  // it.
  Timer patience(env_);
  const std::function<void()> look = [&] {
    const Duration more = std::min(slow_until_, deadline) - env_.now();
    more > 0ns ? patience.start(more, look) : answer.set(Error{Errc::outcome_unknown});
  };
  patience.start(std::min(kUsualRound, (deadline - env_.now()) / 2), look);
  const Verdicts verdicts = CO_TRY(co_await answer);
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
  const size_t orders = parcel.orders.size();
  const HostId relay = has_relay() ? relay_ : kNoHost;
  parcel.edition = cache_.edition();
  PassParcel request{std::move(parcel)};
  const Answer answer(env_);
  std::optional<Scope> round(std::in_place);
  round->spawn(relay != kNoHost ? offer_to(relay, request, answer)
                                : detail::fulfil(link_.call(DeliverParcel{std::move(request.parcel)},
                                                            env_.now() + kLongestRound),
                                                 answer));
  round->spawn(watch(relay, answer));
  Result<Parcel::Reply> reply = co_await answer;
  round.reset();
  if (reply && reply->verdicts.size() == orders && co_await accept_(reply->update, env_.now() + kUsualRound))
    co_return std::move(reply->verdicts);
  slow_until_ = {};
  if (relay != kNoHost) shun_relay_until_ = env_.now() + kShunningTime;
  co_return Error{Errc::outcome_unknown};
}

// Again and again, in case it was lost. The relay ignores that while it is at work on it.
Task<> Courier::offer_to(HostId relay, const PassParcel& request, Answer answer) {
  const Instant deadline = env_.now() + kLongestRound;
  const uint64_t errand = env_.random().next() | 1;
  for (Scope tries;; co_await sleep(env_, kUsualRound)) {
    tries.spawn(detail::fulfil(
        rpc_.call_remote<const PassParcel&, Parcel::Reply>(relay, request, deadline - env_.now(), errand),
        answer));
  }
}

Task<> Courier::watch(HostId relay, Answer answer) {
  for (;;) {
    co_await sleep(env_, kLookAfter);
    const bool lives = relay == kNoHost
                           ? co_await link_.is_led(env_.now() + kTimeForASignOfLife)
                           : static_cast<bool>(co_await rpc_.call(relay, WhoLeads{}, kTimeForASignOfLife));
    if (!lives) co_return answer.set(Error{Errc::outcome_unknown});
    slow_until_ = env_.now() + kLookAfter + kTimeForASignOfLife;
  }
}

}  // namespace varde::catalog
