// What a shard asks of replication before it yields to a successor that it did not beget: see rivals.cc.
#pragma once

#include "base/rpc/rpc.h"
#include "replication/raft/types.h"

namespace varde::replica {

// From a leader that is about to give up keys to later leaders. Only ever sent to the host itself.
struct YieldToRivals {
  static constexpr Verb kVerb = 24;
  using Reply = bool;  // False while its copy has yet to be set aside.
  GroupId group = 0;
};

// From a leader that has been confirmed with some of that group's keys since the receiver showed its copy.
// The group's fork is therefore in no committed log. It may need to be told again.
struct Disown {
  static constexpr Verb kVerb = 31;
  using Reply = Done;
  GroupId group = 0;
};

}  // namespace varde::replica
