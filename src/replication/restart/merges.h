// How a replica whose group is gone tells a merge from a defeat by another history: see rivals.cc.
//
// Invariant: whichever shard has the key before a merged one's first remembers that merge, for ever.
#pragma once

#include "base/rpc/rpc.h"
#include "replication/raft/types.h"

namespace varde::replica {

class Hub;

// From a host to itself, once later leaders have all the group's keys and the catalogue has been refreshed.
struct AskWhetherOusted {
  static constexpr Verb kVerb = 49;
  using Reply = bool;  // Neither a merge nor an override accounts for its end.
  GroupId group = 0;
  uint64_t first_key = 0;
};

// To the leader of `holder`, which confirms that it leads and has the key.
struct AskWhetherAbsorbed {
  static constexpr Verb kVerb = 50;
  using Reply = bool;
  GroupId holder = 0;
  uint64_t key = 0;
  GroupId group = 0;
};

Task<Result<bool>> has_absorbed(Hub& hub, AskWhetherAbsorbed request);

}  // namespace varde::replica
