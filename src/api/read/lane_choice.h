#pragma once

#include "api/routes.h"

namespace varde::api {

// For a search whose box lies in one shard: the lane of this node that has a replica of it, if the request
// may move there. Moving the connection costs less than passing the rows between threads.
std::optional<uint8_t> better_lane(const Call& call, const Route& route);

}  // namespace varde::api
