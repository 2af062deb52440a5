// A collection's "tiles": which features and fields its tiles show at each zoom.
#pragma once

#include "api/collection/dataset.h"
#include "api/http/json_object.h"
#include "coordinator/tiles/look.h"

namespace varde::api {

// What Description::tiles is to hold, if the body changes it.
Result<std::optional<Bytes>> zoom_rules_in(const JsonObject& body, Crs storage);

Look look_at(const Collection& collection, uint32_t zoom);

}  // namespace varde::api
