#pragma once

#include "shard/leader/leader.h"
#include "shard/read/follower.h"
#include "shard/readers/log_keeper.h"

namespace varde {

class Shards;

// One replica of one shard: its state, a Leader while it leads, and a Follower once it is searched as one.
class Shard : public Machine, Follower::Source {
 public:
  Shard(Shards& shards, Group& group, ShardState state);
  ~Shard() override;

  void apply(BytesView command) override;
  std::optional<Task<Status>> try_apply(BytesView command) override;
  std::optional<Task<Status>> prepare_to_lead() override;
  void lead() override;
  void follow() override;
  [[nodiscard]] bool reads_beneath_ceilings() const override { return true; }
  void caught_up() override;
  Task<> prepare_handover() override;
  Future<Result<Checkpoint>> checkpoint() override { return checkpoint_for(CheckpointPurpose::routine, {}); }
  Future<Result<Checkpoint>> checkpoint_for(CheckpointPurpose purpose, IsAwaited is_awaited) override {
    return start(context_.env, scope_, state_.checkpoint(purpose, std::move(is_awaited)));
  }
  [[nodiscard]] uint64_t unflushed_bytes() const override { return state_.store().stats().unflushed_bytes; }
  [[nodiscard]] std::optional<Claim> claim() const override {
    return Claim{ledger().keys.begin, ledger().epoch};
  }
  [[nodiscard]] uint64_t end_of_claim() const override { return ledger().keys.end; }
  [[nodiscard]] bool is_frozen() const override { return ledger().frozen; }
  [[nodiscard]] bool has_absorbed(GroupId group) const override { return ledger().absorbed.contains(group); }
  [[nodiscard]] bool has_settled(uint64_t override_name) const override;
  // An override may have cost it commits, and its rows have yet to be compared with the other shards'.
  [[nodiscard]] bool awaits_mending() const;
  [[nodiscard]] bool has_unreported_override() const;

  void tick(Timestamp long_ago);
  void tick_leader(Timestamp long_ago);  // Only the part of that which requests may be waiting for.
  [[nodiscard]] bool may_rest() const;   // Nothing that tick() would do is urgent.
  [[nodiscard]] bool folding() const { return state_.folding() && !damaged_; }
  bool fold_some();  // False if there was nothing to fold, no memory for that, or it waits for the disk.
  PatientRead& fold_reads() { return fold_reads_; }
  [[nodiscard]] const ShardState& state() const { return state_; }
  [[nodiscard]] const Ledger& ledger() const { return state_.ledger(); }
  [[nodiscard]] const Membership& members() const { return group_.members(); }
  [[nodiscard]] ShardInfo info() const { return describe_shard(group_, ledger()); }
  [[nodiscard]] const std::shared_ptr<Leader>& leader() const { return leader_; }
  const std::shared_ptr<Follower>& follower();
  [[nodiscard]] bool may_grant() const { return leader_ && !leader_->superseded() && !awaits_mending(); }
  [[nodiscard]] GroupId id() const override { return id_; }
  [[nodiscard]] const Group& group() const { return group_; }

 private:
  friend class Shards;
  [[nodiscard]] Command decode(BytesView entry) const {
    return decode_command(entry, context_.catalog.release().format);
  }
  void apply(const Command& command);
  Task<> go_if_replaced();
  void keep_log_for_readers();

  [[nodiscard]] bool has_applied(uint64_t index) const override { return group_.has_applied(index); }
  void report_damage(const std::string& what) override { group_.report_damage(what); }
  Task<std::optional<Grant>> ask_for_grant(Instant deadline) override;
  void need_grants(Key key) override { context_.standing_grants.need(id_, key); }

  Shards& shards_;
  ShardContext context_;
  Group& group_;
  GroupId id_ = group_.id();
  ShardState state_;
  // For the next command, for the start of a term, and for folding in the background.
  PatientRead command_reads_{context_.env}, term_reads_{context_.env}, fold_reads_{context_.env};
  std::shared_ptr<Leader> leader_;
  std::shared_ptr<Follower> follower_;
  LogKeeper log_keeper_;
  Seat seat_;                    // While it leads.
  Timestamp cleaned_horizon_{};  // At the last tick.
  bool damaged_ = false, unreported_ = false;
  int ticks_awake_ = 0;     // Zero while it rests.
  size_t upkeep_owed_ = 0;  // Grows with ticks and entries, until it has had a whole tick.
  Scope scope_, going_;
};

}  // namespace varde
