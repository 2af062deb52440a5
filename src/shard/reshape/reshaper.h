// When a shard splits or merges, and how it does that or changes leader. Each first lowers the ceiling to the
// present, which stands in for the leader's locks wherever the keys go next. shard/leader/tenure.h has the
// phases.
//
// A merge moves no replicas: the right-hand shard, which is small, freezes, and its state travels
// to whichever shard then owns the key before it, as one entry of that shard's log. If that shard cannot take
// it at once, it says so in its log, and the frozen one thaws.
#pragma once

#include "catalog/routing/router.h"
#include "shard/leader/tenure.h"
#include "shard/reshape/demand.h"
#include "shard/reshape/supersession.h"
#include "shard/vote/concurrency.h"

namespace varde {

class Reshaper {
 public:
  struct Context {
    Rpc& rpc;
    Router& router;
    Catalog& catalog;
    Group& group;
    const ShardState& state;
    Tenure& tenure;
    const Concurrency& concurrency;
    Demand& demand;
  };
  explicit Reshaper(Context context);

  void consider();  // Begins a split or a merge if one is due.
  // The map has successors for it, and it must serve nothing: see supersession.h.
  [[nodiscard]] bool superseded() const { return superseded_; }
  void applied(const Command& command);
  Task<> prepare_handover();

  Task<Status> serve(const SplitRequest& request);
  Task<Result<ShardInfo>> serve(const OwnerRequest& request);
  Task<Result<bool>> serve(const MergeOffer& offer);
  Task<Result<ShardInfo>> serve(const AbsorbRequest& request);

 private:
  [[nodiscard]] const Ledger& ledger() const { return state_.ledger(); }
  Task<Status> reshape(std::vector<Command> commands, Duration patience);
  Task<Status> change(const std::vector<Command>& commands);
  Task<Status> request_reshape(Command command);
  Task<> split(std::vector<Key> cuts, bool hot);
  command::Split split_command(Key at);
  void look_for_successors();
  Task<> answer_successors();
  Task<> watch_neighbour();
  Task<> take_on(ShardInfo shard, command::Reclaim lost);
  Task<> outrank_lost_epochs();
  [[nodiscard]] bool is_still(const ShardInfo& shard) const;
  Future<Status> raise_epoch(const command::Reclaim& same_keys);
  bool awaits_acceptance(const command::Reclaim& reclaim);
  [[nodiscard]] bool awaits_mending() const;
  Task<> consider_once_fetched();
  Task<> offer_merge();
  Task<> hand_to_neighbour();
  Task<> resume_unless_relieved();

  Rpc& rpc_;
  Env& env_;
  Router& router_;
  Catalog& catalog_;
  Group& group_;
  const ShardState& state_;
  Tenure& tenure_;
  const Concurrency& concurrency_;
  Demand& demand_;

  bool superseded_ = false, answering_ = false, watching_ = false;
  bool may_have_lost_epochs_ = false;  // It was overruled, and has yet to outrank what it lost.
  std::shared_ptr<LostArea> lost_area_;
  PatientRead sample_reads_{env_};  // For choosing where to split.
  bool awaits_sample_ = false;
  Duration merge_backoff_;
  Instant next_split_, next_merge_;
  Instant handover_ends_;
};

}  // namespace varde
