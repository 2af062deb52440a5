// After a start, the catalogue's replicas gather the hosts' clocks, and tell them what a majority's show.
// They need no leader for that, so a shard that has its own leader sooner need not guess the date.
#pragma once

#include "base/rpc/rpc.h"
#include "catalog/state/state.h"

namespace varde::catalog {

// `state` is the host's cache, and must outlive both.
void serve_clocks(Rpc& rpc, const CatalogState& state);
Task<> ask_for_clocks(Rpc& rpc, const CatalogState& state);  // Ends once the host's clock is set.

}  // namespace varde::catalog
