// From the parameters of a search to a Query, in the collection's stored coordinates.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

// Reads bbox, bbox-crs, filter, filter-lang, filter-crs, datetime and properties.
Result<Query> parse_query(const Call& call, const Dataset& dataset);

Result<std::optional<Timestamp>> timestamp_parameter(const Call& call, std::string_view name);

}  // namespace varde::api
