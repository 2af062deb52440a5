// This host's standing readers: copies without a vote of the shards for which the map names it. They are no
// members of their groups, so no majority, ceiling, log or repair knows of them, and none outlasts a restart.
// shard/README.md has the argument.
#pragma once

#include "shard/readers/copy.h"

namespace varde {

class Readers final : ReaderCopy::Owner {
 public:
  struct Supplies {
    std::function<Task<Result<Loan>>(GroupId, HostId leader)> borrow;  // As in Replicas.
    std::function<bool()> has_disk_trouble;
    uint64_t memory_bytes = 0;  // For changes that are not yet in files.
  };

  Readers(ShardContext context, StoreContext stores, PinList& pins);

  void start(Supplies supplies) { supplies_ = std::move(supplies); }
  void stop();
  void tick();  // About twice a second.

  [[nodiscard]] ReaderCopy* find(GroupId group) const;  // Null unless it can go on.
  void add_stats_to(FollowerStats& stats) const;

 private:
  struct Kept {
    std::unique_ptr<ReaderCopy> copy;
    Instant made_at;
    HostId leader = kNoHost;  // Which has been told of it,
    uint64_t term = 0;        // and when.
  };
  struct Wanted {
    Key key = 0;
    Instant not_before;
    Duration pause{};
  };

  void adopt(GroupId child, uint64_t lineage, ShardState state) override;
  void subscribe_soon(const ReaderCopy& copy) override;
  void keep(GroupId group, uint64_t lineage, raft::EntryId at, ShardState state);
  void receive(ReaderFeed feed);

  [[nodiscard]] const ShardInfo& listed_at(Key key) const { return context_.router.map().at(key).shard; }
  [[nodiscard]] bool is_ours(const ShardInfo& shard) const;
  [[nodiscard]] bool should_go(const Kept& kept) const;
  void survey_the_map();
  void look_after_copies();
  void keep_within_memory();
  void put_off(GroupId group);
  void send_subscriptions();
  [[nodiscard]] std::optional<GroupId> next_to_copy() const;
  Task<> copy_the_missing();
  Task<Status> copy(GroupId group, HostId leader);

  ShardContext context_;
  Env& env_;
  StoreContext stores_;
  PinList& pins_;
  std::optional<Supplies> supplies_;  // Between start() and stop().
  FollowerStats stats_;
  uint64_t copies_taken_ = 0;

  std::map<GroupId, Wanted> wanted_;  // As of the last survey.
  uint64_t surveyed_changes_ = 0, ticks_ = 0;
  Instant next_survey_;
  std::map<GroupId, Kept> copies_;
  std::map<HostId, Instant> subscribe_at_;  // For each leader.
  bool sending_scheduled_ = false, is_short_of_memory_ = false;
  Timer sending_{env_};
  std::optional<Scope> copying_{std::in_place};
};

}  // namespace varde
