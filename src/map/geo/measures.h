// Length and area in two dimensions. Of degrees they are in metres on the WGS 84 ellipsoid, where an edge is
// the shortest way. Otherwise they are on the plane, in the coordinates' own units.
#pragma once

#include "map/geo/geometry.h"

namespace varde {

double length_of(const Geometry& geometry, bool of_degrees);  // With every ring of a polygon.
double area_of(const Geometry& geometry, bool of_degrees);

}  // namespace varde
