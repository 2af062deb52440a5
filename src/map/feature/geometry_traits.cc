#include "map/feature/geometry_traits.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "map/feature/json.h"
#include "map/feature/layout.h"
#include "map/feature/packed_geometry.h"
#include "map/feature/traits.h"

namespace varde {

BytesView packed_geometry_of(Feature feature) { return layout::split(feature).shape.geometry; }

GeometryType geometry_type_of(Feature feature) {
  const GeometryType type = packed::Reader(packed_geometry_of(feature)).node().type;
  return type <= GeometryType::collection ? type : GeometryType::null;
}

bool may_contain(Feature feature, GeometryType primitive) {
  if (!feature.has_geometry()) return false;
  const GeometryType type = geometry_type_of(feature);
  return type == GeometryType::collection || primitive == (has_parts(type) ? part_type(type) : type);
}

std::string geometry_format_of(uint32_t kinds) {
  for (uint8_t number = 1; number < Traits::kHeights; ++number) {
    const GeometryType type{number};
    const auto name = [](GeometryType of) { return boost::to_lower_copy(std::string(name_of(of))); };
    if (kinds == bits_of(type)) return "geometry-" + name(type);
    if (has_parts(type) && type != GeometryType::collection && kinds == bits_of(type, part_type(type)))
      return fmt::format("geometry-{}-or-{}", name(part_type(type)), name(type));
  }
  return "geometry-any";
}

std::optional<uint32_t> geometry_types_in(BytesView format) {
  for (uint32_t kinds = 1; !format.empty() && kinds < bits_of(Traits::kHeights); ++kinds) {
    if (json::quote(geometry_format_of(kinds)) == format) return kinds;
  }
  return std::nullopt;
}

}  // namespace varde
