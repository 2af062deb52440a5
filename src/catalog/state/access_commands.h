// The catalogue's commands on accounts, groups and the issuer. state.cc runs them.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

Result<uint64_t> run(CatalogState& state, const command::SetAccount& set);
Result<uint64_t> run(CatalogState& state, const AccessChange& access);

void note_changed_rights(CatalogView& view);

}  // namespace varde::catalog
