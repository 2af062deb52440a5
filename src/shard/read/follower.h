// Searches at a replica that does not lead, beneath its leader's grants. shard/README.md has the argument.
//
// It asks for a grant only when a search needs one, and for standing ones while searches keep coming. So an
// idle shard costs nothing, and the first search of a rush waits for one round trip.
#pragma once

#include "catalog/catalog.h"
#include "catalog/routing/router.h"
#include "replication/group.h"
#include "shard/protocol/compiler.h"
#include "shard/read/searcher.h"
#include "shard/read/standing_grants.h"

namespace varde {

// Of a host's followers.
struct FollowerStats {
  uint64_t searches = 0, passed_on = 0, grants_asked = 0;
};

// The newest time, up to `wanted`, at which the grant covers a search of the area.
Timestamp covered_by(const Grant& grant, const GridBox& area, Timestamp wanted);

// A search keeps it alive, but not the shard: after close() nothing else may be touched.
class Follower {
 public:
  Follower(Rpc& rpc, Router& router, const Catalog& catalog, Compiler& compiler, StandingGrants& standing,
           Group& group, const ShardState& state, FollowerStats& stats);
  void close();

  // Errc::moved if only the leader can answer.
  Task<Result<SearchReply>> serve(const SearchRequest& request);
  [[nodiscard]] Timestamp covered(Key key, const GridBox& area) const;  // As CoverRequest.
  void receive(Grant grant);
  void caught_up();  // With more of the log.
  void report_damage(const Damaged& damage);

 private:
  // The outcome of the latest request for a grant.
  struct Asked {
    uint64_t serial = 0;
    Timestamp until = kForever;  // Of the grant, if one came and can be used.
  };

  [[nodiscard]] Status has(Key key) const;
  Task<Result<Timestamp>> await_time(const SearchRequest& request, const GridBox& area);
  [[nodiscard]] std::optional<Timestamp> time_for(const SearchRequest& request, const GridBox& area,
                                                  Timestamp floor) const;
  [[nodiscard]] bool leader_is_silent() const;
  void expect_more_searches(Key key);
  void ask_unless_asking();
  Task<> ask();

  Env& env_;
  ClusterClock& clock_;
  Router& router_;
  const Catalog& catalog_;
  Compiler& compiler_;
  StandingGrants& standing_;
  Group& group_;
  const ShardState& state_;
  HostId self_;
  FollowerStats& stats_;

  Searcher searcher_{env_, state_};
  std::optional<Grant> held_;    // This replica has applied all that it calls for.
  std::optional<Grant> coming_;  // It has not.
  uint64_t asks_ = 0;            // That have begun. One at a time.
  Asked asked_;
  Popularity::Tally tally_;
  Instant searched_since_, searched_at_;  // Without a long rest.
  std::optional<Instant> unanswered_since_;
  Signal changed_{env_};
  std::optional<Scope> scope_{std::in_place};  // Empty once closed.
};

}  // namespace varde
