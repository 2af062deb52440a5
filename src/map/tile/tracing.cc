#include "map/tile/tracing.h"

#include <cmath>
#include <functional>
#include <numbers>

#include "base/effort.h"

namespace varde::tile {

Tracing::Tracing(TileId tile, Chart chart, uint32_t extent, uint32_t margin, double tolerance)
    : chart_(chart),
      degrees_(tile.degrees(double(margin) / extent)),
      units_(Box{0, 0, double(extent), double(extent)}.grown(margin)),
      world_(std::ldexp(extent, static_cast<int>(tile.zoom))),
      corner_{double(tile.column) * extent, double(tile.row) * extent},
      tolerance_(tolerance) {
  constexpr double kRadians = std::numbers::pi / 180;
  middle_ = tile.quarter(0).degrees().min_y;
  const double tangent = std::tan(middle_ * kRadians), slope = -world_ / 360 / std::cos(middle_ * kRadians);
  series_ = {extent / 2.0, slope, slope * kRadians * tangent / 2,
             slope * kRadians * kRadians * (1 + 2 * tangent * tangent) / 6};
}

// Near the tile, Taylor's series is right to a third of a unit at worst, and ten times as quick.
double Tracing::south_of(double latitude) const {
  constexpr double kLeastWorld = 1 << 20, kReach = 2 * kExtent;
  const double step = latitude - middle_;
  if (world_ < kLeastWorld || std::abs(step * series_[1]) > kReach)
    return row_at(latitude) * world_ - corner_.y;
  return series_[0] + step * (series_[1] + step * (series_[2] + step * series_[3]));
}

Duration Tracing::cost(Feature feature) const {
  return 300ns + per_kilobyte(chart_.epsg() == kWgs84 ? 5us : 100us, feature.bytes().size());
}

// False if a vertex is shown nowhere.
bool Tracing::to_units(Figure& figure) const {
  for (Geometry& part : figure.parts) {
    for (Path& path : part.paths) {
      for (Vertex& vertex : path) {
        const std::optional<Vertex> degrees = chart_.epsg() == kWgs84 ? vertex : chart_.show(vertex);
        if (!degrees) return false;
        vertex = {column_at(degrees->x) * world_ - corner_.x, south_of(degrees->y)};
      }
    }
  }
  return true;
}

std::vector<Figure> Tracing::trace(Feature feature) const {
  std::vector<Figure> figures = figures_of(feature.geometry());
  // An edge is straight in stored coordinates, so that is the better place to cut it. It also spares work.
  const bool in_degrees = chart_.epsg() == kWgs84;
  for (Figure& figure : figures) {
    if (in_degrees) clip(figure, degrees_);
    if (!to_units(figure)) figure = {};
    if (!in_degrees) clip(figure, units_);
    simplify(figure, tolerance_);
    if (fits_) fit_to_units(figure);
  }
  std::erase_if(figures, std::mem_fn(&Figure::empty));
  return figures;
}

}  // namespace varde::tile
