#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

// Tells a host's clock how many nodes there are, what lead to keep, and how far time has come.
void set_clock_by(const CatalogState& state, ClusterClock& clock);

}  // namespace varde::catalog
