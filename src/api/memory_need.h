#pragma once

#include "api/routes.h"

namespace varde::api {

// The most that the request's URL and body become while it works. It has a value for every route, so that a
// new one cannot lack it.
size_t memory_for_input(const Call& call, const Route& route);

// A body that lists no features is parsed in one step, on the loop, so it must be modest.
Status check_size_of_body(const Call& call, const Route& route);

}  // namespace varde::api
