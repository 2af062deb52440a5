// What a tile can hold of a geometry. These functions spend(): see allowance.h.
#pragma once

#include "map/geo/geometry.h"

namespace varde::tile {

// Numbered as in a vector tile.
enum class Kind : uint8_t { point = 1, line, area };

// Points, lines or polygons. It is empty, or else no part is.
struct Figure {
  std::vector<Geometry> parts;
  bool is_clipped = false;  // Its feature may have more of this kind, however far away.

  [[nodiscard]] bool empty() const { return parts.empty(); }
  [[nodiscard]] Kind kind() const { return static_cast<Kind>(parts.front().type); }
  [[nodiscard]] Box bounds() const;
};

std::vector<Figure> figures_of(Geometry geometry);  // One for each kind that it has.
Box bounds_of(const Path& path);
inline double side_of(const Box& box) { return std::max(box.max_x - box.min_x, box.max_y - box.min_y); }
// Rounds without a call, for any place in or near a tile.
inline double whole_units(double units) {
  constexpr double kWhole = 0x1.8p52;
  return units + kWhole - kWhole;
}
double twice_the_area(const Path& ring);  // Positive if it is clockwise on a screen.

void clip(Figure& figure, const Box& box);
void simplify(Figure& figure, double tolerance);
// Rounds it to whole units. No vertex then repeats the one before, and polygons are valid. A figure that
// would vanish becomes the smallest of its kind.
void fit_to_units(Figure& figure);
void unite(Figure& polygons);  // Each is valid, but they may overlap.

}  // namespace varde::tile
