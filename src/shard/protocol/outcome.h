// The outcome of a transaction is a pure function of its parts' durable votes, so the coordinator holds
// no state, and any participant can finish for it.
#pragma once

#include "catalog/routing/router.h"
#include "shard/protocol/messages.h"

namespace varde {

[[nodiscard]] inline bool is_refusal(const Vote& vote) {
  using enum Vote::Kind;
  return vote.kind != accepted && vote.kind != committed && vote.kind != forgotten;
}

// One vote that stands for them all: `committed`, a refusal, or `forgotten`. An error if the votes that
// are missing could still decide it. Errc::unavailable in `votes` means that the part will never accept.
Result<Vote> decide(std::span<const Result<Vote>> votes);

// Parts can disagree only once an override has cost a shard its vote. That is in their logs, so a node that
// stopped for it would stop at every start.
void report_torn_commit();

// Tells the parts the outcome. One that it fails to reach will ask. `spacing` is as for fan_out().
Task<> announce(Router& router, Env& env, TxnId txn, std::vector<Key> parts, std::optional<Timestamp> commit,
                Duration spacing = {});

}  // namespace varde
