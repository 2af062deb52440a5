// An entry is a feature, since that is what can be kept. It has the id of the one that was reshaped, the name
// of the former shape, and two corners for itself and for some entries before it, as in a Fenwick tree. So a
// few reads give the boxes of all.
#include "api/compat/qgis_reshaped.h"

#include "api/compat/qgis_tries.h"
#include "api/compat/qgis_vertices.h"
#include "base/hash.h"
#include "coordinator/workspace/keys.h"
#include "map/feature/json.h"

namespace varde::api {
namespace {

constexpr size_t kMostBytesOfShapes = 128 << 20;

uint64_t boxes_in_entry(uint64_t number) { return uint64_t{1} << std::min(std::countr_zero(number), 10); }

// Empty if `result` has every vertex of `former`.
std::vector<Geometry> corners_of_given_up(Feature former, Feature result) {
  const SharedVertices kept = result.has_geometry() ? vertices_of(result) : SharedVertices();
  Path lost;
  const Geometry geometry = former.geometry();
  for_each_vertex(geometry, [&](const Vertex& vertex) {
    if (!kept.contains({vertex.x, vertex.y})) lost.push_back(vertex);
  });
  if (lost.empty()) return {};
  const auto [west, east] = std::ranges::minmax(lost, {}, &Vertex::x);
  const auto [south, north] = std::ranges::minmax(lost, {}, &Vertex::y);
  return {Geometry::point({west.x, south.y}), Geometry::point({east.x, north.y})};
}

}  // namespace

Task<Status> Reshapings::add(Feature former, Feature result, Bytes name) {
  auto compare = [former = Bytes(former.bytes()), result = Bytes(result.bytes())] {
    return corners_of_given_up(Feature(former), Feature(result));
  };
  const Duration cost = cost_to_convert(former.bytes().size() + result.bytes().size());
  const std::vector<Geometry> own = co_await run_whole(call_.env, cost, std::move(compare));
  if (own.empty()) co_return Done{};
  const uint64_t number = CO_TRY(co_await count()) + 1;
  Geometry corners{GeometryType::multi_point, {}, {}};
  corners.parts = CO_TRY(co_await corners_of(number - boxes_in_entry(number), number - 1));
  corners.parts.insert(corners.parts.begin(), own.begin(), own.end());
  const Bytes made = CO_TRY(make_feature(corners, fmt::format(R"({{"name":{}}})", json::quote(name))));
  co_return co_await call_.database.keys().keep_shape(name_of_entry(number), call_.opening->home(),
                                                      with_id(Feature(made), former.id(), ""), deadline_);
}

Task<Result<Bytes>> Reshapings::shapes_that_gave_up_vertices_in(Box box) {
  const uint64_t last = CO_TRY(co_await count());
  const std::vector<Geometry> corners = CO_TRY(co_await corners_of(0, last));
  Bytes rows;
  for (size_t at = 0; at < corners.size(); at += 2) {
    const Vertex &low = corners[at].paths[0][0], &high = corners[at + 1].paths[0][0];
    if (low.x > box.max_x || high.x < box.min_x || low.y > box.max_y || high.y < box.min_y) continue;
    const std::optional<Bytes> found = CO_TRY(co_await entry(last - at / 2));
    if (!found) continue;
    const Feature listed(*found);
    const std::optional<Bytes> shape = CO_TRY(co_await call_.database.keys().kept_shape(
        json::unquote(json::find(listed.properties(), R"("name")")), listed.id().home, deadline_));
    if (shape) append_row(rows, Feature(*shape), kNever);
    if (rows.size() > kMostBytesOfShapes)
      co_return Error{
          Errc::too_large,
          "this layer has reshaped too much here to tell which vertices QGIS has rounded: add the "
          "layer again"};
  }
  co_return rows;
}

// Two for each entry, the newest first. Those that have expired are left out.
Task<Result<std::vector<Geometry>>> Reshapings::corners_of(uint64_t after, uint64_t last) {
  std::vector<Geometry> corners;
  for (uint64_t number = last; number > after; number -= boxes_in_entry(number)) {
    const std::optional<Bytes> found = CO_TRY(co_await entry(number));
    if (!found) break;
    charge(per_kilobyte(5us, found->size()));
    Geometry some = Feature(*found).geometry();
    std::ranges::move(some.parts, std::back_inserter(corners));
  }
  co_return corners;
}

Bytes Reshapings::name_of_entry(uint64_t number) const {
  return fmt::format("{} {} {} reshaped {}", call_.opening->token, call_.workspace, collection_, number);
}

Task<Result<std::optional<Bytes>>> Reshapings::entry(uint64_t number) {
  return call_.database.keys().kept_shape(name_of_entry(number), call_.opening->home(), deadline_);
}

Task<Result<uint64_t>> Reshapings::count() {
  return count_notes([this](uint64_t number) -> Task<Result<bool>> {
    co_return CO_TRY(co_await entry(number)).has_value();
  });
}

}  // namespace varde::api
