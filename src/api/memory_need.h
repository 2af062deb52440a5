#pragma once

#include "api/routes.h"

namespace varde::api {

// The most that the request's URL and body become while it works. It has a value for every route, so that a
// new one cannot lack it.
size_t memory_for_input(const Call& call, const Route& route);

}  // namespace varde::api
