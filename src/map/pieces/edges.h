// The edges that a change takes away and adds. Those of a plain split or join cancel.
#pragma once

#include <span>

#include "base/function_ref.h"
#include "map/geo/geometry.h"

namespace varde {

struct Edge {
  struct End {
    double x = 0, y = 0;
    auto operator<=>(const End&) const = default;
  };
  enum class Inside : uint8_t { none, left, right };  // Of its polygon.

  End from, to;  // The lesser is first.
  Inside inside = Inside::none;
  uint32_t owner = 0;
  bool is_gained = false;
  auto operator<=>(const Edge&) const = default;

  [[nodiscard]] Box box() const {
    return Box{from.x, from.y, from.x, from.y}.merged({to.x, to.y, to.x, to.y});
  }
  [[nodiscard]] double length() const;
  [[nodiscard]] double distance_to(End point) const;
  [[nodiscard]] double distance_to(const Edge& other) const;
};

double metre_in(const Box& box);  // As a distance there, where all could be degrees.

// All of these call spend().

// Of its polygons, or else of its lines. Returns their area or length.
double add_edges(const Geometry& shape, bool of_polygons, uint32_t owner, bool is_gained,
                 std::vector<Edge>& edges);
// Cuts each at the ends of the others that lie on it, but for rounding.
std::vector<Edge> cut_at_ends(std::span<const Edge> edges);

// Whether the edge has passed from those that lost it to those that gained it.
using Passes =
    FunctionRef<bool(const Edge& edge, std::span<const uint32_t> losers, std::span<const uint32_t> gainers)>;
// Sorts them, and drops those that have passed or that their owner still has.
void cancel(std::vector<Edge>& edges, Passes passes);

}  // namespace varde
