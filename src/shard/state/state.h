// What every replica of a shard holds: the result of its log, the same everywhere.
//
// A workspace that lands is part of the map from that moment, but its rows are folded into the live
// layers later and at each replica's own pace. Searches read through them; whoever else looks at live rows
// folds the ones concerned first. The staged rows of a huge commit to a workspace are folded into its layers
// likewise, but nobody reads through those.
#pragma once

#include "shard/state/ledger.h"
#include "store/cache/patient_read.h"

namespace varde {

class ShardState {
 public:
  ShardState(Ledger ledger, std::unique_ptr<Store> store);
  static Checkpoint first_checkpoint(KeyRange keys);
  static Result<ShardState> restore(StoreContext context, const Checkpoint& checkpoint);
  // Of the state when the task starts.
  Task<Result<Checkpoint>> checkpoint(CheckpointPurpose purpose, IsAwaited is_awaited = {});

  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] Store& store() const { return *store_; }

  // These read all that applying the command will, and that a new leader will. See Store::has_at_hand().
  void rehearse(const Command& command) const;
  void rehearse_prepared() const;
  void apply(const command::Accept& accept);
  void apply(const command::Refuse& refuse);
  void apply(const command::Finish& finish);
  void apply(const command::Forget& forget);
  void apply(const command::RaiseCeiling& raise) { ledger_.ceiling = std::max(ledger_.ceiling, raise.to); }
  void apply(const command::LowerCeiling& lower) { ledger_.ceiling = lower.to; }
  void apply(const command::SetHold& hold);
  void apply(const command::DropWorkspaces& drop);
  void apply(const command::Freeze& freeze);
  void apply(const command::Decline& decline);
  void apply(const command::Thaw& thaw);
  void apply(const command::Absorb& absorb);
  void apply(const command::Restore& restore);
  void apply(const command::Fence& fence);
  void apply(const command::DropCollections& drop);
  void apply(const command::Reclaim& reclaim);
  ShardState split(const command::Split& split);  // Returns the upper part.

  [[nodiscard]] std::vector<Layer> deleted_layers() const;
  [[nodiscard]] bool has_landed(WorkspaceId space) const;
  [[nodiscard]] bool folding() const { return !folding_.empty() || !ledger_.deliveries.empty(); }
  // In the order of their landing.
  [[nodiscard]] const std::vector<std::pair<Timestamp, WorkspaceId>>& unfolded() const {
    check_whole();
    return folding_;
  }
  // The version of the live map that shows at a time, whether or not that has been folded.
  [[nodiscard]] std::optional<Feature> find_live(CollectionId collection, FeatureId id, Timestamp at) const;
  // These two block for what has not been rehearsed.
  void fold(const RowKey& row);
  void fold_all();
  // These do under a millisecond of work, and return whether that was all. If not, await next_slice().
  [[nodiscard]] bool try_to_fold(const RowKey& row, PatientRead& reads);
  bool fold_some(CollectionId collection, const GridBox& area, PatientRead& reads);
  bool fold_some(PatientRead& reads) { return fold_next(&reads); }
  // Of what a review of the workspace looks for changes in.
  bool fold_some_around(WorkspaceId space, PatientRead& reads);
  bool deliver_some(WorkspaceId into, PatientRead& reads);
  // Folds what applying it would fold in one go, and fetches what that will read. It releases `reads` once
  // the command can be applied, which must then be done in the same turn.
  bool prepare_for(const Command& command, PatientRead& reads);

 private:
  void commit(const Part& part, Timestamp at, const command::AllReplaced& replaced = {},
              Timestamp retries_horizon = kForever);
  void rehearse_commit(const Part& part, Timestamp at, const command::AllReplaced& replaced = {},
                       Timestamp retries_horizon = kForever) const;
  void rehearse_fold(const RowKey& row) const;
  [[nodiscard]] bool is_delivering_to(WorkspaceId space) const;
  [[nodiscard]] bool may_have(const RowWrite& write, Timestamp retries_horizon) const;
  void check_whole() const {
    if (torn_) throw Damaged(*torn_);
  }
  void find_unfolded();
  void fold_landed(const RowKey& row);
  void deliver(const RowKey& row);
  bool fold_some_for(const Command& command, PatientRead& reads);
  // Without `reads`, these three block.
  bool fold_next(PatientRead* reads);
  void list_rows_to_fold(PatientRead* reads);
  void fold_slice(std::vector<RowKey>& rows, PatientRead* reads);  // From the back.

  Ledger ledger_;
  std::unique_ptr<Store> store_;
  std::vector<std::pair<Timestamp, WorkspaceId>> folding_;  // Those of ledger_.landed with rows left to fold.
  std::vector<RowKey> to_fold_;                             // Some rows that the first in line writes.
  // A fold met this, so its row may be in neither place. Whoever would fold or read through meets it too.
  std::optional<Damaged> torn_;
};

// Waits for what `reads` is fetching, or else for its turn at the loop. It need not outlive the task.
Task<Status> next_slice(Env& env, PatientRead& reads, Duty kind = Duty::awaited);

// After an override, a shard may have a copy that the row's home does not know of, and so no note removes.
inline bool may_be_stray(const RowKey& row, KeyRange keys) { return !keys.contains(row.id.home); }

}  // namespace varde
