// Collections that a release before format 5 has damaged: see catalog/old/mending.h. Nothing can tell what
// their features mean, so they are closed until an admin has said so.
#pragma once

#include "api/collection/dataset.h"

namespace varde::api {

// Whether the storage in its description is untrue.
bool has_lost_its_storage(const Collection& collection);

// Errc::unavailable, with the remedy, if it is closed. `storage` is what its description says.
Status check_undamaged(const Collection& collection, Crs storage);

// The collection that a PATCH starts from. Only that of a damaged one names the storage, and it must.
Result<Collection> vouched_for(const Call& call, Collection collection, std::optional<Crs> storage);

// The name of each that is closed, with the reason.
JsonText describe_closed(const CatalogView& view);

// Runs for ever. 0.3.0 kept no second record of a storage, so a PATCH could hide that it had erased one.
// While this host leads the catalogue, it closes the collections in degrees whose features lie far off the
// earth.
Task<> close_misplaced_collections(Services services);

}  // namespace varde::api
