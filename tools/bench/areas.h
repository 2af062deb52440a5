#pragma once

#include <cmath>

#include "base/random.h"
#include "bench/map.h"

namespace varde::bench {

// A box around about so many features. Every feature of the map is as likely to be in it.
inline Box any_area(const Map& map, Random& random, double features = 100) {
  const double side = 1.25 * std::sqrt(features / 100);
  const Block block = map.block(random.below(map.blocks()));
  const double x = block.column + random.unit() - 0.5;
  const double y = block.row + random.unit() - 0.5;
  return block.town->degrees({x, y, x + side, y + side});
}

}  // namespace varde::bench
