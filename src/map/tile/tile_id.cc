#include "map/tile/tile_id.h"

#include <cmath>
#include <numbers>

namespace varde::tile {
namespace {

using std::numbers::pi;

constexpr double kNearThePole = 89.9999;

}  // namespace

Box TileId::degrees(double margin) const {
  const double tiles = uint64_t{1} << zoom;
  const auto longitude = [&](double at) { return at / tiles * 360 - 180; };
  const auto latitude = [&](double at) { return std::atan(std::sinh(pi * (1 - 2 * at / tiles))) * 180 / pi; };
  return {longitude(column - margin), latitude(row + 1 + margin), longitude(column + 1 + margin),
          latitude(row - margin)};
}

double row_at(double latitude) {
  const double sine = std::sin(std::clamp(latitude, -kNearThePole, kNearThePole) * (pi / 180));
  return 0.5 - std::log((1 + sine) / (1 - sine)) / (4 * pi);
}

}  // namespace varde::tile
