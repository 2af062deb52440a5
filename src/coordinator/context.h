#pragma once

#include "base/env/promises.h"
#include "coordinator/commit/area_turns.h"
#include "coordinator/database.h"
#include "coordinator/rules/rule_book.h"
#include "coordinator/search/host_clocks.h"
#include "coordinator/search/recent.h"
#include "coordinator/search/replica_reads.h"
#include "coordinator/search/shared_round.h"
#include "coordinator/search/whole_features.h"
#include "shard/protocol/changes.h"
#include "shard/protocol/compiler.h"

namespace varde {

struct Context {
  Env& env;
  ClusterClock& clock;
  Router& router;
  Catalog& catalog;
  std::shared_ptr<ReplyMemory> reply_memory;
  mutable ReplicaReads replica_reads;
  mutable HostClocks host_clocks;
  size_t largest_commit = kLargestCommit;
  mutable Compiler compiler{env};
  mutable WholeFeatures whole_features;
  mutable size_t pages_to_start_wide = 0;  // See PageRoom.
  mutable RuleBook rule_book;
  mutable Recent<std::vector<Finding>> listings;  // Their clashes.
  mutable Recent<std::map<FeatureName, Outlook>> outlooks;
  mutable Recent<ChangeRun> feeds;
  mutable SharedRound fresh_everywhere{env}, settled_everywhere{env};
  mutable AreaTurns area_turns{env};
  std::optional<Instant> stops_work_at;  // Once its host is stopping.

  [[nodiscard]] Instant deadline() const { return env.now() + kRequestTime; }
};

inline void advance(Session& session, Timestamp seen) {
  session.token = std::max(session.token.value_or(seen), seen);
}

// For a step whose effect, if any, the client need not know about.
inline Error harmless(Error error) {
  if (error.code == Errc::outcome_unknown || error.code == Errc::moved) error.code = Errc::unavailable;
  return error;
}

inline Task<Status> await_format(const Context& context, Format format, Instant deadline) {
  if (context.catalog.format() >= format) co_return Done{};
  if (const Status refreshed = co_await context.catalog.refresh(deadline); !refreshed)
    co_return harmless(refreshed.error());
  if (context.catalog.format() >= format) co_return Done{};
  co_return Error{Errc::unavailable, "this needs every node to be upgraded; see `varde status`"};
}

template <class T>
Result<T> harmless(Result<T> result) {
  if (result) return result;
  return harmless(result.error());
}

}  // namespace varde
