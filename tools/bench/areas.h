#pragma once

#include "base/random.h"
#include "bench/map.h"

namespace varde::bench {

// A box around about 100 features. Every feature of the map is as likely to be in it.
inline Box any_area(const Map& map, Random& random) {
  const Block block = map.block(random.below(map.blocks()));
  const double x = block.column + random.unit() - 0.5;
  const double y = block.row + random.unit() - 0.5;
  return block.town->degrees({x, y, x + 1.25, y + 1.25});
}

}  // namespace varde::bench
