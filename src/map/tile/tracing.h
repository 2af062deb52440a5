// From a feature's stored coordinates to a tile's units.
#pragma once

#include <array>
#include <boost/container/static_vector.hpp>

#include "map/feature/feature.h"
#include "map/geo/chart.h"
#include "map/tile/figure.h"
#include "map/tile/tile_id.h"

namespace varde::tile {

// A plain value, for any thread.
class Tracing {
 public:
  // For a detailed tile, whose figures are fitted to units.
  Tracing(TileId tile, Chart chart) : Tracing(tile, chart, kExtent, kBuffer, 1) { fits_ = true; }
  // The tile is `extent` units across, and figures are cut off `margin` units beyond its edges.
  Tracing(TileId tile, Chart chart, uint32_t extent, uint32_t margin, double tolerance);

  // Replaces the figures, whose memory it uses again. It spends: see allowance.h.
  void trace(Feature feature, std::vector<Figure>& figures) const;
  [[nodiscard]] Duration cost(Feature feature) const;  // Beside what it spends.

 private:
  struct Point {
    Vertex stored, units;
  };

  [[nodiscard]] Figure projected(const Figure& stored, int halvings = 12) const;
  [[nodiscard]] bool goes_round(const Path& ring) const;  // A pole.
  [[nodiscard]] Geometry unrolled(const Path& stored_shell, std::vector<Path> rings) const;
  void follow(const Point& from, Point to, int halvings_left, Path& path) const;
  [[nodiscard]] std::optional<Point> point_at(const Vertex& stored, double beside) const;
  [[nodiscard]] Vertex turned(Vertex units, double beside) const;
  [[nodiscard]] boost::container::static_vector<double, 3> turns_touching(const Box& box) const;
  [[nodiscard]] Vertex units_of(const Vertex& degrees) const;
  [[nodiscard]] double south_of(double latitude) const;

  Chart chart_;
  Box degrees_, units_;  // With the margin.
  GridBox inside_;       // What it surrounds needs no clipping.
  double world_;         // Its width in units.
  Vertex corner_;
  double tolerance_;
  bool fits_ = false;
  double middle_ = 0;               // The tile's latitude,
  std::array<double, 4> series_{};  // and how y goes with the distance from it.
};

}  // namespace varde::tile
