#include "map/rules/ends.h"

#include <set>

#include "map/feature/geometry_traits.h"

namespace varde::rules {

Ends ends_of(Feature feature) {
  Ends ends;
  if (!feature.has_geometry() || !may_contain(feature, GeometryType::line_string)) return ends;
  const Geometry geometry = feature.geometry();
  for_each_primitive(geometry, [&](const Geometry& part) {
    if (part.type != GeometryType::line_string || part.paths[0].empty()) return;
    for (const Vertex& end : {part.paths[0].front(), part.paths[0].back()})
      ends.push_back({end.x + 0.0, end.y + 0.0});  // Without a negative zero.
  });
  return ends;
}

EndChange EndChange::between(const Ends& before, const Ends& after) {
  if (before == after) return {.kept = before};
  EndChange change;
  std::multiset<End> old(before.begin(), before.end());
  for (const End& end : after) (old.extract(end) ? change.kept : change.gained).push_back(end);
  for (const End& end : before) {
    if (old.extract(end)) change.lost.push_back(end);
  }
  return change;
}

std::span<const End> EndChange::destinations_of(size_t place) const {
  return lost.size() == gained.size() ? std::span(gained).subspan(place, 1) : std::span(gained);
}

}  // namespace varde::rules
