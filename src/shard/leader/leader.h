// What only a shard's leader holds and does, for one term. shard/README.md has the argument for correctness.
#pragma once

#include "shard/leader/host_fence.h"
#include "shard/protocol/archive.h"
#include "shard/protocol/changes.h"
#include "shard/protocol/compiler.h"
#include "shard/protocol/copies.h"
#include "shard/protocol/edits.h"
#include "shard/protocol/past.h"
#include "shard/read/searcher.h"
#include "shard/read/sums.h"
#include "shard/reshape/reshaper.h"
#include "shard/vote/old_votes.h"
#include "shard/vote/txn_resolver.h"
#include "store/summary/survey.h"

namespace varde {

class StandingGrants;

struct ShardContext {
  Rpc& rpc;
  Env& env;
  ClusterClock& clock;
  Router& router;
  Catalog& catalog;
  TxnResolver& resolver;
  Compiler& compiler;
  HostFence& fence;
  StandingGrants& standing_grants;
};

// Serves requests. The tenure has its phase, concurrency decides who goes ahead, and the reshaper changes its
// extent.
class Leader {
 public:
  Leader(ShardContext context, Group& group, ShardState& state);
  void resign() { tenure_.enter(Phase::resigned); }
  void report_damage(const Damaged& damage) { tenure_.report_damage(damage); }

  // leader_reads.cc
  Task<Result<SearchReply>> serve(const SearchRequest& request);
  Task<Result<FetchRequest::Reply>> serve(const FetchRequest& request);
  Task<Result<StampRequest::Reply>> serve(const StampRequest& request);
  Task<Result<ReviewRequest::Reply>> serve(const ReviewRequest& request);
  Task<Result<DependenciesRequest::Reply>> serve(const DependenciesRequest& request);
  Task<Result<EditsRequest::Reply>> serve(const EditsRequest& request);
  Task<Result<SummaryRequest::Reply>> serve(const SummaryRequest& request);
  Task<Result<SurveyRequest::Reply>> serve(const SurveyRequest& request);
  Task<Result<ChangesRequest::Reply>> serve(const ChangesRequest& request);
  Task<Result<AuthorsRequest::Reply>> serve(const AuthorsRequest& request);
  // leader_sums.cc
  Task<Result<SumsRequest::Reply>> serve(const SumsRequest& request);
  // leader_copies.cc
  Task<Result<InventoryRequest::Reply>> serve(const InventoryRequest& request);
  Task<Result<SharedRowsRequest::Reply>> serve(const SharedRowsRequest& request);
  Task<Result<CopiesRequest::Reply>> serve(const CopiesRequest& request);
  // leader_past.cc
  Task<Result<VersionsRequest::Reply>> serve(const VersionsRequest& request);
  Task<Result<CommitRequest::Reply>> serve(const CommitRequest& request);
  // leader_grants.cc
  Task<Result<std::optional<Grant>>> serve(const GrantRequest& request);
  std::optional<Grant> grant();                    // For its own replica.
  std::optional<Grant> grant_to(HostId follower);  // Which is sent the log that the grant calls for.
  bool count_search();  // Its own, or one that a guest has answered. Returns whether the shard is popular.
  // leader_archive.cc
  Task<Result<ArchiveRequest::Reply>> serve(const ArchiveRequest& request);
  Task<Result<RestoreRequest::Reply>> serve(const RestoreRequest& request);
  // leader_votes.cc
  Task<Result<Vote>> serve(const VoteRequest& request);
  Task<Status> serve(const FinishRequest& request);
  Task<Result<HoldRequest::Reply>> serve(const HoldRequest& request);
  Task<Result<ZoneHoldRequest::Reply>> serve(const ZoneHoldRequest& request);
  Task<Result<bool>> serve(const TurnRequest& request);
  Task<Result<bool>> serve(const ClearanceRequest& request);
  // leader_fence.cc
  Task<Result<FenceRequest::Reply>> serve(const FenceRequest& request);
  Task<Result<RevisionRequest::Reply>> serve(const RevisionRequest& request);
  // leader_upkeep.cc
  Task<Result<Timestamp>> serve(const OldestPreparedRequest& request);

  template <class Request>
    requires requires(Reshaper& reshaper, const Request& request) { reshaper.serve(request); }
  auto serve(const Request& request) {
    return reshaper_.serve(request);
  }
  [[nodiscard]] bool superseded() const { return reshaper_.superseded(); }
  Task<> prepare_handover() { return reshaper_.prepare_handover(); }

  void applied(const Command& command);
  // About twice a second. `long_ago` is cluster time from before any request that can still be running.
  void tick(Timestamp long_ago);
  [[nodiscard]] ShardReport report() const;
  Demand& demand() { return demand_; }

  // For its host's overview.
  void take(Seat seat) {
    tenure_.take(seat);
    concurrency_.take(seat);
  }
  [[nodiscard]] bool may_be_read() const {
    return tenure_.serving() && !tenure_.lowering_ceiling() && !superseded();
  }
  [[nodiscard]] const Concurrency& concurrency() const { return concurrency_; }

 private:
  [[nodiscard]] const Ledger& ledger() const { return state_.ledger(); }

  // leader_reads.cc
  Soon<Result<Timestamp>> choose_time(Key key, ReadTime time, const Blocks& blocks,
                                      const std::optional<Witness>& witness = {});
  Task<Result<Timestamp>> confirm_time(Key key, ReadTime time, Blocks blocks, std::optional<Witness> witness);
  Timestamp take_time(ReadTime time);
  // Errc::stale if a commit that has been acknowledged may lie above `at`.
  Task<Status> check_guess(Key key, Timestamp at, Blocks blocks, std::optional<Witness> witness);
  // Folding goes on, and the router asks again. If its time runs out first, it has this to say.
  static constexpr Duration kFoldPatience = kLongestAtALeader - 2 * kVoteWait;
  static constexpr const char* kStillFolding = "it is still working a large commit to this area into the map";
  using Fold = FunctionRef<bool(PatientRead&)>;  // A slice of what a read needs folded. True if that was all.
  Soon<Status> admit(Key key, Timestamp at, const Blocks& blocks, Fold fold);
  struct Entrant;
  std::optional<Task<Status>> hindrance(Entrant& read);
  Task<Status> admit_after(Task<Status> wait, Entrant read);
  Task<Status> next_slice(Key key, Evaluator& evaluator);
  Status check_history(Timestamp at, std::optional<GridBox> area, std::optional<Layer> only = {});
  Status check_history_of(WorkspaceId space, Timestamp at);  // Wherever it has read or written.
  [[nodiscard]] Status check_open(WorkspaceId space) const;

  // leader_sums.cc
  Task<Result<AreaSum>> sum_up(const SumsRequest& request, const Predicate& read,
                               std::optional<Instant> asked);
  Task<Result<AreaSum>> sum_afresh(const SumsRequest& request, const Predicate& read, Timestamp at);
  Status check_sum(const Predicate& read, Timestamp at, uint64_t edition);
  void renew_sums();
  Task<> renew_sums(std::vector<SumsRequest> requests);

  // leader_copies.cc
  Task<Status> admit_to_layer(Key key, Layer layer, Timestamp at);
  Status check_layer(uint64_t epoch, Layer layer, Timestamp at);

  // leader_votes.cc
  [[nodiscard]] std::optional<Vote> recorded_vote(const VoteKey& key);
  bool fold_for(const Part& part, PatientRead& reads);
  // A vote that may be told once its entry has been applied, if it has a new one.
  struct Cast {
    Vote vote;
    std::optional<Future<Status>> applied;
  };
  Task<Result<Cast>> deliberate(const VoteRequest& request, Instant arrived);
  Cast accept(VoteKey key, Vote vote, Pending& pending, std::shared_ptr<const Part> logged);
  Cast refuse(VoteKey key, Vote vote);

  // leader_fence.cc
  void keep_fence_current();
  void drop_deleted_collections();
  [[nodiscard]] bool is_outdated(const Part& part) const;

  // leader_upkeep.cc
  Task<> recover(TxnId txn);
  Task<> forget_votes(Timestamp below);
  void drop_closed_workspaces();

  Rpc& rpc_;
  Env& env_;
  ClusterClock& clock_;
  Catalog& catalog_;
  TxnResolver& resolver_;
  Compiler& compiler_;
  HostFence& fence_;
  Group& group_;
  ShardState& state_;

  Tenure tenure_;
  Concurrency concurrency_;
  Demand demand_;
  Reshaper reshaper_;

  OldVotes old_votes_;
  bool forgetting_ = false;
  Instant next_drop_;
  uint64_t dropped_revision_ = 0;
  Instant next_look_for_deleted_;
  Popularity& popularity_;
  StandingGrants& standing_grants_;
  Popularity::Tally tally_;
  uint32_t searches_since_grant_ = 0;
  Instant next_unasked_grant_;
  Searcher searcher_{env_, state_};
  Surveyor surveyor_{env_};
  bool surveying_ = false;
  Signal surveyed_{env_};
  KeptSums kept_sums_;
  Instant next_renewal_of_sums_;
  bool renewing_sums_ = false;
};

}  // namespace varde
