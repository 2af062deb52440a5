// The headers that bring a client's routes up to date (docs/reference/cluster-api.md).
#pragma once

#include "api/http/call.h"

namespace varde::api {

// Comes after the work, which has brought this host's own map up to date.
void correct_routes(const Call& call, HttpResponse& response);

}  // namespace varde::api
