// Over how many nodes the towns of a simulated day are spread.
#pragma once

#include "bench/traffic.h"

namespace varde::sim {

// A few lines for a person, from the reply to GET /cluster/routes.
std::string describe_spread(const std::string& routes_json, const bench::Map& map, bench::Traffic traffic);

}  // namespace varde::sim
