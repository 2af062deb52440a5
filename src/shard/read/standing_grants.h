// Grants that leaders renew unasked. All that one host owes another travel in one message, so their cost in
// packets does not grow with the shards or the searches. None of this decides what is correct.
//
// A follower that is given searches of its own needs them every kGrantGap. One that only answers where
// searches cross from the shards that it leads makes do with those that fit beside the pings.
#pragma once

#include "catalog/routing/router.h"
#include "shard/protocol/standing_grants.h"

namespace varde {

class Shard;

class StandingGrants {
 public:
  using Finder = std::function<Shard*(GroupId)>;                      // This host's replica, or null.
  using ReaderCover = std::function<Timestamp(const CoverRequest&)>;  // For a shard without a replica here.
  StandingGrants(Rpc& rpc, Router& router, Finder find, ReaderCover reader_cover);

  void need(GroupId group, Key key);           // This host is answering its searches as a follower.
  void offer(HostId follower, GroupId group);  // One grant, in the next round.
  void beside_a_ping(HostId to);

 private:
  using Times = std::map<GroupId, Instant>;
  struct Subscriptions {
    Times owed_until, asked_at;
    std::vector<GroupId> to_ask;

    bool ask(GroupId group, Instant now);  // False if it has lately.
    void expire(Instant now, Duration ask_again_after);
    [[nodiscard]] bool empty() const { return owed_until.empty() && asked_at.empty(); }
  };
  struct Peer {
    Subscriptions slow, brisk;
    std::set<GroupId> offered;
  };

  Task<Result<Timestamp>> serve(const CoverRequest& request);
  bool count_crossing();  // Whether there are enough of them.
  void receive(HostId from, GrantExchange exchange);
  void schedule_round();
  void make_round();
  void add_grant(GroupId group, HostId to, GrantExchange& exchange);

  Rpc& rpc_;
  Env& env_;
  Router& router_;
  Finder find_;
  ReaderCover reader_cover_;
  std::map<HostId, Peer> peers_;
  double crossings_ = 0;  // In about the last lifetime of a request.
  Instant counted_at_, next_round_;
  bool round_scheduled_ = false;
  Timer timer_{env_};
};

}  // namespace varde
