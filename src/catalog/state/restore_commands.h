// The catalogue's commands that begin and end a restore. state.cc runs them.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

Result<uint64_t> run(CatalogState& state, const command::BeginRestore& begin);
Result<uint64_t> run(CatalogState& state, const command::FinishRestore& finish);

}  // namespace varde::catalog
