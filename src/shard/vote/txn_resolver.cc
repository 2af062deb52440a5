#include "shard/vote/txn_resolver.h"

#include "base/env/fan_out.h"
#include "base/rules.h"
#include "shard/protocol/outcome.h"

namespace varde {
namespace {

constexpr Duration kInquiryTime = 1s, kRelayTime = 500ms;

// An anchor that is still prepared will finish the transaction by itself.
Result<Vote> outcome_by(const Result<Vote>& anchor) {
  if (!anchor || anchor->kind != Vote::Kind::accepted) return anchor;
  if (!enforced("wait-for-anchor")) return Vote{Vote::Kind::aborted};
  return Error{Errc::outcome_unknown, anchor->detail};
}

}  // namespace

TxnResolver::TxnResolver(Env& env, Router& router) : env_(env), router_(router) {
  router.serve<RelayedInquiry>([this](const RelayedInquiry& request) {
    return router_.call(VoteRequest{request.key, request.txn}, env_.now() + kRelayTime);
  });
}

Future<Status> TxnResolver::recover(TxnId txn, const Part& part) {
  const auto [recovery, is_new] = recoveries_.try_emplace({txn, part.anchored});
  recovery->second.askers.push_back(part.keys.begin);
  Future<Status> done = recovery->second.waiters.emplace_back(env_);
  if (!is_new) return done;
  std::vector<Key> parts = part.others;
  if (!part.anchored) parts.push_back(part.keys.begin);
  scope_->spawn(finish(recovery->first, std::move(parts)));
  return done;
}

// A leader that has its majority is reached by some of its followers.
Task<Result<Vote>> TxnResolver::inquire(Key key, TxnId txn) {
  Result<Vote> vote = co_await router_.call(VoteRequest{key, txn}, env_.now() + kInquiryTime);
  if (vote) co_return vote;
  std::vector<Task<Result<Vote>>> relays;
  const ShardInfo& shard = router_.map().at(key).shard;
  for (const HostId host : shard.replicas) {
    if (host != shard.leader)
      relays.push_back(router_.call_at(host, RelayedInquiry{key, txn}, env_.now() + kInquiryTime));
  }
  for (Result<Vote>& relayed : co_await all(env_, std::move(relays))) {
    if (relayed) co_return std::move(relayed);
  }
  co_return vote;
}

Task<> TxnResolver::finish(Errand errand, std::vector<Key> parts) {
  const auto [txn, anchored] = errand;
  const std::vector<Result<Vote>> votes =
      co_await fan_out(env_, parts.size(), [&](size_t index) { return inquire(parts[index], errand.first); });
  const Result<Vote> outcome = anchored ? outcome_by(votes.front()) : decide(votes);
  // Whoever asks from now on would not be told, and so starts an attempt of its own.
  Recovery recovery = std::move(recoveries_.extract(errand).mapped());
  if (outcome) {
    // A committed vote is kept while a part that it names is prepared. So `forgotten` means aborted to an
    // asker that is still prepared, but says nothing about the rest, which that vote may not name.
    if (anchored || outcome->kind == Vote::Kind::forgotten) parts = std::move(recovery.askers);
    const bool committed = outcome->kind == Vote::Kind::committed;
    co_await announce(router_, env_, txn, std::move(parts),
                      committed ? std::optional(outcome->window.earliest) : std::nullopt);
  }
  for (const Future<Status>& done : recovery.waiters) done.set(outcome ? Status(Done{}) : outcome.error());
}

Future<TxnResolver::Survey> TxnResolver::survey(const std::set<Key>& keys) {
  wanted_.insert(keys.begin(), keys.end());
  Future<Survey> done = surveyors_.emplace_back(env_);
  if (!std::exchange(surveying_, true)) scope_->spawn(run_surveys());
  return done;
}

Task<> TxnResolver::run_surveys() {
  constexpr size_t kWave = 64;
  while (!surveyors_.empty()) {
    co_await give_way(env_);  // The other leaders are about to ask too.
    const std::vector<Future<Survey>> surveyors = std::exchange(surveyors_, {});
    const std::vector<Key> keys(wanted_.begin(), wanted_.end());
    wanted_.clear();
    const auto oldest = std::make_shared<std::map<Key, Timestamp>>();
    for (size_t first = 0; first < keys.size(); first += kWave) {
      std::vector<Task<Result<Timestamp>>> questions;
      for (const Key key : std::span(keys).subspan(first, std::min(kWave, keys.size() - first)))
        questions.push_back(router_.call(OldestPreparedRequest{key}, env_.now() + 1s));
      const std::vector<Result<Timestamp>> answers = co_await all(env_, std::move(questions));
      for (size_t i = 0; i < answers.size(); ++i) {
        if (answers[i]) oldest->emplace(keys[first + i], *answers[i]);
      }
    }
    for (const Future<Survey>& done : surveyors) done.set(oldest);
  }
  surveying_ = false;
}

}  // namespace varde
