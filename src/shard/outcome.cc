#include "shard/outcome.h"

namespace varde {
namespace {

// Of several refusals, the coordinator acts on the one that tells it most.
int weight_of(const Vote& refusal) {
  if (refusal.kind == Vote::Kind::aborted) return 0;
  return refusal.kind == Vote::Kind::clashed ? 4 : refusal.held ? 3 : refusal.contended ? 2 : 1;
}

}  // namespace

Result<Vote> decide(std::span<const Result<Vote>> votes) {
  using enum Vote::Kind;
  Window window;
  const Vote* refusal = nullptr;
  const Error* silence = nullptr;
  bool forgot = false;
  for (const Result<Vote>& vote : votes) {
    if (!vote) {
      if (!silence || !vote.is(Errc::outcome_unknown)) silence = &vote.error();
    } else if (vote->kind == committed) {
      return *vote;
    } else if (vote->kind == accepted) {
      window = {std::max(window.earliest, vote->window.earliest),
                std::min(window.latest, vote->window.latest)};
    } else if (vote->kind == forgotten) {
      forgot = true;
    } else if (!refusal || weight_of(*vote) > weight_of(*refusal)) {
      refusal = &*vote;
    }
  }
  if (refusal) return *refusal;
  if (window.earliest > window.latest) return Vote{clashed};
  if (forgot) return Vote{forgotten};
  if (silence) return *silence;
  return Vote{committed, {window.earliest}};
}

Task<> announce(Router& router, Env& env, TxnId txn, std::vector<Key> parts,
                std::optional<Timestamp> commit) {
  std::vector<Task<Status>> calls;
  calls.reserve(parts.size());
  for (const Key key : parts) calls.push_back(router.call(FinishRequest{key, txn, commit}, env.now() + 2s));
  co_await all(env, std::move(calls));
}

}  // namespace varde
