#pragma once

#include <set>

#include "shard/vote/region_locks.h"

namespace varde {

// What the leaders of one host share with its overview.
struct Commons {
  RegionLocks locks;          // These hold at every leader.
  std::set<GroupId> stirred;  // The shards that may no longer be as the overview has them.
};

// One leader's place there. A leader that is tested alone has none.
struct Seat {
  Commons* commons = nullptr;
  GroupId shard = 0;

  void stir() const {
    if (commons != nullptr) commons->stirred.insert(shard);
  }
};

}  // namespace varde
