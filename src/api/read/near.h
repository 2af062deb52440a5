// The `near` parameter of searches.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

// East and north, in CRS84 unless `crs` names another system that the collection is offered in.
Result<Nearness> parse_near(std::string_view text, std::optional<std::string_view> crs,
                            const Dataset& dataset);

}  // namespace varde::api
