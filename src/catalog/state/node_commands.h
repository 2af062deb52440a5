// The catalogue's commands on nodes, which also raise the cluster's format. state.cc runs them.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

Result<uint64_t> run(CatalogState& state, const command::AdmitNode& admit);
Result<uint64_t> run(CatalogState& state, const command::DrainNode& drain);
Result<uint64_t> run(CatalogState& state, const command::RemoveNode& remove);
Result<uint64_t> run(CatalogState& state, const command::Observe& observe);

}  // namespace varde::catalog
