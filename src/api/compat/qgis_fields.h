// A layer that was opened at a node of 0.4.0 sends `"field" = value` on an indexed field as a parameter of
// that name. No others are offered these, since QGIS garbles them. See journal/qgis-filters.md.
#pragma once

#include "api/http/call.h"

namespace varde::api {

// Adds those of the request to the filter. It refuses any other parameter that the route does not know.
Task<Status> add_field_parameters(Call& call, Query& query);

}  // namespace varde::api
