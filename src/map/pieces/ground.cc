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
// What must pass to tie a feature that lies mostly elsewhere: this many reaches, or their square. Of an area
// that comes or goes also this share, since one that is drawn anew overlaps its neighbours a little.
constexpr double kLeastReaches = 20, kLeastShare = 0.05;
constexpr uint32_t kSteps = 2;  // Of the grid. No less than the reach, in degrees or in metres.

double reach_in(const Box& box) {
  return Box{-360, -90, 360, 90}.contains(box) ? kReachInDegrees : kReachInMetres;
}

// A vertex that a feature has gained.
struct Novelty {
  Key key;
  Vertex vertex;
  size_t owner;
};

// A feature's polygons, or else its lines.
class Ground {
 public:
  explicit Ground(const std::optional<Bytes>& feature) {
    if (!feature) return;
    Geometry whole = Feature(*feature).geometry();
    for (const GeometryType type : {GeometryType::polygon, GeometryType::line_string}) {
      for_each_primitive(whole, [&](Geometry& primitive) {
        if (primitive.type == type) shape_.parts.push_back({type, std::move(primitive.paths)});
      });
      if (shape_.parts.empty()) continue;
      shape_.type =
          type == GeometryType::polygon ? GeometryType::multi_polygon : GeometryType::multi_line_string;
      break;
    }
    for (const Geometry& part : shape_.parts) {
      for (const Path& path : part.paths) {
        spend(kEdge * path.size());
        if (edges_.empty()) edges_.reserve(path.size());
        for (size_t i = 1; i < path.size(); ++i) edges_.emplace_back(path[i - 1], path[i]);
      }
    }
    for_each_vertex(shape_, [&](const Vertex& vertex) {
      if (!vertex.has_z() || vertex.z == 0) return;  // A GIS writes zero for none.
      lowest_ = std::min(lowest_, vertex.z);
      highest_ = std::max(highest_, vertex.z);
    });
    if (const std::optional<Box> box = envelope(shape_)) reach_ = reach_in(*box);
  }

  [[nodiscard]] GeometryType type() const { return shape_.type; }
  [[nodiscard]] bool is_area() const { return shape_.type == GeometryType::multi_polygon; }

  // Its length, or its area.
  double size() {
    if (is_area()) return size_of(area());
    double length = 0;
    for (const auto& [from, to] : edges_) length += std::hypot(to.x - from.x, to.y - from.y);
    return length;
  }
  [[nodiscard]] double least_size() const { return std::pow(kLeastReaches * reach_, is_area() ? 2 : 1); }

  // How much of that lies on `whole`, and on none of `others`.
  double size_on(Ground& whole, std::initializer_list<Ground*> others) {
    if (type() != whole.type() || edges_.empty() || is_above(whole) || whole.is_above(*this)) return 0;
    if (is_area()) {
      Area common = overlay(GEOSIntersection_r, area(), whole.area());
      for (Ground* other : others) {
        if (other->is_area() && size_of(common) > 0)
          common = overlay(GEOSDifference_r, valid(common.get()), other->area());
      }
      return size_of(common);
    }
    double shared = 0;
    for (const auto& [from, to] : edges_) {
      const double own = std::hypot(to.x - from.x, to.y - from.y);
      std::vector<double> cuts{0, 1};
      whole.add_cuts({from, to}, cuts);
      for (Ground* other : others) other->add_cuts({from, to}, cuts);
      std::ranges::sort(cuts);
      for (size_t i = 1; i < cuts.size(); ++i) {
        const Edge stretch{point_on({from, to}, cuts[i - 1]), point_on({from, to}, cuts[i])};
        const auto has_it = [&](Ground* other) { return !other->is_area() && other->has_edge(stretch); };
        if (whole.has_edge(stretch) && std::ranges::none_of(others, has_it))
          shared += own * (cuts[i] - cuts[i - 1]);
      }
    }
    return shared;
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

  // Whether it has a vertex on the other's line or outline that `former` lacks.
  bool has_new_vertex_on(Ground& other, Ground& former) const {
    const auto is_one = [&](const Vertex& vertex) {
      return other.is_near(vertex) && !former.has_vertex(vertex);
    };
    return std::ranges::any_of(edges_,
                               [&](const Edge& edge) { return is_one(edge.first) || is_one(edge.second); });
  }

  void for_each_vertex_not_of(Ground& former, FunctionRef<void(const Vertex&)> visit) const {
    for_each_vertex(shape_, [&](const Vertex& vertex) {
      if (!former.has_vertex(vertex)) visit(vertex);
    });
  }

  // `index` has the places of `novelties`.
  [[nodiscard]] std::set<size_t> owners_of_those_near(const BoxIndex& index,
                                                      std::span<const Novelty> novelties) const {
    std::set<size_t> owners;
    for (const Edge& edge : edges_) {
      spend(4 * kEdge);
      index.search(to_grid(box_of(edge).grown(reach_)), [&](size_t place) {
        if (place_on(edge, novelties[place].vertex)) owners.insert(novelties[place].owner);
      });
    }
    return owners;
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

  static Box box_of(const Edge& edge) {
    const auto& [a, b] = edge;
    return Box{a.x, a.y, a.x, a.y}.merged({b.x, b.y, b.x, b.y});
  }

  void for_each_edge_near(const Edge& edge, FunctionRef<void(const Edge&)> visit) {
    for (; indexed_ < edges_.size(); ++indexed_) index_.add(to_grid(box_of(edges_[indexed_])));
    index_.search(to_grid(box_of(edge).grown(reach_)), [&](size_t place) { visit(edges_[place]); });
    spend(4 * kEdge);
  }

  bool is_near(const Vertex& point) {
    bool found = false;
    for_each_edge_near({point, point}, [&](const Edge& own) { found = found || place_on(own, point); });
    return found;
  }

  bool has_vertex(const Vertex& point) {
    constexpr size_t kFewEdges = 64;  // Quicker to look through than to index.
    const auto is_it = [&](const Vertex& vertex) { return vertex.x == point.x && vertex.y == point.y; };
    const auto has_it = [&](const Edge& own) { return is_it(own.first) || is_it(own.second); };
    if (edges_.size() <= kFewEdges) {
      spend(2 * kEdge);
      return std::ranges::any_of(edges_, has_it);
    }
    bool found = false;
    for_each_edge_near({point, point}, [&](const Edge& own) { found |= has_it(own); });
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
  const GridBox box = Feature(feature).box();
  if (!Feature(feature).has_geometry()) return box;
  return {std::max(box.min_x, kSteps) - kSteps, std::max(box.min_y, kSteps) - kSteps,
          std::min(box.max_x + kSteps, kGridMax), std::min(box.max_y + kSteps, kGridMax)};
}

size_t bytes_of(const Reshaping& one) {
  return (one.before ? one.before->size() : 0) + (one.after ? one.after->size() : 0);
}

// Of a part that is added or deleted. `other` is the feature that `under` is the ground of.
bool is_tied(const std::optional<Bytes>& part, Feature other, Ground& under, Ground& except) {
  Ground ground(part);
  const double passed = ground.size_on(under, {&except});
  if (passed > 0 && passed > ground.size() / 2) {
    // A house is no piece of the wood that was cleared for it.
    return !ground.is_area() || share_a_value(Feature(*part), other) || ground.reaches_outline_of(under);
  }
  const bool is_enough = passed > ground.least_size() &&
                         (!ground.is_area() || passed > kLeastShare * std::min(ground.size(), under.size()));
  return (is_enough || ground.fills_gap(under, except)) && share_a_value(Feature(*part), other);
}

double size_on_any(Ground& ground, std::span<const Feature> others) {
  double shared = 0;
  for (const Feature other : others) {
    Ground under(Bytes(other.bytes()));
    shared += ground.size_on(under, {});
  }
  return shared;
}

}  // namespace

Reshaping::Kind Reshaping::kind_of(std::optional<Feature> before, std::optional<Feature> after) {
  if (!before || !after) return before ? deleted : added;
  const GridBox old = before->box(), box = after->box();
  const auto keeps = [](int64_t size, int64_t old_size) { return std::abs(size - old_size) <= kSteps; };
  return old != box && keeps(box.max_x - box.min_x, old.max_x - old.min_x) &&
                 keeps(box.max_y - box.min_y, old.max_y - old.min_y) && !old.contains(box) &&
                 !box.contains(old)
             ? shifted
             : reshaped;
}

GridBox Reshaping::box() const {
  const auto has_one = [](const std::optional<Bytes>& side) { return side && Feature(*side).has_geometry(); };
  if (has_one(before) && has_one(after)) return box_around(*before).merged(box_around(*after));
  return box_around(has_one(before) || !after ? *before : *after);
}

uint8_t Reshaping::partners_of(uint8_t kinds) {
  uint8_t partners = kinds & reshaped;
  for (const uint8_t kind : {added, deleted, reshaped, shifted}) {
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
  Ground one(Bytes(a.bytes())), other(Bytes(b.bytes()));
  if (!one.is_area() || !other.is_area()) return one.sets_off_along(other) || other.sets_off_along(one);
  return one.size_on(other, {}) > kSliver * std::min(one.size(), other.size());
}

bool lies_mostly_off(Feature one, std::span<const Feature> others) {
  Ground ground(Bytes(one.bytes()));
  return size_on_any(ground, others) < ground.size() / 2;
}

bool lies_partly_off(Feature one, std::span<const Feature> others) {
  Ground ground(Bytes(one.bytes()));
  const double size = ground.size();
  return size - size_on_any(ground, others) >
         std::max(ground.least_size(), ground.is_area() ? kSliver * size : 0);
}

Duration cost_to_find_neighbours(const Reshaping& one) {
  return one.before && one.after ? 2us + per_kilobyte(30us, bytes_of(one)) : 0ns;
}

// By vertices and edges, since the boxes of contours or of a fan of lines all meet.
Neighbours neighbours_among(std::span<const SharedReshaping> all) {
  const auto stays = [](const SharedReshaping& one) { return one->before && one->after; };
  const auto cell_of = [](const Vertex& at) { return to_grid(Box{at.x, at.y, at.x, at.y}); };
  std::vector<Novelty> novelties;
  for (size_t owner = 0; owner < all.size(); ++owner) {
    if (!stays(all[owner])) continue;
    Ground former(all[owner]->before);
    Ground(all[owner]->after).for_each_vertex_not_of(former, [&](const Vertex& vertex) {
      novelties.push_back({first_key(cell_of(vertex)), vertex, owner});
    });
  }
  std::ranges::sort(novelties, {}, &Novelty::key);
  BoxIndex index;
  for (const Novelty& novelty : novelties) index.add(cell_of(novelty.vertex));

  Neighbours found;
  for (const SharedReshaping& whole : all) {
    if (!stays(whole) || novelties.empty()) continue;
    const auto is_anothers = [&](size_t place) { return all[novelties[place].owner]->id != whole->id; };
    spend(4 * kEdge);
    const Box box = from_grid(Feature(*whole->before).box());
    if (!index.any_of(to_grid(box.grown(reach_in(box))), is_anothers)) continue;
    const uint8_t partners = Reshaping::partners_of(whole->kind());
    for (const size_t owner : Ground(whole->before).owners_of_those_near(index, novelties)) {
      if (all[owner]->id != whole->id && (partners & all[owner]->kind()) != 0)
        found[whole->id].push_back(all[owner]);
    }
  }
  return found;
}

// An overlay of polygons cannot be cut short on the loop, and takes long if their rings cross often.
Duration Suspicion::cost() const {
  const bool is_area =
      may_contain(Feature(whole->before ? *whole->before : *whole->after), GeometryType::polygon);
  Duration sum = per_kilobyte(10us, bytes_of(*whole));
  for (const auto* others : {&parts, &neighbours}) {
    for (const SharedReshaping& one : *others) {
      sum += is_area ? 50us + per_kilobyte(300us, bytes_of(*whole) + bytes_of(*one))
                     : 1us + per_kilobyte(30us, bytes_of(*one));
    }
  }
  return sum;
}

std::vector<Transfer> Suspicion::links() const {
  std::vector<Transfer> found;
  Ground before(whole->before), after(whole->after);
  for (const SharedReshaping& part : parts) {
    if (!part->before) {
      if (is_tied(part->after, Feature(*whole->before), before, after))
        found.push_back({whole->id, part->id});
    } else if (is_tied(part->before, Feature(*whole->after), after, before)) {
      found.push_back({part->id, whole->id});
    }
  }
  for (const SharedReshaping& one : neighbours) {
    Ground former(one->before), ground(one->after);
    if (ground.has_new_vertex_on(before, former) &&
        ground.size_on(before, {&after, &former}) > ground.least_size())
      found.push_back({whole->id, one->id});
  }
  return found;
}

void Recogniser::add(SharedReshaping one) {
  if (one->before && one->after) return;
  index_.add(one->box());
  parts_.push_back(std::move(one));
}

Suspicion Recogniser::around(SharedReshaping whole) const {
  Suspicion suspicion{std::move(whole)};
  const Reshaping& own = *suspicion.whole;
  if (const auto found = neighbours_.find(own.id); found != neighbours_.end())
    suspicion.neighbours = found->second;
  for (const bool has_lost : {true, false}) {
    const std::optional<Bytes>& side = has_lost ? own.before : own.after;
    if (!side || !has_ground(Feature(*side))) continue;
    index_.search(Feature(*side).box(), [&](size_t place) {
      const SharedReshaping& other = parts_[place];
      if (other->id != own.id && other->before.has_value() != has_lost) suspicion.parts.push_back(other);
    });
  }
  return suspicion;
}

}  // namespace varde
