#pragma once

#include "bench/target.h"
#include "client/client.h"

namespace varde::bench {

TargetFactory varde_targets(const Map& map, const ClientOptions& cluster, bool geojson);

}  // namespace varde::bench
