#include "map/tile/tracing.h"

#include <cmath>
#include <functional>
#include <numbers>
#include <numeric>

#include "base/allowance.h"
#include "base/effort.h"
#include "map/feature/lone_path.h"
#include "map/geo/exact.h"
#include "map/tile/raster.h"

namespace varde::tile {
namespace {

// In degrees. Only such an edge bends visibly in Web Mercator.
bool has_a_long_slope(const Figure& figure) {
  constexpr double kLong = 0.005;
  const auto is_one = [](const Vertex& a, const Vertex& b) {
    return std::abs(a.y - b.y) > kLong && a.x != b.x;
  };
  return std::ranges::any_of(figure.parts, [&](const Geometry& part) {
    return std::ranges::any_of(
        part.paths, [&](const Path& path) { return std::ranges::adjacent_find(path, is_one) != path.end(); });
  });
}

}  // namespace

Tracing::Tracing(TileId tile, Chart chart, uint32_t extent, uint32_t margin, double tolerance)
    : chart_(chart),
      degrees_(tile.degrees(double(margin) / extent)),
      units_(Box{0, 0, double(extent), double(extent)}.grown(margin)),
      inside_(to_grid(degrees_)),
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

Vertex Tracing::units_of(const Vertex& degrees) const {
  return {column_at(degrees.x) * world_ - corner_.x, south_of(degrees.y)};
}

// It is put on the turn of the earth that is nearest to `beside`.
std::optional<Tracing::Point> Tracing::point_at(const Vertex& stored, double beside) const {
  const std::optional<Vertex> degrees = chart_.show(stored);
  if (!degrees) return std::nullopt;
  return Point{stored, turned(units_of(*degrees), beside)};
}

Vertex Tracing::turned(Vertex units, double beside) const {
  constexpr double kOverHalf = 0.501;
  if (std::abs(units.x - beside) > kOverHalf * world_)
    units.x += world_ * whole_units((beside - units.x) / world_);
  return units;
}

// Appends the rest of an edge that is straight in stored coordinates, bent as far as the tile can show that.
void Tracing::follow(const Point& from, Point to, int halvings_left, Path& path) const {
  constexpr double kStraight = 1.0 / 40'000;  // Of the world.
  const Vertex& start = from.units;
  const double length =
      std::max(std::abs(to.stored.x - from.stored.x), std::abs(to.stored.y - from.stored.y));
  // The ends of an edge all the way round the world are shown at one place too.
  const double longest = chart_.system().geographic ? 1 : 100'000;
  const bool is_short = side_of(envelope(start, to.units)) < kStraight * world_ && length < longest;
  const std::optional<Point> middle =
      is_short || halvings_left == 0 ? std::nullopt : point_at(midpoint(from.stored, to.stored), start.x);
  if (middle) {
    spend(1us);
    to.units = turned(to.units, middle->units.x);
    const double bend = side_of(envelope(midpoint(start, to.units), middle->units));
    const Box reach = envelope(start, to.units).grown(2 * bend);
    // Wherever it lies, only its halves tell on which turn so long an edge ends.
    const bool is_long = std::abs(middle->units.x - start.x) > world_ / 4;
    if (is_long || (bend > 1 && !turns_touching(reach).empty())) {
      follow(from, *middle, halvings_left - 1, path);
      return follow({middle->stored, path.back()}, to, halvings_left - 1, path);
    }
  }
  path.push_back(to.units);
}

// How far east to move a box for it to touch the tile.
boost::container::static_vector<double, 3> Tracing::turns_touching(const Box& box) const {
  boost::container::static_vector<double, 3> turns;
  if (box.max_y < units_.min_y || box.min_y > units_.max_y) return turns;
  for (double turn = std::ceil((units_.min_x - box.max_x) / world_) * world_;
       box.min_x + turn <= units_.max_x && turns.size() < 3; turn += world_)
    turns.push_back(turn);
  return turns;
}

// A projection may go on across the antimeridian, or round a pole. Empty if a vertex is shown nowhere.
Figure Tracing::projected(const Figure& stored, int halvings) const {
  constexpr size_t kMostBends = 1 << 19;  // With more, each edge is bent less finely.
  size_t bends = 0;
  Figure figure;
  for (const Geometry& part : stored.parts) {
    Geometry shown{part.type, {}, {}};
    double beside = world_ / 2 - corner_.x;  // For holes, the middle of the shell.
    for (const Path& vertices : part.paths) {
      Path path;
      for (size_t i = 0; i < vertices.size(); ++i) {
        const std::optional<Point> next = point_at(vertices[i], i == 0 ? beside : path.back().x);
        if (!next) return {};
        const size_t before = path.size();
        i == 0 ? path.push_back(next->units) : follow({vertices[i - 1], path.back()}, *next, halvings, path);
        bends += path.size() - before - 1;
        if (bends > kMostBends && halvings > 1) return projected(stored, halvings / 2);
      }
      const bool is_ring = part.type == GeometryType::polygon;
      if (is_ring && !goes_round(path)) path.back() = path.front();
      if (const Box box = bounds_of(path); shown.paths.empty()) beside = std::midpoint(box.min_x, box.max_x);
      shown.paths.push_back(std::move(path));
    }
    if (part.type == GeometryType::polygon && goes_round(shown.paths.front())) {
      figure.is_clipped = true;
      figure.parts.push_back(unrolled(part.paths.front(), std::move(shown.paths)));
      continue;
    }
    if (part.type == GeometryType::polygon)
      std::erase_if(shown.paths, [&](const Path& hole) { return goes_round(hole); });
    Box bounds = bounds_of(shown.paths.front());
    for (const Path& hole : std::span(shown.paths).subspan(1)) bounds = bounds.merged(bounds_of(hole));
    figure.is_clipped |= !units_.contains(bounds);
    for (const double turn : turns_touching(bounds))
      for_each_vertex(figure.parts.emplace_back(shown), [&](Vertex& vertex) { vertex.x += turn; });
  }
  return figure;
}

bool Tracing::goes_round(const Path& ring) const {
  return std::abs(ring.back().x - ring.front().x) > world_ / 2;
}

// A polygon round a pole has no ends in this projection. So its rings are repeated for each turn of the earth
// that the tile can show, and those that go round are closed outside the tile.
Geometry Tracing::unrolled(const Path& stored_shell, std::vector<Path> rings) const {
  const Box stored = bounds_of(stored_shell);
  const std::optional<Point> middle =
      point_at(midpoint({stored.min_x, stored.min_y}, {stored.max_x, stored.max_y}), 0);
  const double inside = middle ? middle->units.y : rings.front().front().y;
  const double pole = (inside + corner_.y < world_ / 2 ? -2 * world_ : 3 * world_) - corner_.y;
  Geometry polygon{GeometryType::polygon, {}, {}};
  for (Path& ring : rings) {
    const bool is_round = goes_round(ring);
    if (is_round && ring.back().x < ring.front().x) std::ranges::reverse(ring);
    const Box box = bounds_of(ring);
    Path repeated;
    for (double turn = std::ceil((units_.min_x - 1 - box.max_x) / world_) * world_;
         box.min_x + turn <= units_.max_x + 1; turn += world_) {
      spend(10ns * ring.size());
      if (!repeated.empty()) repeated.pop_back();
      for (const Vertex& vertex : ring) repeated.push_back({vertex.x + turn, vertex.y});
      if (!is_round) polygon.paths.push_back(std::exchange(repeated, {}));
    }
    if (!is_round) continue;
    const Vertex first = repeated.front(), last = repeated.back();
    repeated.insert(repeated.end(), {{last.x, pole}, {first.x, pole}, first});
    polygon.paths.push_back(std::move(repeated));
  }
  return polygon;
}

void Tracing::trace(Feature feature, std::vector<Figure>& figures) const {
  figures.resize(1);
  figures.front().parts.resize(1);
  if (!unpack_lone_path(feature, figures.front().parts.front())) figures = figures_of(feature.geometry());
  const GridBox box = feature.box();
  const bool in_degrees = chart_.epsg() == kWgs84;
  const bool is_inside = inside_.min_x < box.min_x && box.max_x < inside_.max_x &&
                         inside_.min_y < box.min_y && box.max_y < inside_.max_y;
  for (Figure& figure : figures) {
    bool is_clipped = in_degrees && !is_inside;
    const bool is_plain = in_degrees && !has_stray_holes(figure, degrees_);
    if (is_plain && is_clipped)
      clip(figure, degrees_);  // Where its edges are straight. That also spares work.
    if (is_plain && !has_a_long_slope(figure)) {
      for (Geometry& part : figure.parts) {
        for (Path& path : part.paths) {
          for (Vertex& vertex : path) vertex = units_of(vertex);
        }
      }
    } else {
      figure = projected(figure);
      is_clipped |= figure.is_clipped;
      if (!is_plain) settle_stray_holes(figure, units_);
      clip(figure, units_);
    }
    simplify(figure, tolerance_);
    if (fits_) fit_to_units(figure);
    figure.is_clipped = is_clipped;
  }
  std::erase_if(figures, std::mem_fn(&Figure::empty));
}

}  // namespace varde::tile
