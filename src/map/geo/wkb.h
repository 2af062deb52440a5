#pragma once

#include "base/types.h"
#include "map/geo/geometry.h"

namespace varde {

// ISO WKB, little-endian. If any vertex has a height, the others get NaN. Empty for a null geometry.
Bytes to_wkb(const Geometry& geometry);

}  // namespace varde
