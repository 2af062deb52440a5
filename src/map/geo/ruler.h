// Distances in metres on the WGS 84 ellipsoid, from one point to a collection's geometry. An edge is straight
// in the collection's coordinates, as in area.h, and Z does not count.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cmath>

#include "base/types.h"
#include "map/geo/chart.h"

namespace varde {

inline constexpr double kHalfRoundTheEarth = 20'004'000;  // No two points are farther apart.

// A plain value, which any thread may use.
class Ruler {
 public:
  // `degrees` is on the earth, and `chart` is the collection's.
  explicit Ruler(const Vertex& degrees, const Chart& chart = {});

  // Paths, one after another.
  struct Corner {
    double x, y;
    bool begins;
  };
  using Outline = boost::container::small_vector<Corner, 32>;

  [[nodiscard]] const std::optional<Vertex>& origin() const { return origin_; }
  [[nodiscard]] bool is_in(const GridBox& stored) const { return stored.touches(origin_cell_); }

  // To the nearest point of the paths. It is right to 0.02 mm and a few parts in a billion. Where that
  // exceeds `enough`, it may give any number that does.
  [[nodiscard]] double to(const Outline& stored, double enough = kHalfRoundTheEarth) const;
  // Of to() at worst, for a geometry in this box that is encoded in this many bytes.
  [[nodiscard]] Duration cost(const GridBox& stored, size_t bytes) const;

  // No point of the box is nearer than the first, or farther than the second.
  [[nodiscard]] double at_least(const GridBox& stored, double enough = kHalfRoundTheEarth) const {
    const double flat = flat_to_nearest(stored), metres = plane_.at_least(flat);
    return is_close(flat) || metres > enough ? metres : std::max(metres, span_of(stored).first);
  }
  [[nodiscard]] double at_most(const GridBox& stored) const {
    const double flat = flat_to_farthest(stored);
    const double metres = flat < plane_.range ? flat + plane_.slack(flat) : kHalfRoundTheEarth;
    return is_close(flat) ? metres : std::min(metres, span_of(stored).second);
  }
  // Around every point within this distance. With min_x > max_x it wraps.
  [[nodiscard]] Box cover(double metres) const;
  [[nodiscard]] std::optional<Box> cover_if_cheap(double metres) const;

 private:
  class Gauge;

  // Near the origin, stored coordinates are almost metres times a factor for each axis. That rules out most
  // boxes and edges for a few multiplications.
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
  [[nodiscard]] std::pair<double, double> span_of(const GridBox& stored) const;

  [[nodiscard]] bool converts() const { return chart_.epsg() != kWgs84; }

  // Farther out, the plane's error would take in too much of a town.
  [[nodiscard]] bool is_close(double flat) const {
    constexpr double kLargestSlack = 50;
    return flat < plane_.range && plane_.slack(flat) - plane_.fixed < kLargestSlack;
  }

  // On the plane.
  [[nodiscard]] double length_of(double x, double y) const {
    x *= plane_.x_scale;
    y *= plane_.y_scale;
    return std::sqrt(x * x + y * y);
  }
  [[nodiscard]] double flat_to_nearest(const GridBox& stored) const {
    const Box box = from_grid(stored);
    const Vertex at = origin_.value_or(Vertex{});
    return length_of(std::max(std::max(box.min_x - at.x, at.x - box.max_x), 0.0),
                     std::max(std::max(box.min_y - at.y, at.y - box.max_y), 0.0));
  }
  [[nodiscard]] double flat_to_farthest(const GridBox& stored) const {
    const Box box = from_grid(stored);
    const Vertex at = origin_.value_or(Vertex{});
    return length_of(std::max(at.x - box.min_x, box.max_x - at.x),
                     std::max(at.y - box.min_y, box.max_y - at.y));
  }

  Vertex degrees_;
  Chart chart_;
  double sin_, cos_, normal_;     // Of the latitude, and the radius of curvature across the meridian there.
  std::optional<Vertex> origin_;  // In stored coordinates, if it has any.
  GridBox origin_cell_;
  Plane plane_;
};

}  // namespace varde
