#include "api/crs.h"

#include <proj.h>
#include <proj_experimental.h>

#include <cmath>
#include <map>
#include <memory>

#include "api/url.h"

namespace varde::api {
namespace {

using Handle = std::unique_ptr<PJ, decltype([](PJ* object) { proj_destroy(object); })>;

// PROJ takes milliseconds to look anything up, so each thread keeps what it found. The EPSG register
// bounds the systems, and the collections' lists of them bound the operations.
class Projections {
 public:
  struct System {
    Crs crs;
    Box area = kWorld;
  };

  static Projections& of_this_thread() {
    thread_local Projections projections;
    return projections;
  }

  Result<System> system(uint32_t epsg) {
    if (const auto known = systems_.find(epsg); known != systems_.end()) return known->second;
    const Handle crs = load(epsg);
    const PJ_TYPE type = crs ? proj_get_type(crs.get()) : PJ_TYPE_UNKNOWN;
    if (type != PJ_TYPE_GEOGRAPHIC_2D_CRS && type != PJ_TYPE_PROJECTED_CRS) {
      return fail(Errc::invalid, "EPSG:{} is not a known two-dimensional CRS", epsg);
    }
    const Handle east_first(proj_normalize_for_visualization(context_.get(), crs.get()));
    System system{{epsg, type == PJ_TYPE_GEOGRAPHIC_2D_CRS,
                   proj_is_equivalent_to(crs.get(), east_first.get(), PJ_COMP_EQUIVALENT) == 0}};
    Box area;
    if (proj_get_area_of_use(context_.get(), crs.get(), &area.min_x, &area.min_y, &area.max_x, &area.max_y,
                             nullptr) != 0) {
      system.area = area.min_x <= area.max_x ? area : Box{-180, area.min_y, 180, area.max_y};
    }
    return systems_[epsg] = system;
  }

  uint32_t horizontal_part(uint32_t epsg) {
    const Handle crs = load(epsg);
    const Handle flat(crs ? proj_crs_demote_to_2D(context_.get(), nullptr, crs.get()) : nullptr);
    const char* code = flat ? proj_get_id_code(flat.get(), 0) : nullptr;
    return parse_number<uint32_t>(code ? code : "").value_or(epsg);
  }

  // East first on both sides.
  Result<PJ*> operation(uint32_t from, uint32_t to) {
    Handle& operation = operations_[{from, to}];
    if (!operation) {
      const Handle found(
          proj_create_crs_to_crs_from_pj(context_.get(), load(from).get(), load(to).get(), nullptr, nullptr));
      if (found) operation.reset(proj_normalize_for_visualization(context_.get(), found.get()));
    }
    if (!operation) return fail(Errc::unprocessable, "EPSG:{} cannot be converted to EPSG:{}", from, to);
    return operation.get();
  }

 private:
  Projections() {
    proj_log_level(context_.get(), PJ_LOG_NONE);
    proj_context_set_enable_network(context_.get(), 0);
  }

  Handle load(uint32_t epsg) {
    return Handle(proj_create_from_database(context_.get(), "EPSG", std::to_string(epsg).c_str(),
                                            PJ_CATEGORY_CRS, 0, nullptr));
  }

  std::unique_ptr<PJ_CONTEXT, decltype(&proj_context_destroy)> context_{proj_context_create(),
                                                                        proj_context_destroy};
  std::map<uint32_t, System> systems_;
  std::map<std::pair<uint32_t, uint32_t>, Handle> operations_;
};

// Projections tear far from home, so a box in degrees is first cut down to where this one is sound. That
// is well beyond the official area: Norway keeps its whole mainland in one UTM zone.
std::optional<Box> sound_part(const Box& box, Crs projected) {
  constexpr double kMargin = 30, kNearPole = 89.999999;
  const Box area = area_of_use(projected);
  const Box part{std::max({box.min_x, area.min_x - kMargin, kWorld.min_x}),
                 std::max({box.min_y, area.min_y - kMargin, -kNearPole}),
                 std::min({box.max_x, area.max_x + kMargin, kWorld.max_x}),
                 std::min({box.max_y, area.max_y + kMargin, kNearPole})};
  if (part.min_x > part.max_x || part.min_y > part.max_y) return std::nullopt;
  return part;
}

}  // namespace

Result<Crs> Crs::parse(std::string_view text) {
  std::string_view name = trim(text);
  if ((name.starts_with('<') && name.ends_with('>')) || (name.starts_with('[') && name.ends_with(']'))) {
    name = name.substr(1, name.size() - 2);
  }
  const std::string_view code = name.substr(name.find_last_of("/:") + 1);
  if (code == "CRS84" || code == "CRS84h") return Crs{};
  const auto epsg = parse_number<uint32_t>(code);
  if (!epsg || name.find("EPSG") == std::string_view::npos) {
    return fail(Errc::invalid, "'{}' does not name a CRS; write it like EPSG:25833", text);
  }
  return TRY(Projections::of_this_thread().system(*epsg)).crs;
}

std::string Crs::uri() const {
  if (*this == Crs{}) return "http://www.opengis.net/def/crs/OGC/1.3/CRS84";
  return fmt::format("http://www.opengis.net/def/crs/EPSG/0/{}", epsg);
}

Box area_of_use(Crs crs) {
  if (crs.epsg == kWgs84) return kWorld;
  const auto system = Projections::of_this_thread().system(crs.epsg);
  return system ? system->area : kWorld;
}

uint32_t horizontal_part(uint32_t epsg) { return Projections::of_this_thread().horizontal_part(epsg); }

// The corners of its box settle it, except at the rim of the projection.
Status check_unprojects(Crs projected, Feature feature) {
  const Conversion conversion = TRY(Conversion::between(projected.as_stored(), Crs{}));
  const Box box = from_grid(feature.box());
  const std::array<Vertex, 4> corners{
      {{box.min_x, box.min_y}, {box.max_x, box.min_y}, {box.max_x, box.max_y}, {box.min_x, box.max_y}}};
  if (!std::ranges::all_of(corners, [&](Vertex corner) { return bool(conversion.apply(corner)); }))
    TRY(conversion.apply(feature));
  return Done{};
}

Status check_degrees(const std::optional<Box>& box, std::string_view member) {
  if (!box || (std::max(-box->min_x, box->max_x) <= 180 && std::max(-box->min_y, box->max_y) <= 90))
    return Done{};
  return fail(Errc::invalid, "\"{}\" must be in longitude and latitude, also for projected collections",
              member);
}

Result<Conversion> Conversion::between(Crs from, Crs to) {
  Conversion conversion(from, to);
  if (from.epsg != to.epsg) {
    conversion.operation_ = TRY(Projections::of_this_thread().operation(from.epsg, to.epsg));
  }
  return conversion;
}

Result<Vertex> Conversion::project(Vertex east_first) const {
  if (operation_ == nullptr) return east_first;
  const PJ_XY point = proj_trans(operation_, PJ_FWD, proj_coord(east_first.x, east_first.y, 0, HUGE_VAL)).xy;
  if (!std::isfinite(point.x) || !std::isfinite(point.y)) {
    return fail(Errc::unprocessable, "the point at east {}, north {} in EPSG:{} has no place in EPSG:{}",
                east_first.x, east_first.y, from_.epsg, to_.epsg);
  }
  return Vertex{point.x, point.y, east_first.z};
}

Result<Vertex> Conversion::apply(Vertex vertex) const {
  if (from_.north_first) std::swap(vertex.x, vertex.y);
  vertex = TRY(project(vertex));
  if (to_.north_first) std::swap(vertex.x, vertex.y);
  return vertex;
}

Result<Bytes> Conversion::apply(Feature feature) const {
  if (changes_nothing() || !feature.has_geometry()) return Bytes(feature.bytes());
  Geometry geometry = feature.geometry();
  std::optional<Error> failure;
  for_each_vertex(geometry, [&](Vertex& vertex) {
    if (failure) return;
    if (const Result<Vertex> converted = apply(vertex)) {
      vertex = *converted;
    } else {
      failure = converted.error();
    }
  });
  if (failure) return *failure;
  return with_geometry(feature, geometry);
}

Result<std::vector<Conversion::Area>> Conversion::cover(Box box) const {
  if (from_.north_first) box = {box.min_y, box.min_x, box.max_y, box.max_x};
  if (box.min_y > box.max_y) return Error{Errc::invalid, "the bbox's south edge is above its north edge"};
  if (from_.geographic && (box.min_y > kWorld.max_y || box.max_y < kWorld.min_y)) {
    return Error{Errc::invalid, "the bbox is beyond a pole; if it is not in degrees, name its CRS"};
  }
  std::vector<Box> parts{box};
  if (box.min_x > box.max_x) {
    if (!from_.geographic) return Error{Errc::invalid, "the bbox's west edge is beyond its east edge"};
    parts = {{box.min_x, box.min_y, std::max(box.min_x, kWorld.max_x), box.max_y},
             {std::min(box.max_x, kWorld.min_x), box.min_y, box.max_x, box.max_y}};
  }
  std::vector<Area> areas;
  for (const Box& part : parts) {
    if (operation_ == nullptr) {
      areas.push_back({part});
    } else if (const auto sound = from_.geographic ? sound_part(part, to_) : part) {
      areas.push_back(TRY(outline(*sound)));
    }
  }
  return areas;
}

Result<Conversion::Area> Conversion::outline(const Box& box) const {
  const Path corners = Geometry::rectangle(box).paths.front();
  const Vertex low = TRY(project(corners[0])), high = TRY(project(corners[2]));
  const double tolerance = std::hypot(high.x - low.x, high.y - low.y) * 1e-6;
  Path path{low};
  for (size_t i = 1; i < corners.size(); ++i) TRY(trace(corners[i - 1], corners[i], 0, tolerance, path));
  return Area{*envelope(Geometry::line(path)), path};
}

// Appends the image of a straight edge, halving it until chords follow the curve.
Status Conversion::trace(Vertex from, Vertex to, int depth, double tolerance, Path& path) const {
  constexpr int kMaxDepth = 6;
  const Vertex middle{(from.x + to.x) / 2, (from.y + to.y) / 2};
  const Vertex start = path.back(), end = TRY(project(to)), bend = TRY(project(middle));
  const double error = std::hypot(bend.x - (start.x + end.x) / 2, bend.y - (start.y + end.y) / 2);
  if (depth == kMaxDepth || (depth > 0 && error <= tolerance)) {
    path.push_back(end);
    return Done{};
  }
  TRY(trace(from, middle, depth + 1, tolerance, path));
  return trace(middle, to, depth + 1, tolerance, path);
}

}  // namespace varde::api
