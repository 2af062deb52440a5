// What can be told of a geometry without decoding it, and how a schema names its types.
#pragma once

#include "map/feature/feature.h"

namespace varde {

// Equal exactly if the geometries are.
BytesView packed_geometry_of(Feature feature);

GeometryType geometry_type_of(Feature feature);  // Also of an empty one. Requires that it is no stub.

// Whether it is of that type, has parts of it, or is a collection, which may.
bool may_contain(Feature feature, GeometryType primitive);

// The "format" of OGC API - Features Part 5, such as geometry-point. `kinds` is as in Traits.
std::string geometry_format_of(uint32_t kinds);
// The reverse, from a JSON string. For geometry-any it is some mix that has no other name.
std::optional<uint32_t> geometry_types_in(BytesView format);

}  // namespace varde
