// The profile of GDAL's driver for OGC API - Features, which only reads.
#pragma once

#include "api/http/call.h"

namespace varde::api {

// GDAL sends a test of a date as `datetime`, without the field, and a test of a field that is named like a
// parameter as that parameter. If it is offered a language and no queryables, it tests everything itself.
Reply get_openapi_for_gdal(Call& call);

}  // namespace varde::api
