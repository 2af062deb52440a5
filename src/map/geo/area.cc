#include "map/geo/area.h"

#include <array>
#include <cmath>
#include <numbers>

#include "base/allowance.h"
#include "map/geo/exact.h"

namespace varde {
namespace {

using Edge = Area::Edge;

constexpr double kRadian = 180 / std::numbers::pi;
constexpr double kMercatorHalfTurn = std::numbers::pi * 6'378'137;
constexpr double kFlat = 1e-9, kTouching = 2 * kFlat;  // In degrees.
constexpr Box kNowhere{kFar, kFar, kFar, kFar};

// These two are for Web Mercator that is scaled to degrees.
double latitude_of(double north) { return std::atan(std::sinh(north / kRadian)) * kRadian; }
double north_of(double latitude) { return std::asinh(std::tan(latitude / kRadian)) * kRadian; }
double scaled(double metres) { return metres / kMercatorHalfTurn * 180; }

// How far east a system goes before it starts again in the west. Zero if it is a plane.
struct Globe {
  double half_turn = 0;
  bool geographic = false;

  static Result<Globe> of(uint32_t epsg) {
    if (epsg == kWgs84) return Globe{180, true};
    if (epsg == kWebMercator) return Globe{kMercatorHalfTurn, false};
    const System system = TRY(System::of(epsg));
    return system.geographic ? Globe{system.half_turn, true} : Globe{};
  }
};

// The same box with both edges within half a turn, unless it goes all the way round.
Result<Box> on_one_turn(Box box, const Globe& globe) {
  const double half = globe.half_turn;
  if (box.min_y > box.max_y) return Error{Errc::invalid, "the bbox's south edge is above its north edge"};
  if (box.min_x > box.max_x && !globe.geographic)
    return Error{Errc::invalid, "the bbox's west edge is beyond its east edge"};
  if (globe.geographic && (box.min_y > half / 2 || box.max_y < -half / 2))
    return Error{Errc::invalid, "the bbox is beyond a pole; if it is not in degrees, name its CRS"};
  if (half == 0 || std::max(std::abs(box.min_x), std::abs(box.max_x)) <= half) return box;
  if (globe.geographic && (box.min_x > 5 * half || box.max_x < -5 * half))
    return Error{Errc::invalid, "the bbox is far beyond 180 degrees; if it is not in degrees, name its CRS"};
  if (box.max_x - box.min_x >= 2 * half)
    return Box{std::min(box.min_x, -half), box.min_y, std::max(box.max_x, half), box.max_y};
  // An edge on the antimeridian keeps the points on both sides of it.
  const auto turned = [&](double x, double on_antimeridian) {
    const double rest = std::remainder(x, 2 * half);
    return std::abs(rest) == half && std::abs(x) > half ? on_antimeridian : rest;
  };
  return Box{turned(box.min_x, half), box.min_y, turned(box.max_x, -half), box.max_y};
}

Status check_position(const Vertex& vertex, const Frame& frame, const Globe& globe) {
  constexpr double kSlack = 1e-6;  // As much as stored features may overshoot.
  const bool possible = globe.geographic
                            ? std::abs(vertex.x) <= globe.half_turn + kSlack &&
                                  std::abs(vertex.y) <= globe.half_turn / 2 + kSlack
                            : frame.epsg == frame.storage || std::abs(vertex.x) <= 3 * globe.half_turn;
  if (possible) return Done{};
  return fail(Errc::invalid, "east {}, north {} is not a position in EPSG:{}; check its CRS and axis order",
              vertex.x, vertex.y, frame.epsg);
}

bool comes_near(const Edge& edge, const Vertex& point) {
  return segment_touches(edge.from, edge.to, envelope(point, point).grown(kTouching));
}

bool comes_near(const Edge& a, const Edge& b) {
  return comes_near(a, b.from) || comes_near(a, b.to) || comes_near(b, a.from) || comes_near(b, a.to) ||
         segments_touch(a.from, a.to, b.from, b.to);
}

// Follows stored paths as they are shown, to tell whether they enter an area. An edge is halved only while it
// is both curved and near the area's boundary.
class Tracer {
 public:
  Tracer(const Chart& chart, bool mercator, const Geometry& shape, std::span<const Edge> boundary)
      : chart_(chart), mercator_(mercator), shape_(shape), boundary_(boundary) {}

  bool enters(const Path& path) {
    constexpr size_t kPiecesAtOnce = 1024;
    Point last = point_at(path.front());
    if (is_inside(last)) return true;
    std::vector<Piece> pieces;
    for (size_t i = path.size() == 1 ? 0 : 1; i < path.size(); ++i) {
      const Point next = point_at(path[i]);
      pieces.push_back(piece_between(std::exchange(last, next), next));
      if (pieces.size() < kPiecesAtOnce && i + 1 < path.size()) continue;
      if (meets(pieces, boundary_, 0)) return true;
      pieces.clear();
    }
    return false;
  }

 private:
  struct Point {
    Vertex stored;
    std::optional<Vertex> shown;
  };
  struct Piece {
    std::array<Point, 3> points;  // Its ends and its middle, shown without a leap at the antimeridian.
    Box reach = kWholePlane;
    bool whole = false;  // All three are shown.
    bool flat = false;
  };

  [[nodiscard]] Point point_at(const Vertex& stored) const {
    spend(10 * kGeometryStep);
    Point point{stored, chart_.show(stored)};
    if (point.shown && mercator_) point.shown->y = north_of(std::clamp(point.shown->y, -90.0, 90.0));
    return point;
  }

  [[nodiscard]] bool is_inside(const Point& point) const {
    return point.shown && in_polygon(shape_, {std::remainder(point.shown->x, 360), point.shown->y});
  }

  [[nodiscard]] Piece piece_between(const Point& from, const Point& to) const {
    // A longer piece may be shaped like an S, with its middle on the chord.
    constexpr double kShort = 0.01;
    constexpr double kNearlyHalfATurn = 170;
    Piece piece{{from, point_at(midpoint(from.stored, to.stored)), to}};
    const auto shown =
        std::ranges::count_if(piece.points, [](const Point& p) { return p.shown.has_value(); });
    if (shown == 0) piece.reach = kNowhere;
    if (shown < 3) return piece;
    Vertex &a = *piece.points[0].shown, &middle = *piece.points[1].shown, &b = *piece.points[2].shown;
    middle.x += 360 * std::round((a.x - middle.x) / 360);
    b.x += 360 * std::round((middle.x - b.x) / 360);
    const Vertex straight = midpoint(a, b);
    const double east = std::abs(middle.x - straight.x), north = std::abs(middle.y - straight.y);
    const double squeeze = mercator_ ? 1 : std::cos(middle.y / kRadian);
    const double length = std::hypot((b.x - a.x) * squeeze, b.y - a.y);
    piece.reach = envelope(a, b).grown(2 * (east + north) + length / 8 + kTouching);
    // Ends half a turn apart do not tell which way round it goes. Its halves will.
    if (std::max(std::abs(middle.x - a.x), std::abs(b.x - middle.x)) > kNearlyHalfATurn)
      piece.reach = {-kFar, piece.reach.min_y, kFar, piece.reach.max_y};
    piece.whole = true;
    piece.flat = length < kShort && std::hypot(east * squeeze, north) < kFlat;
    return piece;
  }

  bool meets(std::span<const Piece> pieces, std::span<const Edge> edges, int depth) {
    constexpr int kMaxDepth = 40;
    Box reach = pieces.front().reach;
    for (const Piece& piece : pieces) reach = reach.merged(piece.reach);
    spend(Duration(10ns) * edges.size());
    std::vector<Edge> near;
    std::ranges::copy_if(edges, std::back_inserter(near),
                         [&](const Edge& edge) { return segment_touches(edge.from, edge.to, reach); });
    if (near.empty()) return false;
    if (const size_t half = pieces.size() / 2; half > 0)
      return meets(pieces.first(half), near, depth) || meets(pieces.subspan(half), near, depth);

    const auto& [points, its_reach, whole, flat] = pieces.front();
    if (!flat && depth < kMaxDepth && --halvings_left_ > 0) {
      const std::array halves{piece_between(points[0], points[1]), piece_between(points[1], points[2])};
      return meets(halves, near, depth + 1);
    }
    if (!whole) return std::ranges::any_of(points, [&](const Point& point) { return is_inside(point); });
    const Edge first{*points[0].shown, *points[1].shown}, second{*points[1].shown, *points[2].shown};
    return std::ranges::any_of(
        near, [&](const Edge& edge) { return comes_near(edge, first) || comes_near(edge, second); });
  }

  const Chart& chart_;
  bool mercator_;
  const Geometry& shape_;
  std::span<const Edge> boundary_;
  int halvings_left_ = 200'000;  // After that pieces count as straight, which bounds the time.
};

}  // namespace

Result<Area> Area::of(Box box, const Frame& frame) {
  if (frame.north_first) box = box.transposed();
  const Globe globe = TRY(Globe::of(frame.epsg));
  box = TRY(on_one_turn(box, globe));
  Area area(frame.epsg, frame.storage);
  if (frame.epsg == kWebMercator && frame.storage != kWebMercator) {
    // It is a box in degrees too. The margin is for rounding.
    area.epsg_ = kWgs84;
    box = Box{scaled(box.min_x), latitude_of(scaled(box.min_y)), scaled(box.max_x),
              latitude_of(scaled(box.max_y))}
              .grown(1e-11);
  }
  area.box_ = box;
  if (area.is_in_storage()) return area;

  if (box.min_x > box.max_x) box.max_x += 360;
  if (box.max_x - box.min_x >= 360) box = {-180, box.min_y, 180, box.max_y};
  area.box_ = box = {box.min_x, std::max(box.min_y, -90.0), box.max_x, std::min(box.max_y, 90.0)};
  TRY(area.lay_out(Geometry::rectangle(box)));
  return area;
}

Result<Area> Area::of(Geometry geometry, const Frame& frame) {
  Area area(frame.epsg, frame.storage);
  const Globe globe = TRY(Globe::of(frame.epsg));
  const bool scale = frame.epsg == kWebMercator && !area.is_in_storage();
  Status possible = Done{};
  for_each_vertex(geometry, [&](Vertex& vertex) {
    if (frame.north_first) std::swap(vertex.x, vertex.y);
    if (possible) possible = check_position(vertex, frame, globe);
    if (scale) vertex = {scaled(vertex.x), scaled(vertex.y)};
  });
  TRY(possible);
  area.box_ = envelope(geometry);
  if (area.is_in_storage()) {
    area.geometry_ = std::move(geometry);
  } else if (std::optional<Box>& box = area.box_) {
    if (scale) box = {box->min_x, latitude_of(box->min_y), box->max_x, latitude_of(box->max_y)};
    TRY(area.lay_out(geometry));
  }
  return area;
}

Status Area::lay_out(const Geometry& shape) {
  constexpr double kReach = 540;  // Of a piece that starts within half a turn.
  turns_.type = GeometryType::collection;
  for (const double turn : {0, -360, 360, -720, 720}) {
    if (box_->max_x + turn < -kReach || box_->min_x + turn > kReach) continue;
    for_each_vertex(turns_.parts.emplace_back(shape), [&](Vertex& vertex) { vertex.x += turn; });
  }
  for_each_primitive(turns_, [&](const Geometry& primitive) {
    for (const Path& path : primitive.paths) {
      for (size_t i = path.size() == 1 ? 0 : 1; i < path.size(); ++i)
        boundary_.push_back({path[i == 0 ? 0 : i - 1], path[i]});
    }
  });
  chart_ = TRY(Chart::of(storage_));
  for_each_primitive(shape, [&](const Geometry& primitive) {
    const Vertex& first = primitive.paths.front().front();
    const Vertex degrees{std::remainder(first.x, 360),
                         epsg_ == kWebMercator ? latitude_of(first.y) : first.y};
    if (const auto anchor = chart_.place(degrees)) anchors_.push_back(*anchor);
  });
  return Done{};
}

Box Area::cover() const {
  if (!box_ || is_in_storage()) return box_.value_or(kNowhere);
  return chart_.cover(*box_).value_or(kNowhere);
}

bool Area::may_touch(const GridBox& stored) const {
  constexpr uint32_t kWithinBlock = (1U << 20) - 1;  // Half a degree, or 65 km.
  constexpr size_t kFewFeatures = 64;
  const GridBox block{stored.min_x & ~kWithinBlock, stored.min_y & ~kWithinBlock, stored.min_x | kWithinBlock,
                      stored.min_y | kWithinBlock};
  // Rather than wait for another thread, it does not know.
  const std::unique_lock lock(memory_->mutex, std::try_to_lock);
  if (!lock || ++memory_->asked <= kFewFeatures || !block.contains(stored) || !kWholeMap.contains(block))
    return true;
  const auto [known, is_new] = memory_->blocks.try_emplace(first_key(block), true);
  if (!is_new) return known->second;
  const Box box = from_grid(block);
  // With a margin for the jumps between datum shifts.
  const Geometry square =
      Geometry::rectangle(box.grown(std::max(box.max_x - box.min_x, box.max_y - box.min_y) / 16));
  // Degrees go on past the antimeridian, where a square can surround the area a turn away from its anchors.
  const System& system = chart_.system();
  const auto held = [&](const Vertex& corner) {
    return chart_.holds(corner) && !(system.geographic && std::abs(corner.x) > system.half_turn);
  };
  return known->second = !std::ranges::all_of(square.paths.front(), held) || touches(square);
}

// If no path of the feature enters the area, each part of the area is wholly inside the feature or outside
// it.
bool Area::touches(const Geometry& stored) const {
  Tracer tracer(chart_, epsg_ == kWebMercator, turns_, boundary_);
  bool entered = false;
  for_each_primitive(stored, [&](const Geometry& primitive) {
    for (const Path& path : primitive.paths) entered = entered || tracer.enters(path);
  });
  if (entered) return true;
  const std::optional<Box> box = envelope(stored);
  return box && std::ranges::any_of(anchors_, [&](const Vertex& anchor) {
           return box->touches(envelope(anchor, anchor)) && in_polygon(stored, anchor);
         });
}

}  // namespace varde
