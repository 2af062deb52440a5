// Sends the standing readers of the shards that this host leads what has been applied. It waits for none of
// them. One that is in use gets its log and a grant every kGrantGap. Any other gets only its log, every few
// seconds, and nothing while that does not grow.
#pragma once

#include "shard/leader/leader.h"
#include "shard/readers/messages.h"

namespace varde {

class Shard;

class Feeder {
 public:
  using Finder = std::function<Shard*(GroupId)>;  // This host's replica, or null.
  Feeder(ShardContext context, Finder find);

  void tick();  // About twice a second.
  void stop() { timer_.cancel(); }

 private:
  struct Subscription {
    raft::EntryId sent;
    Instant in_use_until;
    uint64_t credit = kReaderCredit;
  };
  struct Reader {
    uint64_t lineage = 0;
    std::map<GroupId, Subscription> shards;
    Instant heard_at, fed_at;
  };

  void receive(HostId from, const ReaderSubscriptions& wanted);
  Task<Result<ReaderRequest::Reply>> serve(const ReaderRequest& request);
  Reader& hear(HostId host, uint64_t lineage);
  // Null unless this host leads it, and can go on from what that reader has.
  [[nodiscard]] Shard* source_for(GroupId group, const Reader& reader,
                                  const Subscription& subscription) const;
  ReaderFeed next_feed(const Shard& shard, Subscription& subscription);
  [[nodiscard]] bool has_much_for(const Reader& reader) const;
  void feed(HostId host, Reader& reader, bool also_idle);
  void schedule_round();
  void make_round();

  ShardContext context_;
  Env& env_;
  Finder find_;
  std::map<HostId, Reader> readers_;
  std::map<HostId, Instant> in_use_until_;  // Of any of its subscriptions.
  Instant next_round_;
  bool round_scheduled_ = false;
  Timer timer_{env_};
};

}  // namespace varde
