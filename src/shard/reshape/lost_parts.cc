#include "shard/reshape/lost_parts.h"

#include "base/env/fan_out.h"
#include "shard/protocol/outcome.h"

namespace varde {
namespace {

constexpr Duration kAnswerTime = 1s;
constexpr Duration kLastVotes = 100ms;  // For those that were in the log when the shard stopped voting.

Task<Status> finish(KeyRange lost, Env& env, Router& router, TxnId txn, std::shared_ptr<const Part> part) {
  std::vector<Key> left = part->others;
  if (part->anchored && !lost.contains(left.front())) {
    const PartsRequest::Reply rest =
        CO_TRY(co_await router.call(PartsRequest{left.front(), txn}, env.now() + kAnswerTime));
    std::ranges::remove_copy(rest, std::back_inserter(left), part->keys.begin);
  }
  if (std::erase_if(left, [&](Key key) { return lost.contains(key); }) == 0) co_return Done{};
  std::vector<Result<Vote>> votes = co_await fan_out(env, left.size(), [&](size_t index) {
    return router.call(VoteRequest{left[index], txn}, env.now() + kAnswerTime);
  });
  // It does not wait for a silent part, whose keys may be lost too, with an heir that waits for these.
  votes.emplace_back(Vote{Vote::Kind::aborted});
  const Vote outcome = CO_TRY(decide(votes));
  const bool committed = outcome.kind == Vote::Kind::committed;
  co_await announce(router, env, txn, {part->keys.begin},
                    committed ? std::optional(outcome.window.earliest) : std::nullopt);
  co_return Done{};
}

}  // namespace

Task<> finish_parts_that_await(KeyRange lost, Env& env, Router& router, const Ledger& ledger) {
  co_await sleep(env, kLastVotes);
  const std::vector<std::pair<TxnId, std::shared_ptr<const Part>>> waiting(ledger.prepared.begin(),
                                                                           ledger.prepared.end());
  co_await fan_out(env, waiting.size(), [&](size_t index) {
    return finish(lost, env, router, waiting[index].first, waiting[index].second);
  });
}

}  // namespace varde
