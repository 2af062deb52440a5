// Figures as a picture keeps them: flat lists of small integers, which take nanoseconds to move and halve.
// Their polygons need not be valid.
#pragma once

#include <span>

#include "map/tile/figure.h"

namespace varde::tile {

struct Dot {
  int16_t x = 0, y = 0;
  bool operator==(const Dot&) const = default;
};
// Each path begins with one of these two.
inline constexpr Dot kPart{INT16_MIN, 0}, kHole{INT16_MIN, 1};
using Dots = std::span<const Dot>;

// Calls visit(path, kPart or kHole).
template <class Visit>
void for_each_path(Dots dots, Visit visit) {
  while (!dots.empty()) {
    const auto end = std::find_if(dots.begin() + 1, dots.end(), [](Dot dot) { return dot.x == kPart.x; });
    visit(Dots(dots.begin() + 1, end), dots.front());
    dots = {end, dots.end()};
  }
}

struct Measures {
  BoxOf<int> box;
  int64_t twice_the_area = 0, length = 0;  // The length is along the axes.
  uint32_t bytes = 0;                      // In a tile.

  static Measures of(Dots path);
  [[nodiscard]] int side() const { return std::max(box.max_x - box.min_x, box.max_y - box.min_y); }
};

// These two append. They leave out a vertex that is too near the one before to be seen.
void append_dots(std::vector<Dot>& dots, const Figure& figure);
void append_moved(std::vector<Dot>& dots, Dots from, int halvings, int east, int south);

Figure figure_of(Kind kind, Dots dots);  // Fitted to units. It spends.

}  // namespace varde::tile
