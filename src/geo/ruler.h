// Distances in metres on the WGS 84 ellipsoid, from one point to a collection's geometry. An edge is straight
// in the collection's coordinates, as in area.h, and Z does not count.
#pragma once

#include "base/types.h"
#include "geo/geometry.h"

namespace varde {

inline constexpr double kHalfRoundTheEarth = 20'004'000;  // No two points are farther apart.

// A plain value, which any thread may use.
class Ruler {
 public:
  // `degrees` is on the earth, and `storage` is the collection's CRS.
  Ruler(const Vertex& degrees, uint32_t storage);

  // To the nearest point of a geometry that has a vertex, and 0 from within a polygon. It is right to a few
  // micrometres and a few parts in a billion. Where that exceeds `enough`, it may give any number that does.
  [[nodiscard]] double to(const Geometry& stored, double enough = kHalfRoundTheEarth) const;
  // Of to(), for a geometry in this box that is encoded in this many bytes.
  [[nodiscard]] Duration cost(const GridBox& stored, size_t bytes) const;

  // No point of the box is nearer than the first, or farther than the second.
  [[nodiscard]] double at_least(const GridBox& stored, double enough = kHalfRoundTheEarth) const;
  [[nodiscard]] double at_most(const GridBox& stored) const;
  // Around every point within this distance. With min_x > max_x it wraps.
  [[nodiscard]] Box cover(double metres) const;

 private:
  class Gauge;

  // Near the origin, stored coordinates are almost metres times a factor for each axis. That rules out most
  // boxes and edges for a few multiplications, and never decides a distance.
  struct Plane {
    double x_scale = 0, y_scale = 0;
    double range = 0;                             // Up to which slack() bounds the plane's error.
    double fixed = 0, linear = 0, quadratic = 0;  // The terms of that.

    [[nodiscard]] double slack(double flat) const { return fixed + flat * (linear + flat * quadratic); }
    [[nodiscard]] double at_least(double flat) const {
      flat = std::min(flat, range);
      return std::max(flat - slack(flat), 0.0);
    }
  };
  [[nodiscard]] Plane plane_of_degrees() const;
  [[nodiscard]] Plane sampled_plane(double radius) const;
  [[nodiscard]] double flat_to_nearest(const Box& stored) const;
  [[nodiscard]] double flat_to_farthest(const Box& stored) const;
  [[nodiscard]] std::pair<double, double> span_of(const Box& stored) const;

  Vertex degrees_;
  uint32_t storage_;
  double sin_, cos_, normal_;     // Of the latitude, and the radius of curvature across the meridian there.
  std::optional<Vertex> origin_;  // In stored coordinates, if it has any.
  Plane plane_;
};

}  // namespace varde
