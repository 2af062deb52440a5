// How QGIS comes to use indexes. It sends `"field" = value` as a parameter of that name, if the OpenAPI
// document lists one, and tests the rest of the filter itself. See journal/qgis-filters.md.
#pragma once

#include "api/http/call.h"

namespace varde::api {

// GDAL's document, with a path for each collection that has such parameters.
Reply get_openapi_with_fields(Call& call);

// Adds those of the request to the filter. It refuses any other parameter that the route does not know.
Task<Status> add_field_parameters(Call& call, Query& query);

}  // namespace varde::api
