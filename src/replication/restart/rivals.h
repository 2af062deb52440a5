// What a shard asks of replication before it yields to a successor that it did not beget: see rivals.cc.
#pragma once

#include "base/rpc/rpc.h"
#include "replication/raft/types.h"

namespace varde::replica {

// From a leader whose keys all have later leaders. Only ever sent to the host itself.
struct YieldToRivals {
  static constexpr Verb kVerb = 24;
  static constexpr Format kSince = 5;
  using Reply = bool;  // False while its copy has yet to be set aside.
  GroupId group = 0;
};

}  // namespace varde::replica
