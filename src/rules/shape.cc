#include "rules/shape.h"

#define GEOS_USE_ONLY_R_API
#include <geos_c.h>

#include <boost/algorithm/string/case_conv.hpp>

namespace varde::rules {
namespace {

// Against a larger shape, an index of its edges first rules out the many that only lie in its box.
constexpr int kVerticesWorthAnIndex = 64;

class Geos {
 public:
  static GEOSContextHandle_t handle() { return of_this_thread().handle_; }
  static const std::string& last_error() { return of_this_thread().error_; }

  Geos(const Geos&) = delete;
  Geos& operator=(const Geos&) = delete;

 private:
  Geos() {
    const auto note = [](const char* message, void* error) { *static_cast<std::string*>(error) = message; };
    GEOSContext_setErrorMessageHandler_r(handle_, note, &error_);
  }
  ~Geos() { GEOS_finish_r(handle_); }
  static Geos& of_this_thread() {
    thread_local Geos geos;
    return geos;
  }

  GEOSContextHandle_t handle_ = GEOS_init_r();
  std::string error_;
};

struct Destroy {
  void operator()(GEOSGeometry* geometry) const { GEOSGeom_destroy_r(Geos::handle(), geometry); }
  void operator()(const GEOSPreparedGeometry* index) const {
    GEOSPreparedGeom_destroy_r(Geos::handle(), index);
  }
  void operator()(char* text) const { GEOSFree_r(Geos::handle(), text); }
};
template <class T>
using Owned = std::unique_ptr<T, Destroy>;

// GEOS builds whatever check_shape() accepts. The caller owns the result.
GEOSGeometry* build(const Geometry& geometry) {
  GEOSContextHandle_t geos = Geos::handle();
  const auto vertices = [&](const Path& path) {
    return GEOSCoordSeq_copyFromBuffer_r(geos, &path.front().x, path.size(), /*hasZ=*/1, /*hasM=*/0);
  };
  std::vector<GEOSGeometry*> parts;
  GEOSGeometry* built = nullptr;
  if (geometry.type == GeometryType::point) {
    built = GEOSGeom_createPoint_r(geos, vertices(geometry.paths.front()));
  } else if (geometry.type == GeometryType::line_string) {
    built = GEOSGeom_createLineString_r(geos, vertices(geometry.paths.front()));
  } else if (geometry.type == GeometryType::polygon) {
    for (const Path& ring : geometry.paths)
      parts.push_back(GEOSGeom_createLinearRing_r(geos, vertices(ring)));
    built = GEOSGeom_createPolygon_r(geos, parts.front(), parts.data() + 1, parts.size() - 1);
  } else {
    for (const Geometry& part : geometry.parts) {
      if (envelope(part)) parts.push_back(build(part));
    }
    const int wkb_number = static_cast<int>(geometry.type);
    static_assert(GEOS_MULTIPOLYGON == static_cast<int>(GeometryType::multi_polygon));
    built = GEOSGeom_createCollection_r(geos, wkb_number, parts.data(), parts.size());
  }
  VARDE_CHECK(built != nullptr);
  return built;
}

// Even a box without area can have a point in common with another's interior.
bool reaches_into(const Box& box, const Box& interior) {
  return box.min_x < interior.max_x && interior.min_x < box.max_x && box.min_y < interior.max_y &&
         interior.min_y < box.max_y;
}

Result<bool> answer_of(char geos_answer) {
  if (geos_answer == 2) return Error{Errc::unprocessable, Geos::last_error()};
  return geos_answer == 1;
}

}  // namespace

std::optional<std::string> flaw_of(const Geometry& geometry) {
  if (geometry.type == GeometryType::point || geometry.type == GeometryType::multi_point ||
      !envelope(geometry))
    return std::nullopt;
  const Owned<GEOSGeometry> built(build(geometry));
  char* reason = nullptr;
  GEOSGeometry* place = nullptr;
  const char valid = GEOSisValidDetail_r(Geos::handle(), built.get(), 0, &reason, &place);
  const Owned<char> owned_reason(reason);
  const Owned<GEOSGeometry> owned_place(place);
  if (valid == 1) return std::nullopt;
  if (reason == nullptr || place == nullptr) return Geos::last_error();
  double x = 0, y = 0;
  GEOSGeomGetX_r(Geos::handle(), place, &x);
  GEOSGeomGetY_r(Geos::handle(), place, &y);
  return fmt::format("{} at ({}, {})", boost::to_lower_copy(std::string(reason)), x, y);
}

struct Shape::Piece {
  Kind kind;
  Box box;
  Owned<GEOSGeometry> geometry;
  int vertices = GEOSGetNumCoordinates_r(Geos::handle(), geometry.get());
  Owned<const GEOSPreparedGeometry> index;

  Result<bool> may_touch(const Piece& smaller) {
    if (vertices < kVerticesWorthAnIndex) return true;
    if (!index) index.reset(GEOSPrepare_r(Geos::handle(), geometry.get()));
    return answer_of(GEOSPreparedIntersects_r(Geos::handle(), index.get(), smaller.geometry.get()));
  }
};

Shape::Shape(Feature feature) { add(feature.geometry()); }
Shape::~Shape() = default;

// The members of a collection may overlap each other, so GEOS takes them one at a time.
void Shape::add(const Geometry& geometry) {
  using enum GeometryType;
  if (geometry.type == collection) {
    for (const Geometry& part : geometry.parts) add(part);
    return;
  }
  const GeometryType type = has_parts(geometry.type) ? part_type(geometry.type) : geometry.type;
  if (const std::optional<Box> box = envelope(geometry); box && type != point)
    pieces_.push_back(
        {type == polygon ? Kind::polygons : Kind::lines, *box, Owned<GEOSGeometry>(build(geometry))});
}

Result<bool> Shape::is_entered_by(Shape& other, Kind kind) {
  for (Piece& mine : pieces_) {
    if (mine.kind != Kind::polygons) continue;
    for (Piece& theirs : other.pieces_) {
      if (theirs.kind != kind || !reaches_into(theirs.box, mine.box)) continue;
      if (!TRY(mine.vertices > theirs.vertices ? mine.may_touch(theirs) : theirs.may_touch(mine))) continue;
      if (TRY(answer_of(
              GEOSRelatePattern_r(Geos::handle(), mine.geometry.get(), theirs.geometry.get(), "T********"))))
        return true;
    }
  }
  return false;
}

}  // namespace varde::rules
