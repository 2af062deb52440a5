#pragma once

#include "shard/state/state.h"

namespace varde {

// Answers each EstimateRequest. `find` gives this host's replica, or null.
void serve_estimates(Env& env, Router& router, std::function<const ShardState*(GroupId)> find);

}  // namespace varde
