#pragma once

#include "map/feature/feature.h"

namespace varde {

// Feature::geometry() for a point, a line or a polygon without holes, in the memory that `into` has. False
// for any other.
bool unpack_lone_path(Feature feature, Geometry& into);

}  // namespace varde
