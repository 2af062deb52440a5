#include "map/tile/figure.h"

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "map/geo/edges.h"
#include "map/geo/exact.h"
#include "map/geo/geos.h"
#include "map/tile/raster.h"

namespace varde::tile {
namespace {

using namespace geos;

constexpr size_t kFewVertices = 12;  // Not worth simplifying.
constexpr size_t kShortRing = 40;    // Quicker to check here than to hand to GEOS.
// Rounding makes a long, jagged shore cross itself, and repairing that takes some 20 µs a vertex.
constexpr size_t kManyVertices = 512;
constexpr double kHalfAPixel = 8;  // Of 256 across.
constexpr size_t kMostCrossings = 5000, kManySteps = 4096;
constexpr double kTiny = 4;       // A flawed polygon of this size becomes its box.
constexpr size_t kStretch = 128;  // Simplifying can take the square of a path's length.
constexpr Duration kCall = 2us, kVertex = 100ns, kOverlay = 50us, kOverlaidVertex = 2us, kCrossing = 25us;
constexpr Duration kLongestRepair = 20ms, kLongestCheck = 500ms;

size_t vertices_in(const Figure& figure) {
  size_t count = 0;
  for (const Geometry& part : figure.parts) {
    for (const Path& path : part.paths) count += path.size();
  }
  return count;
}

Owned<GEOSGeometry> built(const Figure& figure) {
  spend(kCall + kVertex * vertices_in(figure));
  std::vector<GEOSGeometry*> parts;
  parts.reserve(figure.parts.size());
  for (const Geometry& part : figure.parts) parts.push_back(build(part));
  const int multiple = GEOS_MULTIPOINT - 1 + static_cast<int>(figure.kind());
  return Owned<GEOSGeometry>(
      GEOSGeom_createCollection_r(Geos::handle(), multiple, parts.data(), parts.size()));
}

// Takes what GEOS returned in place of the figure. False, and no change, if that is a failure.
bool replace(Figure& figure, GEOSGeometry* result) {
  const Owned<GEOSGeometry> owned(result);
  spend({});
  if (!owned) return false;
  const GeometryType type = figure.parts.front().type;
  figure.parts.clear();
  append_primitives(result, figure.parts);
  std::erase_if(figure.parts, [&](const Geometry& part) { return part.type != type; });
  return true;
}

bool is_valid(const Figure& polygons) {
  if (const std::vector<Path>& rings = polygons.parts.front().paths;
      polygons.parts.size() == 1 && rings.size() == 1 && rings.front().size() <= kShortRing) {
    const Path& ring = rings.front();
    const size_t edges = ring.size() - 1;
    for (size_t i = 0; i + 2 < edges; ++i) {
      const Box box = envelope(ring[i], ring[i + 1]);
      for (size_t j = i + 2; j < (i == 0 ? edges - 1 : edges); ++j) {
        if (box.touches(envelope(ring[j], ring[j + 1])) &&
            segments_touch(ring[i], ring[i + 1], ring[j], ring[j + 1]))
          return false;
      }
    }
    return twice_the_area(ring) != 0;
  }
  // GEOS compares the same pairs of edges, but spends nothing on them.
  if (vertices_in(polygons) > kManyVertices) {
    const Geometry all{GeometryType::multi_polygon, {}, polygons.parts};
    const auto crossings = [&] { return Edges(all).contacts(1).crossings; };
    if (spending_at_most(kLongestCheck + kOverlaidVertex * vertices_in(polygons), crossings) != 0U)
      return false;
  }
  return GEOSisValid_r(Geos::handle(), built(polygons).get()) == 1;
}

void become_box(Figure& polygons) {
  Box box = polygons.bounds();
  box.max_x = std::max(box.max_x, box.min_x + 1);
  box.max_y = std::max(box.max_y, box.min_y + 1);
  polygons.parts = {Geometry::rectangle(box)};
}

// The result may be empty, and have new vertices anywhere.
bool make_valid(Figure& polygons) {
  const Geometry all{GeometryType::multi_polygon, {}, polygons.parts};
  const Duration overlay = kOverlay + kOverlaidVertex * vertices_in(polygons);
  const auto is_bearable = spending_at_most(kLongestRepair + 2 * overlay, [&] {
    spend(overlay + kCrossing * Edges(all).contacts(kMostCrossings).touches);
    return true;
  });
  if (!is_bearable) return false;
  GEOSContextHandle_t geos = Geos::handle();
  const Owned<GEOSMakeValidParams> method(GEOSMakeValidParams_create_r(geos));
  GEOSMakeValidParams_setMethod_r(geos, method.get(), GEOS_MAKE_VALID_STRUCTURE);
  GEOSMakeValidParams_setKeepCollapsed_r(geos, method.get(), 0);
  return replace(polygons, GEOSMakeValidWithParams_r(geos, built(polygons).get(), method.get()));
}

// Douglas and Peucker's method. Moves the vertices that stay, of those after `from` and up to `to`, to `out`.
Vertex* thin_out(const Vertex* from, const Vertex* to, double tolerance, Vertex* out) {
  const Vertex start = *from;
  const double east = to->x - start.x, south = to->y - start.y, length = east * east + south * south;
  const double per_length = length > 0 ? 1 / length : 0;
  double worst = tolerance * tolerance;
  const Vertex* furthest = nullptr;
  for (const Vertex* vertex = from + 1; vertex < to; ++vertex) {
    const double x = vertex->x - start.x, y = vertex->y - start.y;
    const double along = std::clamp((x * east + y * south) * per_length, 0.0, 1.0);
    const double off_x = x - along * east, off_y = y - along * south, off = off_x * off_x + off_y * off_y;
    furthest = off > worst ? vertex : furthest;
    worst = std::max(worst, off);
  }
  if (furthest != nullptr) return thin_out(furthest, to, tolerance, thin_out(from, furthest, tolerance, out));
  *out = *to;
  return out + 1;
}

void simplify_path(Path& path, double tolerance) {
  // Most vertices of a finely drawn line are close to the one before, and this is much quicker.
  const Vertex last = path.back();
  const auto are_close = [&](const Vertex& a, const Vertex& b) {
    return std::max(std::abs(a.x - b.x), std::abs(a.y - b.y)) < tolerance;
  };
  path.erase(std::unique(path.begin(), path.end(), are_close), path.end());
  if (path.size() == 1 || path.back() != last) path.push_back(last);
  if (path.size() <= kFewVertices) return;
  Vertex* end = path.data() + 1;
  for (size_t first = 0; first + 1 < path.size(); first += kStretch) {
    const size_t edges = std::min(kStretch, path.size() - 1 - first);
    spend(kVertex * edges);
    end = thin_out(&path[first], &path[first + edges], tolerance, end);
  }
  path.resize(end - path.data());
}

Vertex rounded(const Vertex& vertex) { return {whole_units(vertex.x), whole_units(vertex.y)}; }

void fit_path(Path& path) {
  for (Vertex& vertex : path) vertex = rounded(vertex);
  path.erase(std::unique(path.begin(), path.end(),
                         [](const Vertex& a, const Vertex& b) { return a.x == b.x && a.y == b.y; }),
             path.end());
}

// It drops what collapses.
void round_paths(Figure& figure) {
  const Kind kind = figure.kind();
  const size_t fewest = kind == Kind::area ? 4 : static_cast<size_t>(kind);
  for (Geometry& part : figure.parts) {
    for (Path& path : part.paths) fit_path(path);
    const auto has_collapsed = [&](const Path& path) { return path.size() < fewest; };
    if (has_collapsed(part.paths.front())) part.paths.clear();
    std::erase_if(part.paths, has_collapsed);
  }
  std::erase_if(figure.parts, [](const Geometry& part) { return part.paths.empty(); });
}

// A tangle that cannot be repaired quickly is drawn on a grid.
void repair(Figure& polygons) {
  if (side_of(polygons.bounds()) <= kTiny) return become_box(polygons);
  Figure mended = polygons;
  if (vertices_in(mended) > kManyVertices) {
    simplify(mended, kHalfAPixel);
    round_paths(mended);
    if (mended.empty() || is_valid(mended)) {
      polygons = std::move(mended);
      return;
    }
  }
  if (make_valid(mended) &&
      (mended.empty() ||
       replace(mended, GEOSGeom_setPrecision_r(Geos::handle(), built(mended).get(), 1, 0)))) {
    polygons = std::move(mended);
  } else {
    rasterize(polygons);
  }
}

// Whether it is made of many cells, as a tangle is once repaired. GEOS takes seconds to unite those, and a
// grid loses little of them.
bool is_a_mosaic(const Figure& polygons) {
  size_t straight = 0;
  for (const Geometry& part : polygons.parts) {
    for (const Path& ring : part.paths) {
      for (size_t i = 1; i < ring.size(); ++i)
        straight += ring[i].x == ring[i - 1].x || ring[i].y == ring[i - 1].y ? 1 : 0;
    }
  }
  return straight > kManySteps && 2 * straight > vertices_in(polygons);
}

// The middle of its box, unless that may be far from it.
Vertex place_on(const Path& path) {
  const Box box = bounds_of(path);
  if (side_of(box) <= kTiny) return midpoint({box.min_x, box.min_y}, {box.max_x, box.max_y});
  const auto length = [&](size_t end) { return side_of(envelope(path[end - 1], path[end])); };
  size_t longest = 1;
  for (size_t end = 2; end < path.size(); ++end) longest = length(end) > length(longest) ? end : longest;
  return midpoint(path[longest - 1], path[longest]);
}

Geometry smallest(Kind kind, const Vertex& at) {
  return kind == Kind::line ? Geometry::line({at, {at.x + 1, at.y}})
                            : Geometry::rectangle({at.x, at.y, at.x + 1, at.y + 1});
}

// One at each place, unless it would touch another.
std::vector<Geometry> smallest_at_each(Kind kind, std::span<const Vertex> places) {
  if (places.size() == 1) return {smallest(kind, places.front())};
  std::vector<Geometry> parts;
  boost::unordered_flat_set<std::pair<int64_t, int64_t>> taken;
  for (const Vertex& place : places) {
    spend(kVertex);
    const auto x = static_cast<int64_t>(place.x), y = static_cast<int64_t>(place.y);
    if (taken.contains({x, y})) continue;
    for (int near = 0; near < 9; ++near) taken.emplace(x - 1 + near % 3, y - 1 + near / 3);
    parts.push_back(smallest(kind, place));
  }
  return parts;
}

}  // namespace

Box bounds_of(const Path& path) {
  Box box = envelope(path.front(), path.front());
  for (const Vertex& vertex : path) box = box.merged({vertex.x, vertex.y, vertex.x, vertex.y});
  return box;
}

Box Figure::bounds() const {
  const Vertex& first = parts.front().paths.front().front();
  Box box = envelope(first, first);
  for (const Geometry& part : parts) {
    for (const Path& path : part.paths) box = box.merged(bounds_of(path));
  }
  return box;
}

double twice_the_area(const Path& ring) {
  double sum = 0;
  for (size_t i = 1; i < ring.size(); ++i) sum += ring[i - 1].x * ring[i].y - ring[i].x * ring[i - 1].y;
  return sum;
}

std::vector<Figure> figures_of(Geometry geometry) {
  std::vector<Figure> figures;
  for_each_primitive(geometry, [&](Geometry& primitive) {
    auto figure = std::ranges::find(figures, static_cast<Kind>(primitive.type), &Figure::kind);
    if (figure == figures.end()) figure = figures.emplace(figure);
    figure->parts.push_back({primitive.type, std::move(primitive.paths), {}});
  });
  return figures;
}

void simplify(Figure& figure, double tolerance) {
  for (Geometry& part : figure.parts) {
    for (Path& path : part.paths) {
      if (path.size() > kFewVertices) simplify_path(path, tolerance);
    }
  }
}

void fit_to_units(Figure& figure) {
  if (figure.empty()) return;
  const Kind kind = figure.kind();
  boost::container::small_vector<Vertex, 1> middles;
  for (const Geometry& part : figure.parts) middles.push_back(rounded(place_on(part.paths.front())));
  round_paths(figure);
  if (kind == Kind::area && !figure.empty() && !is_valid(figure)) repair(figure);
  if (figure.empty()) figure.parts = smallest_at_each(kind, {middles.data(), middles.size()});
}

void unite(Figure& polygons) {
  if (is_a_mosaic(polygons)) return rasterize(polygons);
  spend(kOverlay + kOverlaidVertex * vertices_in(polygons));
  replace(polygons, GEOSUnaryUnionPrec_r(Geos::handle(), built(polygons).get(), 1));
}

}  // namespace varde::tile
