// Collections that a release before format 5 has damaged: see catalog/state/mending.h. Nothing can tell what
// their features mean, so they are closed until an admin has said so.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

// Errc::unavailable, with the remedy, if it is closed. `storage` is what its description says.
Status check_undamaged(const Collection& collection, Crs storage);

// The collection that a PATCH starts from. Only that of a damaged one names the storage, and it must.
Result<Collection> vouched_for(const Call& call, Collection collection, std::optional<Crs> storage);

}  // namespace varde::api
