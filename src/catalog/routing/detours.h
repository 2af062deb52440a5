// Sends a read to its leader by way of a follower, which adds its witness. The leader then needs no round of
// confirmation and replies directly, so the read takes three messages instead of four.
//
// Slow replies usually mean machines that are short of time, so slowness must save packets and not add any.
// Only the slowest few reads are sent twice, and the slower those are, the longer a follower gathers reads
// for one packet.
#pragma once

#include "base/rpc/rpc.h"
#include "catalog/routing/shard_info.h"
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

  [[nodiscard]] Duration hedge_delay() const;
  HostId follower_for(const ShardInfo& shard);
  void deliver(HostId from, const ToLeader& message);

  Rpc& rpc_;
  const std::set<HostId>& suspects_;
  std::map<HostId, Instant> shunned_until_;
  Duration last_hedge_delay_{};
  Instant hedged_at_;
  const ToLeader* delivering_ = nullptr;
};

}  // namespace varde
