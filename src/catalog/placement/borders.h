// Which shards adjoin on the map. A search near a border reads both sides, and needs no other machine if the
// leader that it reaches has a replica of its neighbour.
#pragma once

#include <boost/container/small_vector.hpp>

#include "catalog/placement/placement.h"

namespace varde::catalog::placement {

struct Border {
  uint32_t with = 0;  // The index of a group.
  float length = 0;   // One for a whole side of both.
};
using Borders = boost::container::small_vector<Border, 8>;

// For each group. Both sides of a border give it the same length.
std::vector<Borders> borders_of(const std::vector<Group>& groups);

}  // namespace varde::catalog::placement
