#pragma once

#include "api/http/json_object.h"

namespace varde::api {

// The ids, as JSON, in a write's "splitFrom" or "joinedFrom". Nothing if it has neither.
Result<std::optional<std::vector<Bytes>>> read_sources(const JsonObject& write);

}  // namespace varde::api
