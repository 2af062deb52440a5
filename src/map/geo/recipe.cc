#include "map/geo/recipe.h"

#include <proj_experimental.h>

#include <numbers>

#include "base/numbers.h"
#include "map/geo/exact.h"
#include "map/geo/proj_library.h"

namespace varde {
namespace {

using namespace proj;

constexpr double kLargest = std::numeric_limits<double>::max();
constexpr Box kAnywhere{-kLargest, -kLargest, kLargest, kLargest};

Handle load(uint32_t epsg) {
  return Handle(proj_create_from_database(context(), "EPSG", std::to_string(epsg).c_str(), PJ_CATEGORY_CRS, 0,
                                          nullptr));
}

// Those that proj_create_crs_to_crs() chooses among, in the systems' own axis order.
std::vector<Handle> candidate_operations(
    const Handle& from, const Handle& to,
    PROJ_GRID_AVAILABILITY_USE missing_grids = PROJ_GRID_AVAILABILITY_DISCARD_OPERATION_IF_MISSING_GRID) {
  const Owned<PJ_OPERATION_FACTORY_CONTEXT, proj_operation_factory_context_destroy> factory(
      proj_create_operation_factory_context(context(), nullptr));
  proj_operation_factory_context_set_spatial_criterion(context(), factory.get(),
                                                       PROJ_SPATIAL_CRITERION_PARTIAL_INTERSECTION);
  proj_operation_factory_context_set_grid_availability_use(context(), factory.get(), missing_grids);
  const Owned<PJ_OBJ_LIST, proj_list_destroy> list(
      proj_create_operations(context(), from.get(), to.get(), factory.get()));
  std::vector<Handle> candidates;
  for (int i = 0; list && i < proj_list_get_count(list.get()); ++i)
    candidates.emplace_back(proj_list_get(context(), list.get(), i));
  return candidates;
}

Handle with_east_first(const Handle& operation) {
  return Handle(proj_normalize_for_visualization(context(), operation.get()));
}

std::vector<std::string> grids_of(const Handle& operation) {
  std::vector<std::string> grids;
  for (int i = 0; i < proj_coordoperation_get_grid_used_count(context(), operation.get()); ++i) {
    const char* name = "";
    proj_coordoperation_get_grid_used(context(), operation.get(), i, &name, nullptr, nullptr, nullptr,
                                      nullptr, nullptr, nullptr);
    grids.emplace_back(name);
  }
  return grids;
}

// From degrees east of Greenwich and north to a system's coordinates, with no datum shift. Null if there is
// no way.
Handle projection_onto(const Handle& crs) {
  const Handle ellipsoid(proj_get_ellipsoid(context(), crs.get()));
  double radius = 0, inverse_flattening = 0;
  proj_ellipsoid_get_parameters(context(), ellipsoid.get(), &radius, nullptr, nullptr, &inverse_flattening);
  const Handle axes(proj_create_ellipsoidal_2D_cs(context(), PJ_ELLPS2D_LONGITUDE_LATITUDE, nullptr, 0));
  const Handle degrees(proj_create_geographic_crs(context(), "degrees", "unnamed datum",
                                                  proj_get_name(ellipsoid.get()), radius, inverse_flattening,
                                                  "Greenwich", 0, nullptr, 0, axes.get()));
  std::vector<Handle> ways = candidate_operations(degrees, crs);
  std::ranges::stable_partition(ways, [](const Handle& way) { return grids_of(way).empty(); });
  return ways.empty() ? nullptr : with_east_first(ways.front());
}

// By the same points of the outline as PROJ takes, so that the choice of operation changes in the same
// places.
std::optional<Box> projected(const Box& degrees, const Handle& projection) {
  constexpr int kSteps = 20;
  if (degrees == kWorld) return kAnywhere;
  std::optional<Box> box;
  for (int i = 0; i <= kSteps; ++i) {
    const double x = degrees.min_x + i * ((degrees.max_x - degrees.min_x) / kSteps);
    const double y = degrees.min_y + i * ((degrees.max_y - degrees.min_y) / kSteps);
    for (const Vertex& point :
         {Vertex{x, degrees.min_y}, {x, degrees.max_y}, {degrees.min_x, y}, {degrees.max_x, y}}) {
      if (const std::optional<Vertex> image = transform(projection, PJ_FWD, point))
        box = box.value_or(envelope(*image, *image)).merged(envelope(*image, *image));
    }
  }
  return box;
}

void take_samples(CoordinateOperation& operation, const Box& in_use) {
  const Handle pipeline(proj_create(context(), operation.pipeline.c_str()));
  const Box box = operation.region.touches(in_use) ? operation.region.clipped(in_use) : operation.region;
  const int side = operation.grids.empty() ? 1 : 4;
  for (int row = 0; row < side; ++row) {
    for (int column = 0; column < side; ++column) {
      // Off the middle, where a projection may have its pole or its origin.
      const Vertex from{std::lerp(box.min_x, box.max_x, (column + 0.4) / side),
                        std::lerp(box.min_y, box.max_y, (row + 0.4) / side)};
      if (const std::optional<Vertex> to = transform(pipeline, PJ_FWD, from))
        operation.samples.push_back({from.x, from.y, to->x, to->y});
    }
  }
}

// How far apart the candidates put a point, at most: each is measured against the first that can place it.
double disagreement(const std::vector<Handle>& candidates, const Vertex& point) {
  constexpr double kRoundTrip = 1e-6;
  for (const Handle& yardstick : candidates) {
    const auto distance = [&](const Handle& other) {
      const auto back = transform(yardstick, PJ_INV, transform(other, PJ_FWD, point));
      return back ? std::optional(ground_distance(*back, point)) : std::nullopt;
    };
    if (distance(yardstick).value_or(INFINITY) > kRoundTrip) continue;
    double farthest = 0;
    for (const Handle& other : candidates) farthest = std::max(farthest, distance(other).value_or(0));
    return 2 * farthest;
  }
  return 0;
}

double largest_jump_in(uint32_t epsg, const Box& area) {
  Path samples = Geometry::rectangle(area).paths.front();
  samples.back() = {(area.min_x + area.max_x) / 2, (area.min_y + area.max_y) / 2};
  std::vector<Handle> candidates;
  for (const Handle& listed : candidate_operations(load(kWgs84), load(epsg))) {
    if (Handle candidate = with_east_first(listed)) candidates.push_back(std::move(candidate));
  }
  double jump = 0;
  for (const Vertex& sample : samples) jump = std::max(jump, disagreement(candidates, sample));
  return jump;
}

}  // namespace

Status check_proj_database() {
  if (load(kWgs84)) return Done{};
  return Error{Errc::unavailable,
               "PROJ cannot use its database, proj.db: install it, or correct PROJ_DATA and PROJ_LIB"};
}

Result<System> look_up_system(uint32_t epsg) {
  const Handle crs = load(epsg);
  const PJ_TYPE type = crs ? proj_get_type(crs.get()) : PJ_TYPE_UNKNOWN;
  if (type != PJ_TYPE_GEOGRAPHIC_2D_CRS && type != PJ_TYPE_PROJECTED_CRS) {
    TRY(check_proj_database());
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
  return system;
}

uint32_t horizontal_part(uint32_t epsg) {
  const Handle crs = load(epsg);
  const Handle flat(crs ? proj_crs_demote_to_2D(context(), nullptr, crs.get()) : nullptr);
  const char* code = flat ? proj_get_id_code(flat.get(), 0) : nullptr;
  return parse_number<uint32_t>(code ? code : "").value_or(epsg);
}

Result<std::vector<CoordinateOperation>> look_up_operations(uint32_t from, uint32_t to) {
  TRY(check_proj_database());
  const Error no_way = fail(Errc::unprocessable, "EPSG:{} cannot be converted to EPSG:{}", from, to);
  const Handle source = load(from), target = load(to);
  const std::vector<Handle> candidates = candidate_operations(source, target);
  if (candidates.empty()) return no_way;
  const bool has_choice = candidates.size() > 1;
  const Handle onto_source = has_choice ? projection_onto(source) : nullptr;
  const Handle onto_target = has_choice ? projection_onto(target) : nullptr;
  if (has_choice && !(onto_source && onto_target)) return no_way;

  std::vector<CoordinateOperation> operations;
  for (const Handle& candidate : candidates) {
    const Handle east_first = with_east_first(candidate);
    const char* pipeline =
        east_first ? proj_as_proj_string(context(), east_first.get(), PJ_PROJ_5, nullptr) : nullptr;
    // PROJ lists some that it has no code for.
    if (pipeline == nullptr || !Handle(proj_create(context(), pipeline))) continue;
    CoordinateOperation operation{.pipeline = pipeline,
                                  .region = kAnywhere,
                                  .accuracy = proj_coordoperation_get_accuracy(context(), candidate.get()),
                                  .grids = grids_of(candidate)};
    if (!has_choice) return std::vector{operation};
    Box area;
    const char* name = nullptr;
    if (proj_get_area_of_use(context(), candidate.get(), &area.min_x, &area.min_y, &area.max_x, &area.max_y,
                             &name) == 0)
      continue;
    operation.offshore =
        name != nullptr && std::string_view(name).find("- offshore") != std::string_view::npos;
    std::vector parts{area};
    if (area.min_x > area.max_x)
      parts = {{area.min_x, area.min_y, 180, area.max_y}, {-180, area.min_y, area.max_x, area.max_y}};
    for (const Box& part : parts) {
      if (const auto region = projected(part, onto_source); region && projected(part, onto_target))
        operations.emplace_back(operation).region = *region;
    }
  }
  return operations;
}

Result<ConversionRecipe> look_up_recipe(uint32_t epsg) {
  ConversionRecipe recipe{.system = TRY(look_up_system(epsg))};
  recipe.largest_jump = largest_jump_in(epsg, recipe.system.area_of_use);
  recipe.showing = TRY(look_up_operations(epsg, kWgs84));
  recipe.placing = TRY(look_up_operations(kWgs84, epsg));
  const Handle projection = projection_onto(load(epsg));
  if (const auto in_use =
          projection ? projected(recipe.system.area_of_use.grown(-1e-3), projection) : std::nullopt) {
    for (CoordinateOperation& operation : recipe.showing) take_samples(operation, *in_use);
  }
  return recipe;
}

Result<std::string> wkt_of(uint32_t epsg) {
  const Handle system = load(epsg);
  if (!system) return fail(Errc::unavailable, "this node's PROJ does not know EPSG:{}", epsg);
  constexpr std::array<const char*, 3> kOptions{"MULTILINE=NO", "OUTPUT_AXIS=YES", nullptr};
  const char* const text = proj_as_wkt(context(), system.get(), PJ_WKT1_GDAL, kOptions.data());
  return text == nullptr ? "undefined" : text;
}

bool may_use_grids(uint32_t epsg) {
  return std::ranges::any_of(candidate_operations(load(epsg), load(kWgs84), PROJ_GRID_AVAILABILITY_IGNORED),
                             [](const Handle& way) { return !grids_of(way).empty(); });
}

}  // namespace varde
