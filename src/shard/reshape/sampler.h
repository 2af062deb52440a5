// A host's part in catalog/placement/cutter.h.
#pragma once

#include "catalog/routing/router.h"
#include "shard/state/state.h"

namespace varde {

// `find` gives the state of this host's replica, or null.
void serve_the_cutter(Rpc& rpc, Router& router, std::function<const ShardState*(GroupId)> find);

}  // namespace varde
