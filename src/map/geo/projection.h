// What Varde asks of PROJ. Systems go by their EPSG codes, and coordinates are east first whatever a system
// says. A Projection or a Chart is a plain value for any thread, and only making one can fail for want of
// PROJ's files. Those of a collection's CRS follow its recipe: see fixed_conversion.h.
#pragma once

#include "map/geo/geometry.h"

namespace varde {

inline constexpr uint32_t kWgs84 = 4326, kWebMercator = 3857;
inline constexpr double kStepsPerMetre = 1e7;  // Or per foot. A converted vertex is rounded to these.
inline constexpr Box kWorld{-180, -90, 180, 90};

struct System {
  bool geographic = true;
  bool north_first = false;
  Box area_of_use = kWorld;  // In degrees.
  double half_turn = 180;    // Of a geographic system, in its own unit.

  static Result<System> of(uint32_t epsg);
};

Status check_proj_database();

// The two-dimensional part of a system with heights. Any other code comes back as it is.
uint32_t horizontal_part(uint32_t epsg);

class Passage;

class Projection {
 public:
  Projection() = default;  // Changes nothing.
  static Result<Projection> between(uint32_t from, uint32_t to);

  [[nodiscard]] std::optional<Vertex> apply(Vertex vertex) const;  // Keeps z.

 private:
  [[nodiscard]] std::optional<Vertex> apply_first(const Vertex& vertex) const;

  const Passage *first_ = nullptr, *second_ = nullptr;  // The way to or from Web Mercator is by WGS 84.
  bool from_plane_ = false, to_wgs84_ = false;          // Of the first.
};

// Between the systems of several datums PROJ chooses an operation point by point, so positions jump where its
// choice changes. This bounds the jumps between a system and WGS 84, in degrees of latitude.
Result<double> largest_jump(uint32_t epsg);

// In degrees of latitude, for points that are near each other.
double ground_distance(const Vertex& a, const Vertex& b);

}  // namespace varde
