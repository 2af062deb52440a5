// All the shard replicas of one host, and the door through which requests reach them.
#pragma once

#include <deque>

#include "replication/vitals.h"
#include "shard/guest/guests.h"
#include "shard/index/indexer.h"
#include "shard/overview/overview.h"
#include "shard/read/standing_grants.h"
#include "shard/readers/feeder.h"
#include "shard/readers/readers.h"
#include "shard/shard.h"
#include "shard/state/history.h"

namespace varde {

class Shards {
 public:
  Shards(Rpc& rpc, Router& router, Catalog& catalog, Vitals& vitals, Quorums& quorums,
         replica::Bulletin& bulletin, StoreContext stores, std::shared_ptr<ViewBoard> views = nullptr);

  // Destroy the machines before this object.
  Result<std::unique_ptr<Machine>> open(Group& group, const Checkpoint& checkpoint);
  static Checkpoint first_checkpoint(KeyRange keys) { return ShardState::first_checkpoint(keys); }

  // These two are as in catalog::LedShards.
  std::vector<GroupId> take_unreported(bool all);
  [[nodiscard]] std::optional<ShardReport> report(GroupId group) const;
  [[nodiscard]] FollowerStats follower_stats() const;
  Readers& readers() { return readers_; }
  Task<Status> split_at(Key key, Instant deadline) {
    return context_.router.call(SplitRequest{key}, deadline);
  }
  void stop() {
    timer_.cancel();
    rest_of_round_.cancel();
    folder_.reset();
    overview_.stop();
    indexer_.stop();
    resolver_.stop();
    feeder_.stop();
    readers_.stop();
  }

 private:
  friend class Shard;
  static constexpr int kTicksAfterAChange = 8, kTicksAfterARequest = 2;

  void add(Shard& shard);
  void remove(Shard& shard);
  [[nodiscard]] Shard* replica_of(GroupId group) const;
  [[nodiscard]] std::vector<GroupId> served() const;
  std::vector<ShardInfo> known_of(Key key);
  Task<Result<HoldingsRequest::Reply>> holdings(KeyRange keys);
  void changed(Shard& shard);
  void stop_serving(Shard& shard);
  void report_later(Shard& shard);
  void fold_soon();
  Task<> fold();

  template <class Request>
  Task<Result<typename Request::Reply>> dispatch(const Request& request);
  Task<Result<SearchReply>> search(const SearchRequest& request);
  template <class Role, class Request>
  Task<Result<typename Request::Reply>> serve(std::shared_ptr<Role> role, const Request& request);
  void wake(Shard& shard, int ticks);  // For at least so many.
  void wake_for(Shard& shard, Key asked);
  void tick();
  void tick_shards();
  void measure_load();

  TxnResolver resolver_;
  Compiler compiler_;
  HostFence fence_;
  ShardContext context_;
  Overview overview_;
  Indexer indexer_{context_, [this](GroupId group) { return replica_of(group); },
                   [this] { return served(); }};
  StandingGrants standing_grants_{context_.rpc, context_.router,
                                  [this](GroupId group) { return replica_of(group); },
                                  [this](const CoverRequest& request) {
                                    ReaderCopy* copy = readers_.find(request.group);
                                    return copy != nullptr ? copy->cover(request) : kNever;
                                  }};
  Guests guests_;
  StoreContext stores_;
  FollowerStats follower_stats_;
  std::vector<Shard*> replicas_;
  // Theirs, or empty if one has changed. Each slow call of a wide commit looks through them all.
  std::vector<KeyRange> extents_;
  std::multimap<GroupId, Shard*> by_group_;  // A group has two for a moment when its state is replaced.
  std::map<Key, Shard*> serving_;            // By first key.
  std::vector<GroupId> unreported_;
  std::deque<Timestamp> ticks_;  // Cluster time at the recent ticks.
  PinList pins_;
  Feeder feeder_{context_, [this](GroupId group) { return replica_of(group); }};
  Readers readers_{context_, stores_, pins_};
  Vitals& vitals_;
  LoadShares shares_;
  Timer timer_, rest_of_round_;
  // Only those that have lately been changed or asked are ticked. The others are woken in turn.
  std::vector<Shard*> awake_;
  size_t next_to_tick_ = 0, next_to_wake_ = 0;
  Timestamp long_ago_{};  // As in Leader::tick.
  std::optional<Scope> folder_{std::in_place};
};

}  // namespace varde
