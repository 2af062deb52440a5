#pragma once

#include "bench/target.h"
#include "client/client.h"

namespace varde::bench {

// With `own_connections`, tablets are as in fleet.h. Otherwise those of a thread share one client.
TargetFactory varde_targets(const Map& map, const ClientOptions& cluster, bool geojson, bool own_connections);

}  // namespace varde::bench
