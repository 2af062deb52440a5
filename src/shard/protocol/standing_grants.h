// Grants that a leader renews unasked.
#pragma once

#include "base/promptness.h"
#include "shard/protocol/messages.h"

namespace varde {

// Between the grants of a follower that is given searches. A session whose token is newer than the last waits
// for one of its own.
inline constexpr Duration kGrantGap = 50ms;
// Between the views that a leader posts for the other hosts of its node.
inline constexpr Duration kViewGap = 10ms;

// To the asker's own host, for a search that crosses into a shard that it follows. The reply is the newest
// recent time at which it can answer there without asking anyone, or kNever.
struct CoverRequest {
  static constexpr Verb kVerb = 150;
  using Reply = Timestamp;
  Key key = 0;
  GroupId group = 0;
  GridBox area;
};

struct GrantExchange {
  static constexpr Verb kVerb = 151;
  std::vector<Grant> given;
  std::vector<GroupId> wanted;  // With each ping of the next seconds.
  std::vector<GroupId> needed;  // Every kGrantGap, for the next seconds.
  StatedLoad load = 0;          // The sender's.
  static constexpr Format kBriskFormat = 6;
  static constexpr std::tuple kAdded{Added{kBriskFormat, &GrantExchange::needed},
                                     Added{kBriskFormat, &GrantExchange::load}};
};

}  // namespace varde
