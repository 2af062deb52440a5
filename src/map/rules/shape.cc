#include "map/rules/shape.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "base/allowance.h"
#include "map/geo/edges.h"
#include "map/geo/exact.h"
#include "map/geo/geos.h"

namespace varde::rules {
namespace {

using namespace geos;

// Against a larger shape, an index of its edges first rules out the many that only lie in its box.
constexpr size_t kVerticesWorthAnIndex = 64;

// What GEOS takes, roughly. Its memory grows with the contacts too, so the limit on time bounds both.
constexpr Duration kVertex = 300ns, kTouch = 10us, kCrossing = 25us, kSweptPair = 5ns, kVertexOfARing = 5ns;
constexpr Duration kDismissedPart = 20ns;
constexpr size_t kMostCrossings = kMostForGeometry / kCrossing;
// An edge that crosses a polygon's has a part inside it, unless another ring touches at that very point.
constexpr size_t kCrossingsThatTell = 16;
constexpr size_t kVerticesInAStretch = 16;

// Even a box without area can have a point in common with another's interior.
bool reaches_into(const Box& box, const Box& interior) {
  return box.min_x < interior.max_x && interior.min_x < box.max_x && box.min_y < interior.max_y &&
         interior.min_y < box.max_y;
}

Result<bool> answer_of(char geos_answer) {
  spend({});
  if (geos_answer == 2) return Error{Errc::unprocessable, Geos::last_error()};
  return geos_answer == 1;
}

Error too_intricate() {
  return fail(Errc::too_large, "it takes more than the limit of {} million steps; simplify it or cut it up",
              kMostGeometrySteps / 1'000'000);
}

Duration cost_of(const Edges::Contacts& contacts) {
  return kTouch * (contacts.touches - contacts.crossings) + kCrossing * contacts.crossings;
}

// To validate polygons, GEOS compares the same pairs of edges as this does, and locates each hole by going
// round its shell. Lines may cross themselves, so it hardly looks at those.
void spend_on_rings(const Geometry& geometry) {
  if (geometry.type == GeometryType::collection) std::ranges::for_each(geometry.parts, spend_on_rings);
  if (geometry.type != GeometryType::polygon && geometry.type != GeometryType::multi_polygon) return;
  std::ignore = Edges(geometry).contacts(SIZE_MAX);
  for_each_primitive(geometry, [](const Geometry& polygon) {
    spend(kVertexOfARing * polygon.paths.front().size() * (polygon.paths.size() - 1));
  });
}

std::optional<std::string> ask_for_flaw(const Geometry& geometry) {
  spend_on_rings(geometry);
  const Owned<GEOSGeometry> built(build(geometry));
  char* reason = nullptr;
  GEOSGeometry* place = nullptr;
  const char valid = GEOSisValidDetail_r(Geos::handle(), built.get(), 0, &reason, &place);
  const Owned<char> owned_reason(reason);
  const Owned<GEOSGeometry> owned_place(place);
  spend({});
  if (valid == 1) return std::nullopt;
  if (reason == nullptr || place == nullptr) return Geos::last_error();
  double x = 0, y = 0;
  GEOSGeomGetX_r(Geos::handle(), place, &x);
  GEOSGeomGetY_r(Geos::handle(), place, &y);
  return fmt::format("{} at ({}, {})", boost::to_lower_copy(std::string(reason)), x, y);
}

}  // namespace

Result<std::optional<std::string>> flaw_of(const Geometry& geometry) {
  if (geometry.type == GeometryType::point || geometry.type == GeometryType::multi_point ||
      !envelope(geometry))
    return std::nullopt;
  auto flaw = spending_at_most(kMostForGeometry, [&] { return ask_for_flaw(geometry); });
  if (!flaw) return too_intricate();
  return *std::move(flaw);
}

class Shape::Piece {
 public:
  Piece(Kind kind, const Box& box, Geometry geometry) : kind(kind), box(box), geometry_(std::move(geometry)) {
    for_each_primitive(geometry_, [&](const Geometry& primitive) {
      Part part{envelope(primitive).value_or(Box{})};
      for (const Path& path : primitive.paths) part.vertices += path.size();
      parts_.push_back(part);
    });
  }

  Result<bool> is_entered_by(Piece& other) {
    spend(kGeometryStep / 10);
    if (!reaches_into(other.box, box)) return false;
    const Edges::Contacts contacts = edges_.contacts_with(other.edges_, kCrossingsThatTell);
    if (contacts.crossings >= kCrossingsThatTell) return true;
    if (contacts.touches == 0 && !TRY(size() > other.size() ? may_touch(other) : other.may_touch(*this)))
      return false;
    if (other.kind == Kind::lines && other.is_tangled()) return is_entered_by_any(other.stretches());
    spend(cost_to_relate() + other.cost_to_relate() + cost_of(contacts));
    spend_on_locating(other);
    other.spend_on_locating(*this);
    return answer_of(GEOSRelatePattern_r(Geos::handle(), built(), other.built(), "T********"));
  }

  const Kind kind;
  const Box box;

 private:
  struct Part {
    Box box;
    size_t vertices = 0;
  };

  [[nodiscard]] size_t size() const { return edges_.size(); }

  // GEOS locates the start of each of the other's paths, by going round the parts whose boxes hold it.
  void spend_on_locating(const Piece& other) const {
    for_each_primitive(other.geometry_, [&](const Geometry& primitive) {
      for (const Path& path : primitive.paths) {
        if (path.empty()) continue;
        const Box start{path.front().x, path.front().y, path.front().x, path.front().y};
        size_t vertices = 0;
        for (const Part& part : parts_) vertices += part.box.contains(start) ? part.vertices : 0;
        spend(kDismissedPart * parts_.size() + kVertexOfARing * vertices);
      }
    });
  }

  Result<bool> is_entered_by_any(const Pieces& others) {
    for (const auto& other : others) {
      if (TRY(is_entered_by(*other))) return true;
    }
    return false;
  }

  const GEOSGeometry* built() {
    if (!built_) built_.reset(build(geometry_));
    return built_.get();
  }

  Result<bool> may_touch(Piece& smaller) {
    if (size() < kVerticesWorthAnIndex) return true;
    if (!index_) index_.reset(GEOSPrepare_r(Geos::handle(), built()));
    return answer_of(GEOSPreparedIntersects_r(Geos::handle(), index_.get(), smaller.built()));
  }

  // GEOS first finds every point where a geometry meets itself.
  Duration cost_to_relate() {
    if (!cost_)
      cost_ = kVertex * size() + kSweptPair * edges_.pairs_in_a_sweep() +
              cost_of(edges_.contacts(kMostCrossings));
    return *cost_;
  }

  // Such as the track of a GPS receiver that lay still. Where a line meets itself has no bearing on whether
  // it enters a polygon, so it is better judged a stretch at a time.
  bool is_tangled() {
    if (size() <= kVerticesInAStretch) return false;
    const Duration usual = 1ms + 8 * kVertex * size();
    if (!tangled_)
      tangled_ = spending_at_most(usual, [&] { return cost_to_relate(); }).value_or(Duration::max()) > usual;
    return *tangled_;
  }

  const Pieces& stretches() {
    if (!stretches_.empty()) return stretches_;
    for_each_primitive(geometry_, [&](const Geometry& line) {
      Path path = line.paths.front();
      const auto same = [](const Vertex& a, const Vertex& b) { return a.x == b.x && a.y == b.y; };
      path.erase(std::unique(path.begin(), path.end(), same), path.end());
      for (size_t first = 0; first + 1 < path.size(); first += kVerticesInAStretch - 1) {
        const auto part = std::span(path).subspan(first, std::min(kVerticesInAStretch, path.size() - first));
        const Geometry stretch = Geometry::line({part.begin(), part.end()});
        stretches_.push_back(std::make_unique<Piece>(kind, *envelope(stretch), stretch));
      }
    });
    return stretches_;
  }

  const Geometry geometry_;
  const Edges edges_{geometry_};
  std::vector<Part> parts_;
  Owned<GEOSGeometry> built_;
  Owned<const GEOSPreparedGeometry> index_;
  std::optional<Duration> cost_;
  std::optional<bool> tangled_;
  Pieces stretches_;
};

Shape::Shape(Feature feature) { add(feature.geometry()); }
Shape::~Shape() = default;

// The members of a collection may overlap each other, so GEOS takes them one at a time.
void Shape::add(Geometry geometry) {
  using enum GeometryType;
  if (geometry.type == collection) {
    for (Geometry& part : geometry.parts) add(std::move(part));
    return;
  }
  const GeometryType type = has_parts(geometry.type) ? part_type(geometry.type) : geometry.type;
  if (const std::optional<Box> box = envelope(geometry); box && type != point) {
    pieces_.push_back(
        std::make_unique<Piece>(type == polygon ? Kind::polygons : Kind::lines, *box, std::move(geometry)));
  }
}

Result<bool> Shape::is_entered_by(Shape& other, Kind kind) {
  const auto compare = [&]() -> Result<bool> {
    for (const auto& mine : pieces_) {
      if (mine->kind != Kind::polygons) continue;
      spend(1ns * other.pieces_.size());
      for (const auto& theirs : other.pieces_) {
        if (theirs->kind == kind && TRY(mine->is_entered_by(*theirs))) return true;
      }
    }
    return false;
  };
  std::optional<Result<bool>> entered = spending_at_most(kMostForGeometry, compare);
  if (!entered) return too_intricate();
  return *std::move(entered);
}

}  // namespace varde::rules
