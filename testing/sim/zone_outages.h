// Takes whole zones away in the middle of moves, splits and merges, one zone at a time. Unlike the Nemesis,
// it demands progress during each fault: the other zones must serve every shard and the catalogue.
#pragma once

#include "sim/cluster.h"

namespace varde::sim {

// Runs the world meanwhile. The cluster has three zones of two or more nodes, and is whole again afterwards.
std::vector<check::Violation> play_zone_outages(Cluster& cluster, int outages);

}  // namespace varde::sim
