// Links and processors that half work, one fault at a time. A majority can always talk meanwhile, so every
// node that says it is ready must serve.
#pragma once

#include "sim/cluster.h"

namespace varde::sim {

std::vector<check::Violation> play_half_faults(Cluster& cluster, int faults);

// From now on, nothing goes round a cut by way of a third node.
void lose_what_goes_round(World& world);

}  // namespace varde::sim
