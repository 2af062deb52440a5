// The ends of a feature's lines, which the rule of joints is about.
#pragma once

#include "map/feature/feature.h"

namespace varde::rules {

// Ends meet if they are equal. Heights do not count.
struct End {
  double x = 0, y = 0;
  bool operator==(const End&) const = default;
  bool operator<(const End& other) const { return std::pair(x, y) < std::pair(other.x, other.y); }

  [[nodiscard]] GridBox box() const { return to_grid(Box{x, y, x, y}); }
};
using Ends = std::vector<End>;

Ends ends_of(Feature feature);  // The first and last of each line, in order.

// What a change does to a feature's ends. A line that is only reversed keeps them.
struct EndChange {
  Ends kept, lost, gained;

  static EndChange between(const Ends& before, const Ends& after);
  // Where one of `lost` may have gone. Nowhere if it has only been removed.
  [[nodiscard]] std::span<const End> destinations_of(size_t place) const;
  bool operator==(const EndChange&) const = default;
};

}  // namespace varde::rules
