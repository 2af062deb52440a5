// A collection is deleted and brought back, again and again, under its readers.
#pragma once

#include "check/side_show.h"
#include "sim/cluster.h"

namespace varde::sim {

// By undeletions and by restores of it alone, whose tries are called off, refused, repeated and run side by
// side. No search may find a part of it, or what had been deleted from it. In between, batches are added and
// reverted, which must take all of a batch at once. It needs format 5.
std::unique_ptr<check::SideShow> make_revival(Cluster& cluster, check::WorkloadOptions options);

}  // namespace varde::sim
