#include "map/pieces/ground.h"

#include <cmath>
#include <set>

#include "map/feature/geometry_traits.h"
#include "map/feature/json.h"
#include "map/geo/geos.h"

namespace varde {
namespace {

using geos::Geos;
using Area = geos::Owned<GEOSGeometry>;

constexpr Duration kEdge = 40ns;
constexpr double kReachInDegrees = 5e-7, kReachInMetres = 0.05;  // Clients round a cut, or make it on screen.
constexpr double kLevel = 10;     // Features whose heights are further apart lie above one another.
constexpr double kSliver = 0.01;  // Of the smaller of two areas, which neighbours may share by rounding.

// A feature's polygons, or else its lines.
class Ground {
 public:
  explicit Ground(const std::optional<Bytes>& feature) {
    if (!feature) return;
    const Geometry whole = Feature(*feature).geometry();
    for (const GeometryType type : {GeometryType::polygon, GeometryType::line_string}) {
      for_each_primitive(whole, [&](const Geometry& primitive) {
        if (primitive.type == type) shape_.parts.push_back(primitive);
      });
      if (shape_.parts.empty()) continue;
      shape_.type =
          type == GeometryType::polygon ? GeometryType::multi_polygon : GeometryType::multi_line_string;
      break;
    }
    for (const Geometry& part : shape_.parts) {
      for (const Path& path : part.paths) {
        spend(kEdge * path.size());
        for (size_t i = 1; i < path.size(); ++i) edges_.emplace_back(path[i - 1], path[i]);
      }
    }
    for_each_vertex(shape_, [&](const Vertex& vertex) {
      if (!vertex.has_z() || vertex.z == 0) return;  // A GIS writes zero for none.
      lowest_ = std::min(lowest_, vertex.z);
      highest_ = std::max(highest_, vertex.z);
    });
    if (const std::optional<Box> box = envelope(shape_); box && !Box{-360, -90, 360, 90}.contains(*box))
      reach_ = kReachInMetres;
  }

  [[nodiscard]] GeometryType type() const { return shape_.type; }
  [[nodiscard]] bool is_area() const { return shape_.type == GeometryType::multi_polygon; }

  // The share of its length, or of its area, that lies on `whole` and not on `except`.
  double share_on(Ground& whole, Ground& except) {
    if (type() != whole.type() || edges_.empty() || is_above(whole) || whole.is_above(*this)) return 0;
    if (is_area()) {
      Area common = overlay(GEOSIntersection_r, area(), whole.area());
      const double shared = size_of(common);
      if (shared == 0) return 0;
      const double kept =
          except.is_area() ? size_of(overlay(GEOSIntersection_r, valid(common.get()), except.area())) : 0;
      return (shared - kept) / size_of(area());
    }
    double length = 0, shared = 0;
    for (const auto& [from, to] : edges_) {
      const double own = std::hypot(to.x - from.x, to.y - from.y);
      length += own;
      std::vector<double> cuts{0, 1};
      whole.add_cuts({from, to}, cuts);
      except.add_cuts({from, to}, cuts);
      std::ranges::sort(cuts);
      for (size_t i = 1; i < cuts.size(); ++i) {
        const Edge stretch{point_on({from, to}, cuts[i - 1]), point_on({from, to}, cuts[i])};
        if (whole.has_edge(stretch) && (except.is_area() || !except.has_edge(stretch)))
          shared += own * (cuts[i] - cuts[i - 1]);
      }
    }
    return shared == 0 ? 0 : shared / length;
  }

  // Wherever two lines share a stretch, an edge of one begins on the other, and sets off along it.
  bool sets_off_along(Ground& other) const {
    const auto follows = [&](const Vertex& from, const Vertex& to) {
      const double length = std::hypot(to.x - from.x, to.y - from.y);
      const double share = length == 0 ? 0 : std::min(4 * other.reach_ / length, 0.5);
      return share > 0 && other.is_near(from) &&
             other.is_near({from.x + share * (to.x - from.x), from.y + share * (to.y - from.y)});
    };
    return std::ranges::any_of(edges_, [&](const Edge& edge) {
      return follows(edge.first, edge.second) || follows(edge.second, edge.first);
    });
  }

  // Whether it runs from an end that only `whole` has to one that only `except` has, by whatever course.
  [[nodiscard]] bool fills_gap(const Ground& whole, const Ground& except) const {
    const Ends own = ends(), outer = whole.ends(), inner = except.ends();
    if (own.size() != 2 || is_above(whole) || whole.is_above(*this)) return false;
    const auto spans = [&](const auto& far, const auto& near) {
      return outer.count(far) > inner.count(far) && inner.count(near) > outer.count(near);
    };
    return spans(*own.begin(), *own.rbegin()) || spans(*own.rbegin(), *own.begin());
  }

  bool reaches_outline_of(Ground& other) const {
    return std::ranges::any_of(edges_, [&](const Edge& edge) { return other.is_near(edge.first); });
  }

 private:
  using Edge = std::pair<Vertex, Vertex>;

  using Ends = std::multiset<std::pair<double, double>>;

  [[nodiscard]] Ends ends() const {
    Ends all;
    for (const Geometry& line : is_area() ? std::span<const Geometry>() : shape_.parts) {
      spend(4 * kEdge);
      for (const Vertex& end : {line.paths[0].front(), line.paths[0].back()}) all.emplace(end.x, end.y);
    }
    return all;
  }
  [[nodiscard]] bool has_heights() const { return lowest_ <= highest_; }
  [[nodiscard]] bool is_above(const Ground& other) const {
    return has_heights() && other.has_heights() && lowest_ > other.highest_ + kLevel;
  }

  static Area overlay(decltype(GEOSIntersection_r) operation, const Area& a, const Area& b) {
    Area result(a && b ? operation(Geos::handle(), a.get(), b.get()) : nullptr);
    spend({});
    return result;
  }
  // Its polygons only, since an overlay takes no mixture.
  static Area valid(const GEOSGeometry* geometry) {
    const geos::Owned<GEOSMakeValidParams> method(GEOSMakeValidParams_create_r(Geos::handle()));
    GEOSMakeValidParams_setMethod_r(Geos::handle(), method.get(), GEOS_MAKE_VALID_STRUCTURE);
    GEOSMakeValidParams_setKeepCollapsed_r(Geos::handle(), method.get(), 0);
    Geometry polygons{GeometryType::multi_polygon};
    geos::append_primitives(geometry, polygons.parts);
    std::erase_if(polygons.parts, [](const Geometry& part) { return part.type != GeometryType::polygon; });
    const Area built(geos::build(polygons));
    Area result(GEOSMakeValidWithParams_r(Geos::handle(), built.get(), method.get()));
    spend({});
    return result;
  }
  static double size_of(const Area& area) {
    double size = 0;
    if (area) GEOSArea_r(Geos::handle(), area.get(), &size);
    return size;
  }
  const Area& area() {
    if (!area_) area_ = valid(Area(geos::build(shape_)).get());
    return area_;
  }

  bool has_edge(const Edge& edge) {
    return is_near(edge.first) && is_near(edge.second) && is_near(midpoint(edge.first, edge.second));
  }

  static Vertex point_on(const Edge& edge, double share) {
    const auto& [a, b] = edge;
    return {a.x + share * (b.x - a.x), a.y + share * (b.y - a.y)};
  }

  // How far along the edge a point is, if it is within reach.
  [[nodiscard]] std::optional<double> place_on(const Edge& edge, const Vertex& point) const {
    spend(kEdge);
    const auto& [a, b] = edge;
    const double dx = b.x - a.x, dy = b.y - a.y, px = point.x - a.x, py = point.y - a.y;
    const double squared = dx * dx + dy * dy;
    const double along = squared == 0 ? 0 : std::clamp((px * dx + py * dy) / squared, 0.0, 1.0);
    return std::hypot(px - along * dx, py - along * dy) <= reach_ ? std::optional(along) : std::nullopt;
  }

  void for_each_edge_near(const Edge& edge, FunctionRef<void(const Edge&)> visit) {
    const auto box_around = [](const Edge& one) {
      const auto& [a, b] = one;
      return Box{a.x, a.y, a.x, a.y}.merged({b.x, b.y, b.x, b.y});
    };
    for (; indexed_ < edges_.size(); ++indexed_) index_.add(to_grid(box_around(edges_[indexed_])));
    index_.search(to_grid(box_around(edge).grown(reach_)), [&](size_t place) { visit(edges_[place]); });
    spend(4 * kEdge);
  }

  bool is_near(const Vertex& point) {
    bool found = false;
    for_each_edge_near({point, point}, [&](const Edge& own) { found = found || place_on(own, point); });
    return found;
  }

  // Where its vertices lie within another's edge.
  void add_cuts(const Edge& edge, std::vector<double>& cuts) {
    for_each_edge_near(edge, [&](const Edge& own) {
      for (const Vertex& vertex : {own.first, own.second}) {
        const std::optional<double> place = place_on(edge, vertex);
        if (place && *place > 0 && *place < 1) cuts.push_back(*place);
      }
    });
  }

  Geometry shape_;
  std::vector<Edge> edges_;
  double reach_ = kReachInDegrees, lowest_ = kFar, highest_ = -kFar;
  BoxIndex index_;
  size_t indexed_ = 0;
  Area area_;
};

bool share_a_value(Feature a, Feature b) {
  std::map<BytesView, BytesView> values;
  for (const json::Member& member : json::members(a.properties())) values[member.key] = member.value;
  return std::ranges::any_of(json::members(b.properties()), [&](const json::Member& member) {
    return member.value != "null" && values[member.key] == member.value;
  });
}

GridBox box_around(const Bytes& feature) {
  constexpr uint32_t kSteps = 2;  // No less than the reach, in degrees or in metres.
  const GridBox box = Feature(feature).box();
  if (!Feature(feature).has_geometry()) return box;
  return {std::max(box.min_x, kSteps) - kSteps, std::max(box.min_y, kSteps) - kSteps,
          std::min(box.max_x + kSteps, kGridMax), std::min(box.max_y + kSteps, kGridMax)};
}

}  // namespace

GridBox Reshaping::box() const {
  const auto has_one = [](const std::optional<Bytes>& side) { return side && Feature(*side).has_geometry(); };
  if (has_one(before) && has_one(after)) return box_around(*before).merged(box_around(*after));
  return box_around(has_one(before) || !after ? *before : *after);
}

uint8_t Reshaping::partners_of(uint8_t kinds) {
  uint8_t partners = 0;
  for (const uint8_t kind : {added, deleted, reshaped}) {
    if ((kinds & ~kind) != 0) partners |= kind;
  }
  return partners;
}

bool has_ground(Feature feature) {
  return feature.has_geometry() &&
         (may_contain(feature, GeometryType::line_string) || may_contain(feature, GeometryType::polygon));
}

bool moves_ground(std::optional<Feature> before, std::optional<Feature> after) {
  if (before && after && packed_geometry_of(*before) == packed_geometry_of(*after)) return false;
  return (before && has_ground(*before)) || (after && has_ground(*after));
}

bool share_ground(Feature a, Feature b) {
  if (!a.has_geometry() || !b.has_geometry() || packed_geometry_of(a) == packed_geometry_of(b)) return true;
  if (!a.box().touches(b.box())) return false;
  Ground one(Bytes(a.bytes())), other(Bytes(b.bytes())), none(std::nullopt);
  if (!one.is_area() || !other.is_area()) return one.sets_off_along(other) || other.sets_off_along(one);
  return one.share_on(other, none) > kSliver || other.share_on(one, none) > kSliver;
}

// An overlay of polygons cannot be cut short on the loop, and takes long if their rings cross often.
Duration Suspicion::cost() const {
  const auto bytes_of = [](const Reshaping& one) {
    return (one.before ? one.before->size() : 0) + (one.after ? one.after->size() : 0);
  };
  const bool is_area =
      may_contain(Feature(whole->before ? *whole->before : *whole->after), GeometryType::polygon);
  Duration sum = per_kilobyte(10us, bytes_of(*whole));
  for (const SharedReshaping& part : parts) {
    sum += is_area ? 50us + per_kilobyte(300us, bytes_of(*whole) + bytes_of(*part))
                   : 1us + per_kilobyte(30us, bytes_of(*part));
  }
  return sum;
}

std::vector<Transfer> Suspicion::links() const {
  std::vector<Transfer> found;
  Ground before(whole->before), after(whole->after);
  for (const SharedReshaping& part : parts) {
    const bool is_added = !part->before;
    const std::optional<Bytes>& own = is_added ? part->after : part->before;
    const Feature other(is_added ? *whole->before : *whole->after);
    Ground &under = is_added ? before : after, ground(own);
    Ground& except = is_added ? after : before;
    if (ground.share_on(under, except) <= 0.5 &&
        !(ground.fills_gap(under, except) && share_a_value(Feature(*own), other)))
      continue;
    // A house is no piece of the wood that was cleared for it.
    if (ground.is_area() && !share_a_value(Feature(*own), other) && !ground.reaches_outline_of(under))
      continue;
    found.push_back(is_added ? Transfer{whole->id, part->id} : Transfer{part->id, whole->id});
  }
  return found;
}

void Recogniser::add(SharedReshaping one) {
  if (one->kind() == Reshaping::reshaped) return;
  index_.add(one->box());
  parts_.push_back(std::move(one));
}

Suspicion Recogniser::around(SharedReshaping whole) const {
  Suspicion suspicion{std::move(whole)};
  const Reshaping& own = *suspicion.whole;
  for (const bool has_lost : {true, false}) {
    const std::optional<Bytes>& side = has_lost ? own.before : own.after;
    if (!side || !has_ground(Feature(*side))) continue;
    index_.search(Feature(*side).box(), [&](size_t place) {
      const SharedReshaping& part = parts_[place];
      if (part->id != own.id && part->before.has_value() != has_lost) suspicion.parts.push_back(part);
    });
  }
  return suspicion;
}

}  // namespace varde
