// Lets a host answer the whole of a search that crosses from a shard that it leads into one that it follows.
//
// Asking for a grant would cost as much as asking the other leader to search. So the leaders of such shards
// send grants beside the pings that they send anyway, for as long as searches keep crossing.
#pragma once

#include "catalog/routing/router.h"
#include "shard/protocol/standing_grants.h"

namespace varde {

class Shard;

class StandingGrants {
 public:
  using Finder = std::function<Shard*(GroupId)>;  // This host's replica, or null.
  StandingGrants(Rpc& rpc, Router& router, Finder find);

  void send_to(HostId to);  // At each of the regular pings.

 private:
  struct Peer {
    std::map<GroupId, Instant> owed_until, asked_at;
    std::vector<GroupId> to_ask;
  };

  Task<Result<Timestamp>> serve(const CoverRequest& request);
  bool count_crossing();  // Whether there are enough of them.
  void receive(HostId from, GrantExchange exchange);

  Rpc& rpc_;
  Env& env_;
  Router& router_;
  Finder find_;
  std::map<HostId, Peer> peers_;
  double crossings_ = 0;  // In about the last lifetime of a request.
  Instant counted_at_;
};

}  // namespace varde
