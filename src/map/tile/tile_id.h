// A tile of WebMercatorQuad. Rows count from the north, and so does y within a tile.
#pragma once

#include "map/geo/grid.h"

namespace varde::tile {

inline constexpr uint32_t kMaxZoom = 24;
inline constexpr uint32_t kExtent = 4096;  // Units across a tile,
inline constexpr uint32_t kBuffer =
    64;  // and beyond its edges, so that strokes and symbols are not cut there.

struct TileId {
  uint32_t zoom = 0, row = 0, column = 0;
  auto operator<=>(const TileId&) const = default;

  [[nodiscard]] bool exists() const { return zoom <= kMaxZoom && (std::max(row, column) >> zoom) == 0; }
  // 0 to 3, by rows.
  [[nodiscard]] TileId quarter(uint32_t which) const {
    return {zoom + 1, 2 * row + which / 2, 2 * column + which % 2};
  }
  // With a margin of that share of its side. Longitudes may pass 180.
  [[nodiscard]] Box degrees(double margin = 0) const;
};

// From 0 in the west and north of the world to 1 in its east and south.
inline double column_at(double longitude) { return (longitude + 180) * (1.0 / 360); }
double row_at(double latitude);

}  // namespace varde::tile
