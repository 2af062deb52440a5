// What replication and the shards ask each other about the copies that are set aside: see aside.h.
#pragma once

#include "base/rpc/rpc.h"
#include "replication/group/directory.h"

namespace varde::replica {

// How the warning of a node that keeps such a copy begins.
inline constexpr std::string_view kHasSetAside = "it has set aside";

// Who has these keys now, which `group` had at that epoch? Only ever sent to the host itself.
struct AskSuccessors {
  static constexpr Verb kVerb = 25;
  // If confirmed leaders have them all, the version of its membership, or kDissolved if it is not among them.
  using Reply = std::optional<uint64_t>;
  GroupId group = 0;
  Claim claim;
  uint64_t end_of_claim = 0;
};

// To any host: does it keep a copy of some of these keys that an override could go on from?
struct AskAside {
  static constexpr Verb kVerb = 28;
  using Reply = bool;
  uint64_t begin = 0, end = 0;
};

}  // namespace varde::replica
