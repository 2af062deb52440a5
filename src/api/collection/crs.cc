#include "api/collection/crs.h"

#include "api/http/url.h"
#include "base/effort.h"
#include "map/feature/converted.h"
#include "map/feature/geojson.h"

namespace varde::api {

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
  const System system = TRY(System::of(*epsg));
  return Crs{*epsg, system.geographic, system.north_first};
}

std::string Crs::uri() const {
  if (*this == Crs{}) return "http://www.opengis.net/def/crs/OGC/1.3/CRS84";
  return fmt::format("http://www.opengis.net/def/crs/EPSG/0/{}", epsg);
}

Box east_first(Crs crs, const Box& box) { return crs.north_first ? box.transposed() : box; }

Box extent_in_degrees(Crs storage, const std::optional<Box>& stored) {
  if (storage.epsg == kWgs84) return stored && stored->touches(kWorld) ? stored->clipped(kWorld) : kWorld;
  const Result<Chart> chart = Chart::of(storage.epsg);
  if (!chart) return kWorld;
  return (stored ? chart->around(*stored) : std::nullopt).value_or(chart->system().area_of_use);
}

// The corners of its box settle it, except at the rim of the projection. Two do for a small feature.
Status check_unprojects(Crs projected, Feature feature) {
  constexpr double kSmall = 1000;
  const Chart chart = TRY(Chart::of(projected.epsg));
  const Box box = from_grid(feature.box());
  const bool small = std::max(box.max_x - box.min_x, box.max_y - box.min_y) < kSmall;
  if (chart.holds({box.min_x, box.min_y}) && chart.holds({box.max_x, box.max_y}) &&
      (small || (chart.holds({box.min_x, box.max_y}) && chart.holds({box.max_x, box.min_y})))) {
    return Done{};
  }
  const Geometry geometry = feature.geometry();
  std::optional<Vertex> stray;
  for_each_vertex(geometry, [&](const Vertex& vertex) {
    if (!stray && !chart.holds(vertex)) stray = vertex;
  });
  if (!stray) return Done{};
  return fail(Errc::unprocessable,
              "the point at east {}, north {} is beyond the edge of EPSG:{}, and has no place in EPSG:4326",
              stray->x, stray->y, projected.epsg);
}

Status check_degrees(const std::optional<Box>& box, std::string_view member) {
  if (!box || (std::max(-box->min_x, box->max_x) <= 180 && std::max(-box->min_y, box->max_y) <= 90))
    return Done{};
  return fail(Errc::invalid, "\"{}\" must be in longitude and latitude, also for projected collections",
              member);
}

Result<Conversion> Conversion::between(Crs from, Crs to) {
  Conversion conversion(from, to);
  conversion.projection_ = TRY(Projection::between(from.epsg, to.epsg));
  return conversion;
}

Result<Vertex> Conversion::apply(Vertex vertex) const {
  if (from_.north_first) std::swap(vertex.x, vertex.y);
  std::optional<Vertex> image = projection_.apply(vertex);
  if (!image) return no_place_for(vertex, from_.epsg, to_.epsg);
  if (to_.north_first) std::swap(image->x, image->y);
  return *image;
}

Duration Conversion::cost(Feature feature) const {
  return per_kilobyte(changes_nothing() ? 100ns : 100us, feature.bytes().size());
}

Result<Bytes> Conversion::apply(Feature feature) const {
  charge(cost(feature));
  if (changes_nothing() || !feature.has_geometry()) return Bytes(feature.bytes());
  Geometry geometry = feature.geometry();
  if (geometry.type == GeometryType::null) return damaged_geometry(feature.id(), feature.client_id());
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
  return shown_with_geometry(feature, geometry);
}

Task<Result<Bytes>> Conversion::apply(Env& env, Feature feature) const {
  if (changes_nothing() || !is_too_long(env, cost(feature))) co_return apply(feature);
  co_return co_await offload(env, Work::costly,
                             [*this, bytes = Bytes(feature.bytes())] { return apply(Feature(bytes)); });
}

}  // namespace varde::api
