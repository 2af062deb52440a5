// Sends a read to its leader by way of a follower, which adds its witness. The leader then needs no round of
// confirmation and replies directly, so the read takes three messages instead of four.
#pragma once

#include "base/rpc/rpc.h"
#include "catalog/cache/view.h"
#include "replication/group.h"

namespace varde {

class Detours {
 public:
  using Testify = std::function<std::optional<Witness>(GroupId)>;
  Detours(Rpc& rpc, const Testify& testify, const std::set<HostId>& suspects);

  // Sends a call's frame, directly if no follower would help. `hedge` sends it again directly, unless it is
  // cancelled soon. The leader serves whichever comes first.
  void send(const ShardInfo& shard, Bytes frame, Timer& hedge);
  // For the server of the call that is being delivered.
  std::optional<Witness> take_witness();

 private:
  struct ToFollower;
  struct ToLeader;
  struct Overtaken;

  HostId follower_for(const ShardInfo& shard);
  void deliver(HostId from, const ToLeader& message);

  Rpc& rpc_;
  const std::set<HostId>& suspects_;
  std::map<HostId, Instant> shunned_until_;
  const ToLeader* delivering_ = nullptr;
};

}  // namespace varde
