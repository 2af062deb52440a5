#include "shard/protocol/outcome.h"

#include <spdlog/spdlog.h>

#include "base/env/fan_out.h"

namespace varde {
namespace {

// Of several refusals, the coordinator acts on the one that tells it most.
int weight_of(const Vote& refusal) {
  if (refusal.kind == Vote::Kind::aborted) return 0;
  if (refusal.kind == Vote::Kind::outdated) return 5;
  return refusal.kind == Vote::Kind::clashed ? 4 : refusal.held ? 3 : refusal.contended ? 2 : 1;
}

bool all_allow(std::span<const Result<Vote>> votes, Timestamp commit) {
  return std::ranges::all_of(votes, [&](const Result<Vote>& vote) {
    if (!vote || vote->kind == Vote::Kind::forgotten) return true;
    if (vote->kind == Vote::Kind::committed) return vote->window.earliest == commit;
    return vote->kind == Vote::Kind::accepted && vote->window.contains(commit);
  });
}

}  // namespace

void report_torn_commit() {
  spdlog::error("the shards of a commit disagree on its outcome: see \"After an override\" in operations.md");
}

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
      if (!all_allow(votes, vote->window.earliest)) report_torn_commit();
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

Task<> announce(Router& router, Env& env, TxnId txn, std::vector<Key> parts, std::optional<Timestamp> commit,
                Duration spacing) {
  const auto tell = [&](size_t index) {
    return router.call(FinishRequest{parts[index], txn, commit}, env.now() + 2s);
  };
  co_await fan_out(env, parts.size(), tell, spacing);
}

}  // namespace varde
