// The catalogue's commands on pins. state.cc runs them.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

Result<uint64_t> run(CatalogState& state, const command::AddPin& add);
Result<uint64_t> run(CatalogState& state, const command::AddPins& add);
Result<uint64_t> run(CatalogState& state, const command::RenewPins& renew);
Result<uint64_t> run(CatalogState& state, const command::ReleasePins& release);

void expire_pins(CatalogState& state);  // At each tick.

}  // namespace varde::catalog
