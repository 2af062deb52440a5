// A standing reader's copy of one shard: a checkpoint of its leader's, and the committed commands since. It
// is in no log and nobody counts on it, so whatever goes wrong, it is dropped and copied again.
#pragma once

#include <deque>

#include "shard/leader/leader.h"
#include "shard/read/follower.h"
#include "shard/readers/messages.h"
#include "shard/state/history.h"

namespace varde {

class ReaderCopy final : Follower::Source {
 public:
  struct Owner {
    virtual ~Owner() = default;
    virtual void adopt(GroupId child, uint64_t lineage, ShardState state) = 0;  // The upper part of a split.
    virtual void subscribe_soon(const ReaderCopy& copy) = 0;
  };

  ReaderCopy(ShardContext context, Owner& owner, FollowerStats& stats, GroupId id, uint64_t lineage,
             raft::EntryId at, ShardState state);
  ~ReaderCopy() override { follower_->close(); }

  void receive(ReaderFeed feed);
  [[nodiscard]] Timestamp cover(const CoverRequest& request);
  void maintain(PinList& pins);
  void save(IsAwaited is_awaited);  // Frees the memory of its changes, unless it is doing so.

  [[nodiscard]] GroupId id() const override { return id_; }
  [[nodiscard]] uint64_t lineage() const { return lineage_; }
  [[nodiscard]] const ShardState& state() const { return state_; }
  [[nodiscard]] KeyRange keys() const { return state_.ledger().keys; }
  [[nodiscard]] const std::shared_ptr<Follower>& follower() const { return follower_; }
  [[nodiscard]] bool is_spent() const { return spent_; }  // It cannot go on.
  [[nodiscard]] bool is_saving() const { return saving_.size() > 0; }
  [[nodiscard]] uint64_t memory_bytes() const {
    return waiting_bytes_ + state_.store().stats().unflushed_bytes;
  }
  ReaderSubscriptions::One subscribe();

 private:
  [[nodiscard]] bool has_applied(uint64_t index) const override;
  void report_damage(const std::string& what) override;
  Task<std::optional<Grant>> ask_for_grant(Instant deadline) override;
  void need_grants(Key key) override;

  std::optional<Grant> take(ReaderFeed feed);  // Returns its grant, if that can be used here.
  Task<> work();
  void apply(const Command& command);
  Task<> write_files(IsAwaited is_awaited);

  ShardContext context_;
  Env& env_;
  Owner& owner_;
  GroupId id_;
  uint64_t lineage_;
  ShardState state_;
  std::shared_ptr<Follower> follower_;

  raft::EntryId received_;
  std::deque<Excerpt::Command> waiting_;  // To be applied. The state has all else up to received_.
  uint64_t waiting_bytes_ = 0, bytes_since_subscribing_ = 0;
  bool spent_ = false;
  Instant needed_until_, asked_for_grants_at_;
  Popularity::Tally crossings_;
  Scope working_, saving_;
};

}  // namespace varde
