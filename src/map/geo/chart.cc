#include "map/geo/chart.h"

#include <array>
#include <cmath>
#include <numbers>

#include "map/geo/exact.h"

namespace varde {
namespace {

constexpr double kFiveMetres = 4.5e-5, kFeetPerDegree = 365'000;
constexpr double kOvershoot = 2;  // In metres or feet. Real files pass the edge of a projection by rounding.

double distance(const Vertex& a, const Vertex& b) { return std::hypot(a.x - b.x, a.y - b.y); }

// The part of a box at (column, row), when it is cut into equal ones.
Box part_of(const Box& box, int column, int columns, int row, int rows) {
  const auto x = [&](double at) { return std::lerp(box.min_x, box.max_x, at / columns); };
  const auto y = [&](double at) { return std::lerp(box.min_y, box.max_y, at / rows); };
  return {x(column), y(row), x(column + 1), y(row + 1)};
}

// Cuts a box into parts of at most `side`, and visits them until one gives false.
template <class Visit>
bool all_parts(const Box& box, double side, const Visit& visit) {
  const int columns = static_cast<int>((box.max_x - box.min_x) / side) + 1;
  const int rows = static_cast<int>((box.max_y - box.min_y) / side) + 1;
  for (int row = 0; row < rows; ++row) {
    for (int column = 0; column < columns; ++column) {
      if (!visit(part_of(box, column, columns, row, rows))) return false;
    }
  }
  return true;
}

// By a distance on the ground, in degrees of latitude.
Box widened(const Box& degrees, double margin) {
  const double south = std::max(degrees.min_y - margin, -90.0),
               north = std::min(degrees.max_y + margin, 90.0);
  const double sideways = margin / std::cos(std::max(-south, north) * std::numbers::pi / 180);
  if (degrees.max_x - degrees.min_x + 2 * sideways >= 360) return {-180, south, 180, north};
  return {degrees.min_x - sideways, south, degrees.max_x + sideways, north};
}

}  // namespace

Result<Chart> Chart::of(uint32_t epsg) {
  Chart chart;
  if (epsg == kWgs84) return chart;
  chart.epsg_ = epsg;
  chart.system_ = TRY(System::of(epsg));
  chart.showing_ = TRY(Projection::between(epsg, kWgs84));
  chart.placing_ = TRY(Projection::between(kWgs84, epsg));
  chart.largest_jump_ = TRY(varde::largest_jump(epsg));
  return chart;
}

double Chart::doubt() const { return largest_jump_ + kFiveMetres; }

// PROJ's two directions are not each other's inverses: they may choose different datum shifts, and a shift
// loses the height that it makes. So the aim is corrected by each miss.
std::optional<Vertex> Chart::place(const Vertex& degrees) const {
  constexpr int kTries = 8;
  constexpr double kHit = 1e-13;
  std::optional<Vertex> best;
  double least_miss = INFINITY;
  Vertex aim = degrees;
  for (int i = 0; i < kTries && least_miss > kHit; ++i) {
    const std::optional<Vertex> placed = placing_.apply(aim);
    const std::optional<Vertex> shown = placed ? show(*placed) : std::nullopt;
    if (!shown) break;
    if (const double miss = ground_distance(*shown, degrees); miss < least_miss) {
      least_miss = miss;
      best = placed;
    }
    aim.x += std::remainder(degrees.x - shown->x, 360);
    aim.y = std::clamp(aim.y + (degrees.y - shown->y), -90.0, 90.0);
  }
  if (least_miss > doubt()) return std::nullopt;
  const double steps = system_.geographic ? 1e12 : kStepsPerMetre;
  const Vertex stored{std::round(best->x * steps) / steps, std::round(best->y * steps) / steps, degrees.z};
  const std::optional<Vertex> shown = show(stored);
  return shown && ground_distance(*shown, degrees) <= doubt() ? std::optional(stored) : std::nullopt;
}

bool Chart::holds(const Vertex& stored) const {
  const double tolerance = doubt() * (system_.geographic ? 1 : kFeetPerDegree);
  const auto comes_back = [&](const Vertex& point) {
    const auto is_it = [&](const std::optional<Vertex>& back) {
      return back && distance(*back, point) <= tolerance;
    };
    const std::optional<Vertex> shown = show(point);
    // Mercator stretches the last metres before a pole without limit.
    return shown && (is_it(placing_.apply(*shown)) || is_it(place(*shown)) ||
                     std::abs(std::abs(shown->y) - 90) < kFiveMetres / 2);
  };
  const double inwards = 1 - kOvershoot / std::hypot(stored.x, stored.y);
  return comes_back(stored) ||
         (!system_.geographic && show(stored) && comes_back({stored.x * inwards, stored.y * inwards}));
}

std::optional<Box> Chart::cover(const Box& degrees) const {
  constexpr double kCell = 15, kHemisphere = 180 * 180;
  constexpr int kHalvings = 4;
  const Box wide = widened(degrees, doubt());
  if ((wide.max_x - wide.min_x) * (wide.max_y - wide.min_y) > kHemisphere) return kWholePlane;
  std::optional<Box> whole;
  const auto add = [&](const Box& cell) {
    const std::optional<Box> part = cover_cell(cell, kHalvings);
    if (part) whole = whole.value_or(*part).merged(*part);
    return part.has_value();
  };
  for (const double turn : {-720, -360, 0, 360, 720}) {
    const Box turned{wide.min_x + turn, wide.min_y, wide.max_x + turn, wide.max_y};
    if (turned.max_x <= -180 || turned.min_x >= 180) continue;
    if (!all_parts(turned.clipped(kWorld), kCell, add))
      return holds_nothing_near(wide) ? std::nullopt : std::optional(kWholePlane);
  }
  return whole->grown(system_.geographic ? 0 : kOvershoot);
}

std::optional<Box> Chart::around(const Box& stored) const {
  constexpr int kSide = 5;
  for (int i = 0; i < kSide * kSide; ++i) {
    const Box at = part_of(stored, i % kSide, kSide - 1, i / kSide, kSide - 1);
    if (!holds({at.min_x, at.min_y})) return std::nullopt;
  }
  const std::optional<Box> box = shown_outline(stored);
  if (!box) return std::nullopt;
  // Its edges bulge between the points that were followed.
  const Box wide = widened(*box, doubt() + (box->max_y - box->min_y) / 100);
  return kWorld.contains(wide) ? wide : Box{-180, wide.min_y, 180, wide.max_y};
}

// The envelope of points along a box's edges, and of a pole within it. It has every longitude if the edges
// cross the antimeridian.
std::optional<Box> Chart::shown_outline(const Box& stored) const {
  constexpr int kStepsPerEdge = 101;
  std::optional<Box> box;
  const auto add = [&](const Box& part) { box = box.value_or(part).merged(part); };
  const Path ring = Geometry::rectangle(stored).paths.front();
  std::optional<Vertex> last;
  for (size_t corner = 1; corner < ring.size(); ++corner) {
    for (int step = 0; step <= kStepsPerEdge; ++step) {
      const double along = 1.0 * step / kStepsPerEdge;
      const Vertex &from = ring[corner - 1], &to = ring[corner];
      const std::optional<Vertex> shown =
          show({std::lerp(from.x, to.x, along), std::lerp(from.y, to.y, along)});
      if (!shown) continue;
      const bool crosses = last && std::abs(shown->x - last->x) > 180;
      add(crosses ? Box{-180, shown->y, 180, shown->y} : envelope(*shown, *shown));
      last = shown;
    }
  }
  for (const double latitude : {-90, 90}) {
    const std::optional<Vertex> pole = placing_.apply({0, latitude});
    if (pole && stored.contains(envelope(*pole, *pole))) add({-180, latitude, 180, latitude});
  }
  return box;
}

// Nine points tell how far the image bends from the one that its corners span. Where that is little, twice
// as much bounds it between the points too. Absent if the cell cannot be cut into such parts.
std::optional<Box> Chart::cover_cell(const Box& cell, int halvings) const {
  std::array<std::array<Vertex, 3>, 3> image;
  std::optional<Box> box;
  for (int i = 0; i < 9; ++i) {
    const Box at = part_of(cell, i % 3, 2, i / 3, 2);
    const std::optional<Vertex> placed = place({at.min_x, at.min_y});
    if (!placed) return std::nullopt;
    image[i / 3][i % 3] = *placed;
    const Box point{placed->x, placed->y, placed->x, placed->y};
    box = box.value_or(point).merged(point);
  }
  double bend = 0;
  for (int i = 0; i < 3; ++i) {
    bend = std::max({bend, distance(image[i][1], midpoint(image[i][0], image[i][2])),
                     distance(image[1][i], midpoint(image[0][i], image[2][i]))});
  }
  const double size = std::hypot(box->max_x - box->min_x, box->max_y - box->min_y);
  if (bend <= size / 16 + doubt() * (system_.geographic ? 2 : kFeetPerDegree)) return box->grown(2 * bend);
  if (halvings == 0) return std::nullopt;
  for (int i = 0; i < 4; ++i) {
    const std::optional<Box> part = cover_cell(part_of(cell, i % 2, 2, i / 2, 2), halvings - 1);
    if (!part) return std::nullopt;
    box = box->merged(*part);
  }
  return box;
}

// What a projection can hold is a wide region, so one that reaches into the box shows among points around it.
bool Chart::holds_nothing_near(const Box& degrees) const {
  constexpr double kSpacing = 2;
  return all_parts(widened(degrees, 2 * kSpacing), kSpacing, [&](const Box& part) {
    return !place({std::remainder(part.min_x, 360), part.min_y}) &&
           !place({std::remainder(part.max_x, 360), part.max_y});
  });
}

}  // namespace varde
