// Intersection in the plane, with no rounding for any finite coordinates. Boundaries count, Z does not,
// and a polygon is what lies inside its shell and inside none of its holes.
#pragma once

#include <span>

#include "map/geo/geometry.h"

namespace varde {

// 1 if `point` is left of the line through `from` and `to`, -1 if it is right of it, 0 if on it.
int orientation(const Vertex& from, const Vertex& to, const Vertex& point);

inline Box envelope(const Vertex& a, const Vertex& b) {
  return {std::min(a.x, b.x), std::min(a.y, b.y), std::max(a.x, b.x), std::max(a.y, b.y)};
}

bool segments_touch(const Vertex& a_from, const Vertex& a_to, const Vertex& b_from, const Vertex& b_to);
bool segment_touches(const Vertex& from, const Vertex& to, const Box& box);
bool path_touches(std::span<const Vertex> path, const Box& box);  // One vertex is a point.

// Whether the ray east from `point`, which is not on the path, crosses it an odd number of times. The
// pieces of a ring may be tested apart and combined with xor.
bool crosses_oddly(std::span<const Vertex> path, const Vertex& point);
// Whether any polygon of the geometry surrounds `point`. On a boundary the answer may be either.
bool in_polygon(const Geometry& geometry, const Vertex& point);

bool intersects(const Geometry& a, const Geometry& b);

}  // namespace varde
