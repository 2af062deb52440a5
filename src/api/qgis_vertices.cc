#include "api/qgis_vertices.h"

#include <boost/unordered/unordered_flat_map.hpp>
#include <cmath>

namespace varde::api {

Result<Unrounded> unround(Feature sent, double scale, BytesView known, Crs stored, Crs crs) {
  const auto rounded = [scale](double number) { return std::round(number * scale) / scale; };
  const Conversion showing = TRY(Conversion::between(stored, crs));
  Geometry geometry = sent.geometry();
  boost::unordered_flat_map<std::pair<double, double>, std::optional<Vertex>> originals;
  for_each_vertex(geometry, [&](const Vertex& vertex) { originals[{vertex.x, vertex.y}]; });

  std::vector<SharedVertices> shared;
  for_each_row(known, [&](Feature feature, Timestamp /*version*/) {
    const Geometry shape = feature.geometry();
    const bool is_first = shared.empty();
    shared.emplace_back();
    for_each_vertex(shape, [&](const Vertex& vertex) {
      const Result<Vertex> shown = showing.apply(vertex);
      if (!shown) return;
      for (const bool exact : {true, false}) {
        const auto found = originals.find(exact ? std::pair(shown->x, shown->y)
                                                : std::pair(rounded(shown->x), rounded(shown->y)));
        if (found == originals.end()) continue;
        if (!found->second || (exact && is_first)) found->second = *shown;
        shared.back().insert(found->first);
      }
    });
  });

  // A patch has 262000 as 262000.00000000003.
  const auto as_typed = [&](double number) {
    const double typed = std::round(number * 1e7) / 1e7;
    return rounded(typed) == number ? typed : number;
  };
  for_each_vertex(geometry, [&](Vertex& vertex) {
    const std::optional<Vertex>& original = originals.at({vertex.x, vertex.y});
    const double z = original && rounded(original->z) == vertex.z ? original->z : as_typed(vertex.z);
    vertex =
        original ? Vertex{original->x, original->y, z} : Vertex{as_typed(vertex.x), as_typed(vertex.y), z};
  });
  return Unrounded{TRY(with_geometry(sent, geometry)), std::move(shared)};
}

}  // namespace varde::api
