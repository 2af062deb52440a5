// From a feature's stored coordinates to a tile's units.
#pragma once

#include "map/feature/feature.h"
#include "map/geo/chart.h"
#include "map/tile/figure.h"
#include "map/tile/tile_id.h"

namespace varde::tile {

// A plain value, for any thread.
class Tracing {
 public:
  // The tile is `extent` units across, and figures are cut off `margin` units beyond its edges.
  Tracing(TileId tile, Chart chart, uint32_t extent, uint32_t margin, double tolerance, double smallest = 0);

  // Fitted to units, unless they are below the smallest size. It spends: see allowance.h.
  [[nodiscard]] std::vector<Figure> trace(Feature feature) const;
  [[nodiscard]] Duration cost(Feature feature) const;  // Beside what it spends.

 private:
  [[nodiscard]] bool to_units(Figure& figure) const;

  Chart chart_;
  Box degrees_, units_;  // With the margin.
  double world_;         // Its width in units.
  Vertex corner_;
  double tolerance_, smallest_;
};

}  // namespace varde::tile
