#include "coordinator/commit/ballot.h"

#include "base/env/fan_out.h"
#include "shard/protocol/outcome.h"

namespace varde {
namespace {

// While one part is awaited, the others are prepared and in everybody's way.
constexpr Duration kVotePatience = 3s;

}  // namespace

Ballot::Ballot(const Context& context, Scope& announcements, const Parts& parts, Terms terms)
    : context_(context),
      announcements_(announcements),
      parts_(parts),
      terms_(terms),
      txn_{context.clock.now(), context.env.random().next()} {}

Task<Result<Vote>> Ballot::ask(size_t index, Instant until) const {
  const std::shared_ptr<const Part>& part = parts_[index];
  return context_.router.call(VoteRequest{part->keys.begin, txn_, part, terms_.expiry, terms_.has_a_queue},
                              until);
}

Task<Result<Vote>> Ballot::ask_all() {
  const Instant patience = std::min(terms_.last_vote, context_.env.now() + kVotePatience);
  // One refusal decides, so the parts that accept need not stay in the way until the slowest has voted.
  std::vector<Key> prepared;
  const auto ask_one = [&](size_t index) -> Task<Result<Vote>> {
    Result<Vote> vote = co_await ask(index, patience);
    if (vote && vote->kind == Vote::Kind::accepted) prepared.push_back(parts_[index]->keys.begin);
    refused_ |= vote && is_refusal(*vote);
    if (refused_ && !prepared.empty())
      announcements_.spawn(
          announce(context_.router, context_.env, txn_, std::exchange(prepared, {}), std::nullopt));
    co_return vote;
  };
  votes_ = co_await fan_out(context_.env, parts_.size(), ask_one);
  for (const Result<Vote>& vote : votes_) {
    if (vote && vote->shard) context_.router.learn(*vote->shard);
  }
  Result<Vote> outcome = decide(votes_);
  announce_outcome(outcome);
  co_return outcome;
}

Task<Result<Vote>> Ballot::inquire(Error silence) {
  Env& env = context_.env;
  if (votes_.empty()) votes_.emplace_back(std::move(silence));
  // Side by side, since the deadline may have cut short many votes, and left few round trips.
  Scope scope;
  Meter meter(env);
  std::vector<std::pair<size_t, Future<Result<Vote>>>> inquiries;
  for (size_t i = 0; i < parts_.size() && env.now() < terms_.deadline; ++i) {
    if (votes_[i]) continue;
    co_await meter.pace();
    charge(5us);
    inquiries.emplace_back(
        i,
        start(env, scope, context_.router.call(VoteRequest{parts_[i]->keys.begin, txn_}, terms_.deadline)));
  }
  for (auto& [i, inquiry] : inquiries) {
    if (Result<Vote> vote = co_await inquiry) votes_[i] = std::move(vote);
    if (votes_[i] && votes_[i]->kind != Vote::Kind::accepted) break;
  }
  Result<Vote> outcome = decide(votes_);
  announce_outcome(outcome);
  co_return outcome;
}

void Ballot::announce_outcome(const Result<Vote>& outcome) {
  const bool decided = outcome ? outcome->kind != Vote::Kind::forgotten : !outcome.is(Errc::outcome_unknown);
  if (parts_.size() == 1 || !decided) return;
  std::vector<Key> untold;
  for (size_t i = 0; i < parts_.size(); ++i) {
    if (!refused_ || !votes_[i]) untold.push_back(parts_[i]->keys.begin);
  }
  const bool committed = outcome && outcome->kind == Vote::Kind::committed;
  announcements_.spawn(announce(context_.router, context_.env, txn_, std::move(untold),
                                committed ? std::optional(outcome->window.earliest) : std::nullopt));
}

}  // namespace varde
