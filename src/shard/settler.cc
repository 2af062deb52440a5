#include "shard/settler.h"

#include "shard/outcome.h"

namespace varde {

Future<Status> Settler::recover(TxnId txn, std::vector<Key> parts) {
  const auto [recovery, is_new] = recoveries_.try_emplace(txn);
  Future<Status> done = recovery->second.emplace_back(env_);
  if (is_new) scope_->spawn(finish(txn, std::move(parts)));
  return done;
}

Task<> Settler::finish(TxnId txn, std::vector<Key> parts) {
  std::vector<Task<Result<Vote>>> inquiries;
  inquiries.reserve(parts.size());
  for (const Key key : parts) inquiries.push_back(router_.call(VoteRequest{key, txn}, env_.now() + 1s));
  const Result<Vote> outcome = decide(co_await all(env_, std::move(inquiries)));
  // A committed transaction is not forgotten while any part is prepared, so `forgotten` means aborted.
  if (outcome) {
    const bool committed = outcome->kind == Vote::Kind::committed;
    co_await announce(router_, env_, txn, parts,
                      committed ? std::optional(outcome->window.earliest) : std::nullopt);
  }
  const auto recovery = recoveries_.extract(txn);
  for (const Future<Status>& done : recovery.mapped()) done.set(outcome ? Status(Done{}) : outcome.error());
}

Future<Settler::Survey> Settler::survey(const std::set<Key>& keys) {
  wanted_.insert(keys.begin(), keys.end());
  Future<Survey> done = surveyors_.emplace_back(env_);
  if (!std::exchange(surveying_, true)) scope_->spawn(run_surveys());
  return done;
}

Task<> Settler::run_surveys() {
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
