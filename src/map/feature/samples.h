// Random geometries and reference answers from GEOS, for tests and benchmarks.
#pragma once

#include <geos_c.h>

#include <cmath>
#include <memory>
#include <numbers>

#include "base/random.h"
#include "map/geo/geometry.h"

namespace varde::samples {

// Coordinates lie on a lattice. A coarse one makes shared vertices and collinear edges common.
struct Shapes {
  Random random;
  double origin = 0;
  double steps_per_unit = 1;
  double reach = 20;  // In steps.

  Vertex at(double x, double y) const {
    const auto snap = [&](double steps) {
      return (origin * steps_per_unit + std::round(steps)) / steps_per_unit + 0.0;
    };
    return {snap(x), snap(y)};
  }
  Vertex vertex() { return at(random.unit() * reach, random.unit() * reach); }

  Box box() {
    const double x = random.unit() * reach, y = random.unit() * reach;
    const auto side = [&] { return random.chance(0.1) ? 0 : std::pow(random.unit(), 3) * reach; };
    const Vertex low = at(x, y), high = at(x + side(), y + side());
    return {low.x, low.y, high.x, high.y};
  }

  Path walk(size_t vertices) {
    Path path;
    const double stride = reach / std::sqrt(vertices);
    for (double x = random.unit() * reach, y = random.unit() * reach; path.size() < vertices;) {
      path.push_back(at(x += (random.unit() - 0.5) * stride, y += (random.unit() - 0.5) * stride));
    }
    return path;
  }

  Path ring(double x, double y, double radius, size_t corners) {
    Path path;
    const double turn = (random.chance(0.5) ? 2 : -2) * std::numbers::pi / corners;
    for (size_t i = 0; i < corners; ++i) {
      const double distance = radius * (0.6 + 0.4 * random.unit());
      path.push_back(at(x + distance * std::cos(turn * i), y + distance * std::sin(turn * i)));
    }
    path.push_back(path.front());
    return path;
  }

  Geometry of_type(GeometryType type) {
    const size_t vertices = 3 + random.below(random.chance(0.1) ? 400 : 8);
    if (type == GeometryType::point) return Geometry::point(vertex());
    if (type == GeometryType::line_string) return Geometry::line(walk(vertices - 1));
    Geometry geometry{type};
    if (type == GeometryType::polygon) {
      const double x = random.unit() * reach, y = random.unit() * reach, radius = random.unit() * reach;
      geometry.paths.push_back(ring(x, y, radius, vertices));
      if (random.chance(0.5)) geometry.paths.push_back(ring(x, y, radius / 3, vertices));
      return geometry;
    }
    for (uint64_t left = 1 + random.below(3); left > 0; --left) {
      geometry.parts.push_back(
          of_type(type == GeometryType::collection ? GeometryType(1 + random.below(6)) : part_type(type)));
    }
    return geometry;
  }
  Geometry any() { return of_type(GeometryType(1 + random.below(7))); }
};

class Geos {
 public:
  // Of a point, line or polygon.
  explicit Geos(const Geometry& primitive) {
    std::vector<GEOSGeometry*> paths;
    for (const Path& path : primitive.paths) {
      GEOSCoordSequence* points = GEOSCoordSeq_copyFromBuffer_r(context(), &path[0].x, path.size(), 1, 0);
      paths.push_back(primitive.type == GeometryType::point ? GEOSGeom_createPoint_r(context(), points)
                      : primitive.type == GeometryType::line_string
                          ? GEOSGeom_createLineString_r(context(), points)
                          : GEOSGeom_createLinearRing_r(context(), points));
    }
    geometry_.reset(primitive.type == GeometryType::polygon
                        ? GEOSGeom_createPolygon_r(context(), paths[0], paths.data() + 1, paths.size() - 1)
                        : paths[0]);
  }

  // A box without area is not a valid polygon.
  static Geos of(const Box& box) {
    const Vertex low{box.min_x, box.min_y}, high{box.max_x, box.max_y};
    if (low == high) return Geos(Geometry::point(low));
    return Geos(low.x == high.x || low.y == high.y ? Geometry::line({low, high}) : Geometry::rectangle(box));
  }

  [[nodiscard]] bool valid() const { return GEOSisValid_r(context(), geometry_.get()) == 1; }

  // Prepared, since the plain predicate rounds the points where segments cross.
  [[nodiscard]] bool intersects(const Geos& other) const {
    const GEOSPreparedGeometry* prepared = GEOSPrepare_r(context(), geometry_.get());
    const char answer = GEOSPreparedIntersects_r(context(), prepared, other.geometry_.get());
    GEOSPreparedGeom_destroy_r(context(), prepared);
    VARDE_CHECK(answer != 2);
    return answer == 1;
  }

 private:
  static GEOSContextHandle_t context() {
    static GEOSContextHandle_t handle = GEOS_init_r();
    return handle;
  }
  struct Destroy {
    void operator()(GEOSGeometry* geometry) const { GEOSGeom_destroy_r(context(), geometry); }
  };
  std::unique_ptr<GEOSGeometry, Destroy> geometry_;
};

}  // namespace varde::samples
