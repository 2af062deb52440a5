#include "map/tile/tracing.h"

#include <cmath>
#include <functional>

#include "base/effort.h"

namespace varde::tile {

Tracing::Tracing(TileId tile, Chart chart, uint32_t extent, uint32_t margin, double tolerance,
                 double smallest)
    : chart_(chart),
      degrees_(tile.degrees(double(margin) / extent)),
      units_(Box{0, 0, double(extent), double(extent)}.grown(margin)),
      world_(std::ldexp(extent, static_cast<int>(tile.zoom))),
      corner_{double(tile.column) * extent, double(tile.row) * extent},
      tolerance_(tolerance),
      smallest_(smallest) {}

Duration Tracing::cost(Feature feature) const {
  const size_t geometry = feature.bytes().size() - feature.properties().size();
  return 300ns + per_kilobyte(chart_.epsg() == kWgs84 ? 5us : 100us, geometry);
}

// False if a vertex is shown nowhere.
bool Tracing::to_units(Figure& figure) const {
  for (Geometry& part : figure.parts) {
    for (Path& path : part.paths) {
      for (Vertex& vertex : path) {
        const std::optional<Vertex> degrees = chart_.show(vertex);
        if (!degrees) return false;
        vertex = {column_at(degrees->x) * world_ - corner_.x, row_at(degrees->y) * world_ - corner_.y};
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
    if (!figure.empty() && (smallest_ == 0 || side_of(figure.bounds()) >= smallest_))
      fit_to_units(figure, tolerance_);
  }
  std::erase_if(figures, std::mem_fn(&Figure::empty));
  return figures;
}

}  // namespace varde::tile
