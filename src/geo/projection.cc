#include "geo/projection.h"

#include <proj.h>
#include <proj_experimental.h>

#include <cmath>
#include <map>
#include <memory>
#include <numbers>

#include "base/numbers.h"

namespace varde {
namespace {

template <class T, auto destroy>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(destroy), destroy>>;
using Handle = Owned<PJ, proj_destroy>;

// PROJ takes milliseconds to look anything up, so each thread keeps what it found. The EPSG register
// bounds the systems, and the collections' lists of them bound the operations.
struct Lookups {
  Lookups() {
    proj_log_level(context.get(), PJ_LOG_NONE);
    proj_context_set_enable_network(context.get(), 0);
  }

  Owned<PJ_CONTEXT, proj_context_destroy> context{proj_context_create()};
  std::map<uint32_t, System> systems;
  std::map<std::pair<uint32_t, uint32_t>, Handle> operations;
  std::map<uint32_t, double> jumps;
};

Lookups& lookups() {
  thread_local Lookups of_this_thread;
  return of_this_thread;
}

PJ_CONTEXT* context() { return lookups().context.get(); }

Handle load(uint32_t epsg) {
  return Handle(proj_create_from_database(context(), "EPSG", std::to_string(epsg).c_str(), PJ_CATEGORY_CRS, 0,
                                          nullptr));
}

std::optional<Vertex> transform(PJ* operation, PJ_DIRECTION direction, std::optional<Vertex> from) {
  if (!from) return std::nullopt;
  const PJ_XY to = proj_trans(operation, direction, proj_coord(from->x, from->y, 0, HUGE_VAL)).xy;
  if (!std::isfinite(to.x) || !std::isfinite(to.y)) return std::nullopt;
  return Vertex{to.x, to.y, from->z};
}

// Those that proj_create_crs_to_crs() chooses among.
std::vector<Handle> candidate_operations(uint32_t from, uint32_t to) {
  const Owned<PJ_OPERATION_FACTORY_CONTEXT, proj_operation_factory_context_destroy> factory(
      proj_create_operation_factory_context(context(), nullptr));
  proj_operation_factory_context_set_spatial_criterion(context(), factory.get(),
                                                       PROJ_SPATIAL_CRITERION_PARTIAL_INTERSECTION);
  proj_operation_factory_context_set_grid_availability_use(
      context(), factory.get(), PROJ_GRID_AVAILABILITY_DISCARD_OPERATION_IF_MISSING_GRID);
  const Owned<PJ_OBJ_LIST, proj_list_destroy> list(
      proj_create_operations(context(), load(from).get(), load(to).get(), factory.get()));
  std::vector<Handle> candidates;
  for (int i = 0; list && i < proj_list_get_count(list.get()); ++i) {
    const Handle listed(proj_list_get(context(), list.get(), i));
    if (Handle east_first{proj_normalize_for_visualization(context(), listed.get())})
      candidates.push_back(std::move(east_first));
  }
  return candidates;
}

// How far apart the candidates put a point, at most: each is measured against the first that can place it.
double disagreement(const std::vector<Handle>& candidates, const Vertex& point) {
  constexpr double kRoundTrip = 1e-6;
  for (const Handle& yardstick : candidates) {
    const auto distance = [&](const Handle& other) {
      const auto back = transform(yardstick.get(), PJ_INV, transform(other.get(), PJ_FWD, point));
      return back ? std::optional(ground_distance(*back, point)) : std::nullopt;
    };
    if (distance(yardstick).value_or(INFINITY) > kRoundTrip) continue;
    double farthest = 0;
    for (const Handle& other : candidates) farthest = std::max(farthest, distance(other).value_or(0));
    return 2 * farthest;
  }
  return 0;
}

}  // namespace

Result<System> System::of(uint32_t epsg) {
  if (const auto known = lookups().systems.find(epsg); known != lookups().systems.end()) return known->second;
  const Handle crs = load(epsg);
  const PJ_TYPE type = crs ? proj_get_type(crs.get()) : PJ_TYPE_UNKNOWN;
  if (type != PJ_TYPE_GEOGRAPHIC_2D_CRS && type != PJ_TYPE_PROJECTED_CRS) {
    return fail(Errc::invalid, "EPSG:{} is not a known two-dimensional CRS", epsg);
  }
  const Handle east_first(proj_normalize_for_visualization(context(), crs.get()));
  System system{type == PJ_TYPE_GEOGRAPHIC_2D_CRS,
                proj_is_equivalent_to(crs.get(), east_first.get(), PJ_COMP_EQUIVALENT) == 0};
  Box area;
  if (proj_get_area_of_use(context(), crs.get(), &area.min_x, &area.min_y, &area.max_x, &area.max_y,
                           nullptr) != 0) {
    system.area_of_use = area.min_x <= area.max_x ? area : Box{-180, area.min_y, 180, area.max_y};
  }
  const Handle axes(proj_crs_get_coordinate_system(context(), crs.get()));
  double radians = 0;
  if (system.geographic && proj_cs_get_axis_info(context(), axes.get(), 0, nullptr, nullptr, nullptr,
                                                 &radians, nullptr, nullptr, nullptr) != 0) {
    system.half_turn = std::round(std::numbers::pi / radians);
  }
  return lookups().systems[epsg] = system;
}

uint32_t horizontal_part(uint32_t epsg) {
  const Handle crs = load(epsg);
  const Handle flat(crs ? proj_crs_demote_to_2D(context(), nullptr, crs.get()) : nullptr);
  const char* code = flat ? proj_get_id_code(flat.get(), 0) : nullptr;
  return parse_number<uint32_t>(code ? code : "").value_or(epsg);
}

Result<Projection> Projection::between(uint32_t from, uint32_t to) {
  Projection projection;
  if (from == to) return projection;
  Handle& operation = lookups().operations[{from, to}];
  if (!operation) {
    const Handle found(
        proj_create_crs_to_crs_from_pj(context(), load(from).get(), load(to).get(), nullptr, nullptr));
    if (found) operation.reset(proj_normalize_for_visualization(context(), found.get()));
  }
  if (!operation) return fail(Errc::unprocessable, "EPSG:{} cannot be converted to EPSG:{}", from, to);
  projection.operation_ = operation.get();
  const Result<System> source = System::of(from);
  projection.from_plane_ = source && !source->geographic;
  projection.to_wgs84_ = to == kWgs84;
  return projection;
}

// Rounding can put a pole a hair beyond the edge of a projection. It is then where the next step is.
std::optional<Vertex> Projection::apply(Vertex vertex) const {
  if (operation_ == nullptr) return vertex;
  std::optional<Vertex> image = transform(operation_, PJ_FWD, vertex);
  if (image || !from_plane_) return image;
  constexpr double kStep = 1 / kStepsPerMetre;
  for (const auto [east, north] : {std::pair(0.0, -kStep), {0, kStep}, {-kStep, 0}, {kStep, 0}}) {
    image = transform(operation_, PJ_FWD, Vertex{vertex.x + east, vertex.y + north, vertex.z});
    if (image && (!to_wgs84_ || std::abs(image->y) <= 90)) return image;
  }
  return std::nullopt;
}

std::optional<Box> Projection::bounds(const Box& box) const {
  constexpr int kPointsPerEdge = 100;
  if (operation_ == nullptr) return box;
  Box image;
  const bool found =
      proj_trans_bounds(context(), operation_, PJ_FWD, box.min_x, box.min_y, box.max_x, box.max_y,
                        &image.min_x, &image.min_y, &image.max_x, &image.max_y, kPointsPerEdge) != 0;
  return found && std::isfinite(image.min_x + image.min_y + image.max_x + image.max_y) ? std::optional(image)
                                                                                       : std::nullopt;
}

double largest_jump(uint32_t epsg) {
  if (epsg == kWgs84) return 0;
  const auto [jump, is_new] = lookups().jumps.try_emplace(epsg, 0);
  if (!is_new) return jump->second;
  const Result<System> system = System::of(epsg);
  if (!system) return 0;
  const Box& area = system->area_of_use;
  Path samples = Geometry::rectangle(area).paths.front();
  samples.back() = {(area.min_x + area.max_x) / 2, (area.min_y + area.max_y) / 2};
  const std::vector<Handle> candidates = candidate_operations(kWgs84, epsg);
  for (const Vertex& sample : samples)
    jump->second = std::max(jump->second, disagreement(candidates, sample));
  return jump->second;
}

double ground_distance(const Vertex& a, const Vertex& b) {
  const double east = std::remainder(a.x - b.x, 360) * std::cos((a.y + b.y) * std::numbers::pi / 360);
  return std::hypot(east, a.y - b.y);
}

}  // namespace varde
