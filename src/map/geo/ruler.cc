#include "map/geo/ruler.h"

#include <geodesic.h>

#include <numbers>

#include "base/effort.h"
#include "map/geo/area.h"

namespace varde {
namespace {

constexpr double kRadius = 6'378'137, kFlattening = 1 / 298.257223563;
constexpr double kEccentricity2 = kFlattening * (2 - kFlattening);
constexpr double kLeastRadius = kRadius * (1 - kEccentricity2);  // Of curvature, anywhere.
constexpr double kLongestDegree = 111'700;
constexpr double kRadians = std::numbers::pi / 180;

// A point of the azimuthal equidistant map around the origin, so its length is its distance.
struct Offset {
  double east = 0, north = 0;

  Offset operator+(const Offset& other) const { return {east + other.east, north + other.north}; }
  Offset operator-(const Offset& other) const { return {east - other.east, north - other.north}; }
  Offset operator*(double factor) const { return {east * factor, north * factor}; }
  [[nodiscard]] double dot(const Offset& other) const { return east * other.east + north * other.north; }
  [[nodiscard]] double length() const { return std::sqrt(dot(*this)); }
};

// How far along a straight segment the origin is nearest, from 0 to 1.
double foot_of(const Offset& from, const Offset& along) {
  const double ahead = -from.dot(along), length2 = along.dot(along);
  return ahead <= 0 ? 0 : ahead >= length2 ? 1 : ahead / length2;
}

double distance_to_segment(const Offset& from, const Offset& to) {
  return (from + (to - from) * foot_of(from, to - from)).length();
}

std::pair<double, double> sin_and_cos(double angle) {
  constexpr double kSmall = 0.03;  // The series are then exact to the last bit.
  if (std::abs(angle) > kSmall) return {std::sin(angle), std::cos(angle)};
  const double square = angle * angle;
  return {angle * (1 + square * (-1 / 6.0 + square * (1 / 120.0 - square * (1 / 5040.0)))),
          1 + square * (-0.5 + square * (1 / 24.0 + square * (-1 / 720.0 + square * (1 / 40320.0))))};
}

// Of Gauge::rough(). It grows with the fourth power, and is 10 micrometres at 40 km.
double error_of_rough(double metres) { return 1e-6 + 4e-24 * (metres * metres) * (metres * metres); }
constexpr double kRoughIsExact = 40'000;

const geod_geodesic& ellipsoid() {
  static const geod_geodesic wgs84 = [] {
    geod_geodesic made;
    geod_init(&made, kRadius, kFlattening);
    return made;
  }();
  return wgs84;
}

template <class Visit>
void for_each_edge(const Ruler::Outline& outline, const Visit& visit) {
  for (size_t i = 0; i < outline.size(); ++i) {
    if (!outline[i].begins) {
      visit(outline[i - 1], outline[i]);
    } else if (i + 1 == outline.size() || outline[i + 1].begins) {
      visit(outline[i], outline[i]);
    }
  }
}

}  // namespace

// A ruler at work on one thread.
class Ruler::Gauge {
 public:
  struct Edge {
    const Corner *from, *to;
    double at_least;
    std::optional<double> foot;  // How far along the nearest point is, if the plane tells that well enough.
  };
  using Edges = boost::container::small_vector<Edge, 16>;

  explicit Gauge(const Ruler& ruler) : ruler_(ruler) {}

  [[nodiscard]] std::optional<Vertex> show(const Vertex& stored) const {
    std::optional<Vertex> shown = ruler_.converts() ? ruler_.chart_.show(stored) : stored;
    if (shown) shown->y = std::clamp(shown->y, -90.0, 90.0);
    return shown;
  }

  // Along the circle that touches the ellipsoid at the origin and passes through the point.
  [[nodiscard]] Offset rough(const Vertex& degrees) const {
    const auto [sin_east, cos_east] = sin_and_cos((degrees.x - ruler_.degrees_.x) * kRadians);
    const auto [sin_north, cos_north] = sin_and_cos((degrees.y - ruler_.degrees_.y) * kRadians);
    const double sin0 = ruler_.sin_, cos0 = ruler_.cos_;
    const double sin = sin0 * cos_north + cos0 * sin_north, cos = cos0 * cos_north - sin0 * sin_north;
    const double normal = kRadius / std::sqrt(1 - kEccentricity2 * sin * sin);
    const double outwards = normal * cos * cos_east - ruler_.normal_ * cos0;
    const double polewards = (1 - kEccentricity2) * (normal * sin - ruler_.normal_ * sin0);
    const Offset level{normal * cos * sin_east, cos0 * polewards - sin0 * outwards};
    const double down = -(cos0 * outwards + sin0 * polewards), level2 = level.dot(level);
    if (down * down <= 1e-4 * level2) {  // The series of the formula below.
      const double tan2 = level2 > 0 ? down * down / level2 : 0;
      return level * (1 + tan2 * (2 / 3.0 - tan2 * (2 / 15.0)));
    }
    if (level2 < 1e-6) return std::abs(down) < 1 ? level : Offset{0, kHalfRoundTheEarth};
    const double across = std::sqrt(level2);
    return level * ((level2 + down * down) * std::atan2(down, across) / (down * across));
  }

  [[nodiscard]] Offset exact(const Vertex& degrees) const {
    if (const Offset near = rough(degrees); near.dot(near) < kRoughIsExact * kRoughIsExact) return near;
    double metres = 0, azimuth = 0;
    geod_inverse(&ellipsoid(), ruler_.degrees_.y, ruler_.degrees_.x, degrees.y, degrees.x, &metres, &azimuth,
                 nullptr);
    return {metres * std::sin(azimuth * kRadians), metres * std::cos(azimuth * kRadians)};
  }

  // These two list the edges that may hold the nearest point, and return a distance that it is within. The
  // first gives up if that is beyond the plane's range.
  std::optional<double> sift_on_plane(const Outline& stored, Edges& edges) const {
    const Plane& plane = ruler_.plane_;
    if (plane.range == 0) return std::nullopt;
    charge(Duration(10ns) * stored.size());
    const Vertex origin = *ruler_.origin_;
    const auto flat = [&](const Corner& corner) {
      return Offset{(corner.x - origin.x) * plane.x_scale, (corner.y - origin.y) * plane.y_scale};
    };
    double within = plane.at_least(plane.range), beyond2 = plane.range * plane.range;
    bool bounded = false;
    for_each_edge(stored, [&](const Corner& from, const Corner& to) {
      const Offset start = flat(from), along = flat(to) - start;
      const double foot = foot_of(start, along);
      const Offset nearest = start + along * foot;
      if (nearest.dot(nearest) >= beyond2) return;
      const double metres = nearest.length(), at_most = metres + plane.slack(metres);
      // If the plane's directions are wrong by a small angle, the distance to its foot is wrong by the square
      // of that. And an edge that plainly leads away is nearest at its end.
      const double angle = plane.linear + 2 * plane.quadratic * metres;
      const double away = nearest.dot(along), margin = 3 * (angle * metres + plane.fixed);
      const bool tells = (plane.linear == 0 && metres * angle * angle < 1e-5) ||
                         ((foot == 0 || foot == 1) && away * away >= margin * margin * along.dot(along));
      edges.push_back({&from, &to, plane.at_least(metres), tells ? std::optional(foot) : std::nullopt});
      if (at_most >= within) return;
      bounded = true;
      within = at_most;
      if (const double beyond = within + 2 * plane.slack(within); plane.at_least(beyond) > within)
        beyond2 = beyond * beyond;
    });
    return bounded ? std::optional(within) : std::nullopt;
  }

  double sift_roughly(const Outline& stored, Edges& edges) const {
    charge(Duration(!ruler_.converts() ? 150ns : 1us) * stored.size());
    double within = INFINITY;
    std::pair<const Corner*, Point> last{};
    std::optional<Anchor> anchor;
    for_each_edge(stored, [&](const Corner& from, const Corner& to) {
      const Point start = last.first == &from ? last.second : point_at({from.x, from.y}, false);
      last = {&to, &to == &from ? start : point_at({to.x, to.y}, false)};
      const Piece piece = piece_between(start, last.second, false);
      const auto [bias, error] = correction_for(piece, anchor);
      const double at_least = piece.at_least + bias - error;
      within = std::min(within, piece.at_most + bias + error);
      if (at_least <= within) edges.push_back({&from, &to, at_least});
    });
    return within;
  }

  // Halves the pieces that may hold the nearest point, nearest first, until each is a parabola on the map.
  [[nodiscard]] double measure(const Edges& edges, double within) const {
    constexpr size_t kLeastHalvings = 2000, kHalvingsForAnEdge = 8;
    double nearest = kHalfRoundTheEarth;
    std::vector<Piece> curved;
    const auto add = [&](const Point& from, const Point& to) {
      const Piece piece = piece_between(from, to, true);
      nearest = std::min(nearest, piece.at_most);
      if (piece.at_least >= nearest) return;
      if (piece.is_parabola) {
        nearest = std::min(nearest, distance_to_parabola(piece));
      } else {
        curved.push_back(piece);
        std::ranges::push_heap(curved, std::greater(), &Piece::at_least);
      }
    };
    size_t halvings = kLeastHalvings;
    const Corner* measured = nullptr;
    const bool is_cheap = !ruler_.converts() && within < kRoughIsExact;
    for (const Edge& edge : edges) {
      if (edge.at_least > std::min(within, nearest)) continue;
      const Corner &from = *edge.from, &to = *edge.to;
      if (edge.foot) {
        if (*edge.foot == 0 && &from == measured) continue;
        if (*edge.foot == 1) measured = &to;
        charge(is_cheap ? 50ns : 1us);
        const Vertex foot{std::lerp(from.x, to.x, *edge.foot), std::lerp(from.y, to.y, *edge.foot)};
        if (const std::optional<Vertex> shown = show(foot))
          nearest = std::min(nearest, exact(*shown).length());
        continue;
      }
      charge(is_cheap ? 200ns : 3us);
      halvings += kHalvingsForAnEdge;
      const Point start = point_at({from.x, from.y}, true);
      add(start, &to == &from ? start : point_at({to.x, to.y}, true));
    }
    // Only an edge that circles the origin uses them up, and any point of that will do.
    for (; halvings > 0 && !curved.empty() && curved.front().at_least < nearest; --halvings) {
      std::ranges::pop_heap(curved, std::greater(), &Piece::at_least);
      const Piece piece = curved.back();
      curved.pop_back();
      charge(2us);
      add(piece.from, piece.middle);
      add(piece.middle, piece.to);
    }
    return nearest;
  }

 private:
  struct Point {
    Vertex stored;
    std::optional<Offset> offset;  // Absent if it is shown nowhere.
    double longitude = 0;
  };
  struct Piece {
    Point from, middle, to;
    double at_least = 0, at_most = kHalfRoundTheEarth;
    bool is_parabola = false;
  };

  struct Anchor {
    Offset rough;
    double bias;  // The true distance less the rough one.
  };

  // What to add to a rough piece's distances, and how wrong they may then be. Far away the rough ones are
  // wrong by more than a feature is wide. But that changes slowly, so one geodesic corrects them for all
  // around it.
  std::pair<double, double> correction_for(const Piece& piece, std::optional<Anchor>& anchor) const {
    constexpr double kAround = 1000, kFarthest = 15'000'000;
    const double metres = piece.at_most, error = error_of_rough(metres);
    if (metres < kRoughIsExact || metres > kFarthest || !piece.from.offset || !piece.middle.offset ||
        !piece.to.offset)
      return {0, error};
    const Offset &from = *piece.from.offset, &middle = *piece.middle.offset, &to = *piece.to.offset;
    const double length = 2 * ((middle - from).length() + (to - middle).length());
    if (length > kAround) return {0, error};
    if (!anchor || (from - anchor->rough).length() > kAround) {
      charge(1500ns);
      anchor = {from, exact(*show(piece.from.stored)).length() - from.length()};
    }
    return {anchor->bias, 1e-5 + 8 * error / metres * ((from - anchor->rough).length() + length)};
  }

  [[nodiscard]] Point point_at(const Vertex& stored, bool exactly) const {
    const std::optional<Vertex> shown = show(stored);
    if (!shown) return {stored};
    return {stored, exactly ? exact(*shown) : rough(*shown), shown->x};
  }

  [[nodiscard]] Piece piece_between(const Point& from, const Point& to, bool exactly) const {
    constexpr double kLongestSimple = 2'000'000, kNearTheAntipode = 18'000'000;
    const bool single = from.stored.x == to.stored.x && from.stored.y == to.stored.y;
    Piece piece{from, single ? from : point_at(midpoint(from.stored, to.stored), exactly), to};
    int shown = 0;
    for (const Point* point : {&piece.from, &piece.middle, &piece.to}) {
      if (!point->offset) continue;
      ++shown;
      piece.at_most = std::min(piece.at_most, point->offset->length());
    }
    if (shown == 0 || single) piece.at_least = piece.at_most;
    if (shown < 3 || single) return piece;

    const Offset &a = *from.offset, &b = *to.offset;
    const double bulge = (*piece.middle.offset - (a + b) * 0.5).length();
    const double length = (b - a).length() + 4 * bulge;
    // A piece that is shaped like an S, as across the equator, has its middle on the chord.
    const double twist = length * length * length / (kRadius * kRadius);
    const double turns =
        std::abs(from.longitude - piece.middle.longitude) + std::abs(piece.middle.longitude - to.longitude);
    const double at_least = distance_to_segment(a, b) - 2 * bulge - twist;
    // The map tears at the antipode, and three points do not show a loop round a pole.
    const bool simple = length < kLongestSimple && (turns < 90 || bulge <= length / 100);
    if (simple) piece.at_least = std::max(at_least, 0.0);
    if (piece.at_most > kNearTheAntipode && turns < 90)
      piece.at_least = std::max(piece.at_least, piece.at_most - ground_length(piece));
    const double tolerance = 1e-6 + 1e-9 * piece.at_most;
    piece.is_parabola =
        length <= tolerance || (simple && bulge * bulge <= tolerance * length && twist <= 50 * tolerance);
    return piece;
  }

  // Generously, of a piece that does not go round a pole.
  [[nodiscard]] double ground_length(const Piece& piece) const {
    const Vertex from = *show(piece.from.stored), middle = *show(piece.middle.stored),
                 to = *show(piece.to.stored);
    return 2 * kLongestDegree * (ground_distance(from, middle) + ground_distance(middle, to));
  }

  static double distance_to_parabola(const Piece& piece) {
    const Offset &a = *piece.from.offset, chord = *piece.to.offset - a;
    const Offset bulge = (*piece.middle.offset - a - chord * 0.5) * 4;
    const auto at = [&](double t) { return a + (chord + bulge * (1 - t)) * t; };
    double t = foot_of(a, chord);
    for (int i = 0; i < 3; ++i) {  // Newton's method.
      const Offset tangent = chord + bulge * (1 - 2 * t);
      const double curvature = tangent.dot(tangent) - 2 * at(t).dot(bulge);
      if (curvature <= 0) break;
      const double last = std::exchange(t, std::clamp(t - at(t).dot(tangent) / curvature, 0.0, 1.0));
      if (std::abs(t - last) < 1e-5) break;
    }
    return at(t).length();
  }

  const Ruler& ruler_;
};

Ruler::Ruler(const Vertex& degrees, const Chart& chart)
    : degrees_(degrees),
      chart_(chart),
      sin_(std::sin(degrees.y * kRadians)),
      cos_(std::cos(degrees.y * kRadians)),
      normal_(kRadius / std::sqrt(1 - kEccentricity2 * sin_ * sin_)) {
  if (!converts()) {
    origin_ = degrees;
    plane_ = plane_of_degrees();
  } else {
    charge(20us);
    origin_ = chart.place(degrees);
    for (const double radius : {100'000, 3'000}) {
      if (origin_ && plane_.range == 0) plane_ = sampled_plane(radius);
    }
  }
  if (origin_) origin_cell_ = to_grid(Box{origin_->x, origin_->y, origin_->x, origin_->y});
}

// A degree of longitude shrinks with the distance from the axis, by at most a metre for each metre.
Ruler::Plane Ruler::plane_of_degrees() const {
  constexpr double kWidest = 300'000;
  const double from_axis = normal_ * cos_, x_scale = from_axis * kRadians;
  const double along_meridian = normal_ * (1 - kEccentricity2) / (1 - kEccentricity2 * sin_ * sin_);
  const double range = std::min({kWidest, from_axis / 10, (180 - std::abs(degrees_.x)) * x_scale});
  if (range < 1) return {};
  return {x_scale, along_meridian * kRadians, range, 1e-5, 0, 0.5 / from_axis};
}

// Takes the scales from two short steps, and the error from a ring. There is none where the projection tears
// or ends within the ring, or is too far from square.
Ruler::Plane Ruler::sampled_plane(double radius) const {
  constexpr int kSamples = 8;
  const System& system = chart_.system();
  const Gauge gauge(*this);
  const auto offset_of = [&](const Vertex& stored) -> std::optional<Offset> {
    const std::optional<Vertex> shown = gauge.show(stored);
    return shown ? std::optional(gauge.rough(*shown)) : std::nullopt;
  };
  const Vertex& origin = *origin_;
  const double step = system.geographic ? 0.001 : 100;
  const auto centre = offset_of(origin), east = offset_of({origin.x + step, origin.y}),
             north = offset_of({origin.x, origin.y + step});
  if (!centre || !east || !north) return {};
  Plane plane{(*east - *centre).length() / step, (*north - *centre).length() / step, 0.75 * radius,
              1e-3 + centre->length() + chart_.largest_jump() * kLongestDegree};
  if (plane.x_scale == 0 || plane.y_scale == 0) return {};
  for (int i = 0; i < kSamples; ++i) {
    const double angle = 2 * std::numbers::pi * i / kSamples;
    const Vertex sample{origin.x + radius * std::cos(angle) / plane.x_scale,
                        origin.y + radius * std::sin(angle) / plane.y_scale};
    if (system.geographic &&
        (std::abs(sample.x) > system.half_turn || std::abs(sample.y) > system.half_turn / 2))
      return {};
    const std::optional<Offset> offset = offset_of(sample);
    if (!offset || !chart_.holds(sample)) return {};
    plane.linear = std::max(plane.linear, 1e-4 + 3 * std::abs(offset->length() / radius - 1));
  }
  return plane.linear < 0.25 ? plane : Plane{};
}

double Ruler::to(const Outline& stored, double enough) const {
  const Gauge gauge(*this);
  Gauge::Edges edges;
  std::optional<double> within = gauge.sift_on_plane(stored, edges);
  if (!within) {
    edges.clear();
    within = gauge.sift_roughly(stored, edges);
  }
  const auto is_far = [&](const Gauge::Edge& edge) { return edge.at_least > enough; };
  return std::ranges::all_of(edges, is_far) ? kHalfRoundTheEarth : gauge.measure(edges, *within);
}

Duration Ruler::cost(const GridBox& stored, size_t bytes) const {
  const bool projected = converts();
  if (flat_to_farthest(stored) < plane_.range / 2)
    return (projected ? 2us : 200ns) + per_kilobyte(4us, bytes);
  return (projected ? 8us : 4us) + per_kilobyte(projected ? 300us : 50us, bytes);
}

// The distance to the box's centre, less and plus its radius on the ground.
std::pair<double, double> Ruler::span_of(const GridBox& stored) const {
  constexpr std::pair kUnknown{0.0, kHalfRoundTheEarth};
  const Gauge gauge(*this);
  Box box = from_grid(stored);
  double radius = 0;
  if (!converts()) {
    charge(80ns);
    if (!box.touches(kWorld.grown(1))) return {kHalfRoundTheEarth, kHalfRoundTheEarth};
    box = box.clipped(kWorld.grown(1));
    const double widest =
        std::cos(std::min(std::abs(std::clamp(0.0, box.min_y, box.max_y)), 90.0) * kRadians);
    radius = Offset{(box.max_x - box.min_x) * widest, box.max_y - box.min_y}.length() * kLongestDegree / 2;
  }
  const std::optional<Vertex> centre = gauge.show(midpoint({box.min_x, box.min_y}, {box.max_x, box.max_y}));
  if (!centre) return kUnknown;
  if (converts()) {
    charge(3us);
    // No projection bends so much within a small box that its corners are far from being the farthest points.
    const double side = std::max(box.max_x - box.min_x, box.max_y - box.min_y);
    if (side > (chart_.system().geographic ? 10 : 1'000'000)) return kUnknown;
    const Ruler from_centre(*centre);
    const Gauge around(from_centre);
    for (const Vertex& corner : {Vertex{box.min_x, box.min_y}, Vertex{box.max_x, box.min_y},
                                 Vertex{box.max_x, box.max_y}, Vertex{box.min_x, box.max_y}}) {
      const std::optional<Vertex> shown = gauge.show(corner);
      if (!shown) return kUnknown;
      radius = std::max(radius, 1.25 * around.rough(*shown).length());
    }
    radius += chart_.largest_jump() * kLongestDegree;
  }
  double metres = gauge.rough(*centre).length(), error = error_of_rough(metres);
  // From far away that is more than a town is wide, and no box in it could be told from another.
  if (error > std::max(radius, 1.0)) {
    charge(1500ns);
    metres = gauge.exact(*centre).length();
    error = 1e-8 * metres;
  }
  radius += error + 1e-3;
  return {std::max(metres - radius, 0.0), std::min(metres + radius, kHalfRoundTheEarth)};
}

std::optional<Box> Ruler::cover_if_cheap(double metres) const {
  const double flat = metres + 2 * plane_.slack(metres) + 1e-3;
  if (flat >= plane_.range || plane_.at_least(flat) <= metres) return std::nullopt;
  const double across = flat / plane_.x_scale, up = flat / plane_.y_scale;
  return Box{origin_->x - across, origin_->y - up, origin_->x + across, origin_->y + up};
}

Box Ruler::cover(double metres) const {
  if (const std::optional<Box> box = cover_if_cheap(metres)) return *box;
  // Nothing is nearer on the ellipsoid than on a sphere of its least radius.
  const double angle = (metres + 1e-3) / kLeastRadius, up = angle / kRadians;
  Box degrees{-181, std::max(degrees_.y - up, -91.0), 181, std::min(degrees_.y + up, 91.0)};
  if (std::abs(degrees_.y) + up < 89.999) {
    const double across = std::asin(std::sin(angle) / cos_) / kRadians;
    degrees.min_x = degrees_.x - across;
    degrees.max_x = degrees_.x + across;
  }
  if (converts()) charge(100us);
  const Result<Area> area = Area::of(degrees, {.storage = chart_.epsg()});
  return area ? area->cover() : kWholePlane;
}

}  // namespace varde
