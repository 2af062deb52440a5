#include "map/geo/measures.h"

#include <geodesic.h>

#include <cmath>

namespace varde {
namespace {

struct Measures {
  double length = 0, area = 0;  // The latter is of a closed path only.
};

Measures on_the_ellipsoid(const Path& path, bool is_ring) {
  static const geod_geodesic wgs84 = [] {
    geod_geodesic made{};
    geod_init(&made, 6378137, 1 / 298.257223563);
    return made;
  }();
  geod_polygon polygon{};
  geod_polygon_init(&polygon, /*polylinep=*/is_ring ? 0 : 1);
  for (const Vertex& vertex : path) geod_polygon_addpoint(&wgs84, &polygon, vertex.y, vertex.x);
  Measures measures;
  geod_polygon_compute(&wgs84, &polygon, /*reverse=*/0, /*sign=*/1, &measures.area, &measures.length);
  return measures;
}

// From the first vertex, so that large coordinates lose no digits.
Measures on_the_plane(const Path& path) {
  Measures measures;
  for (size_t i = 1; i < path.size(); ++i) {
    const Vertex &origin = path[0], &a = path[i - 1], &b = path[i];
    measures.length += std::hypot(b.x - a.x, b.y - a.y);
    measures.area += ((a.x - origin.x) * (b.y - origin.y) - (b.x - origin.x) * (a.y - origin.y)) / 2;
  }
  return measures;
}

}  // namespace

double length_of(const Geometry& geometry, bool of_degrees) {
  double length = 0;
  for_each_primitive(geometry, [&](const Geometry& primitive) {
    for (const Path& path : primitive.paths)
      length += (of_degrees ? on_the_ellipsoid(path, /*is_ring=*/false) : on_the_plane(path)).length;
  });
  return length;
}

double area_of(const Geometry& geometry, bool of_degrees) {
  double area = 0;
  for_each_primitive(geometry, [&](const Geometry& primitive) {
    if (primitive.type != GeometryType::polygon) return;
    for (const Path& ring : primitive.paths) {
      const double within =
          std::abs((of_degrees ? on_the_ellipsoid(ring, /*is_ring=*/true) : on_the_plane(ring)).area);
      area += &ring == primitive.paths.data() ? within : -within;
    }
  });
  return area;
}

}  // namespace varde
