// Searches at a replica that does not lead, or at a standing reader, beneath the leader's grants.
// shard/README.md has the argument.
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
  uint64_t readers = 0, reader_searches = 0, reader_copies = 0;  // Standing ones. The first is as of now.
};

// A search keeps it alive, but not the shard: after close() nothing else may be touched.
class Follower {
 public:
  // Whatever keeps the state up to date.
  struct Source {
    virtual ~Source() = default;
    [[nodiscard]] virtual GroupId id() const = 0;
    [[nodiscard]] virtual bool has_applied(uint64_t index) const = 0;  // As in Group.
    virtual void report_damage(const std::string& what) = 0;
    // As GrantRequest. The log that it calls for is on its way.
    virtual Task<std::optional<Grant>> ask_for_grant(Instant deadline) = 0;
    virtual void need_grants(Key key) = 0;  // Standing ones.
  };

  Follower(Rpc& rpc, Router& router, const Catalog& catalog, Compiler& compiler, Source& source,
           const ShardState& state, FollowerStats& stats);
  void close();

  // Errc::moved if only the leader can answer.
  Task<Result<SearchReply>> serve(const SearchRequest& request);
  [[nodiscard]] Timestamp covered(Key key, const GridBox& area) const;  // As CoverRequest.
  [[nodiscard]] const std::optional<Grant>& held() const { return held_; }
  void count_guest();  // A search that a guest has answered beneath that.
  void receive(Grant grant);
  void note_load_of_leader(StatedLoad load);  // That came with a standing grant.
  void caught_up();                           // With more of the log.
  void report_damage(const Damaged& damage);

 private:
  // The outcome of the latest request for a grant.
  struct Asked {
    uint64_t serial = 0;
    Timestamp until = kForever;  // Of the grant, if one came and can be used.
  };

  [[nodiscard]] Status has(Key key) const;
  Task<Result<Timestamp>> await_time(const SearchRequest& request, const GridBox& area);
  [[nodiscard]] Timestamp oldest_answer() const;
  [[nodiscard]] bool leader_is_silent() const;
  void expect_more_searches(Key key);
  void ask_unless_asking();
  Task<> ask();

  Env& env_;
  ClusterClock& clock_;
  Router& router_;
  const Catalog& catalog_;
  Compiler& compiler_;
  Source& source_;
  const ShardState& state_;
  FollowerStats& stats_;

  Searcher searcher_{env_, state_};
  std::optional<Grant> held_;    // This replica has applied all that it calls for.
  std::optional<Grant> coming_;  // It has not.
  uint64_t asks_ = 0;            // That have begun. One at a time.
  Asked asked_;
  Popularity::Tally tally_;
  Instant searched_since_, searched_at_;  // Without a long rest.
  std::optional<Instant> unanswered_since_;
  Instant leader_swamped_until_;
  Signal changed_{env_};
  std::optional<Scope> scope_{std::in_place};  // Empty once closed.
};

}  // namespace varde
