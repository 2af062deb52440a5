// Grants that a leader renews unasked, for followers that lead the shards beside it.
#pragma once

#include "shard/protocol/messages.h"

namespace varde {

// To the asker's own host, for a search that crosses into a shard that it follows. The reply is the newest
// recent time at which it can answer there without asking anyone, or kNever.
struct CoverRequest {
  static constexpr Verb kVerb = 150;
  using Reply = Timestamp;
  Key key = 0;
  GroupId group = 0;
  GridBox area;
};

// Sent beside a ping.
struct GrantExchange {
  static constexpr Verb kVerb = 151;
  std::vector<Grant> given;
  std::vector<GroupId> wanted;  // With each ping of the next seconds.
};

}  // namespace varde
