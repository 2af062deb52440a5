// From the catalogue's leader to a shard's, for cutter.h.
#pragma once

#include "base/rpc/rpc.h"
#include "map/geo/grid.h"

namespace varde::catalog {

// For the keys of one in `every` of the shard's features, in order.
struct SampleKeys {
  static constexpr Verb kVerb = 152;
  using Reply = std::vector<Key>;
  GroupId group = 0;
  uint64_t every = 0;
};

struct CutAt {
  static constexpr Verb kVerb = 153;
  using Reply = Done;
  Key key = 0;
};

}  // namespace varde::catalog
