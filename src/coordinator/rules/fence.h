// Changing a collection's definition so that no write slips past the change. See shard/README.md.
#pragma once

#include "coordinator/context.h"

namespace varde {

// On success, every commit that was planned under older definitions than this host's has its outcome, or has
// none of the collections that changed. Errc::outcome_unknown if some shard has yet to hear.
// It also gives each Ending its final time.
Task<Status> fence_shards(const Context& context, Instant deadline);

// Before a collection's rules or its need of approval may end. The result belongs in its new definition.
Task<Result<Ending>> begin_ending(const Context& context, Instant deadline);
const Collection* first_with_unfenced_ending(const CatalogView& view);

// For a host that cannot reach the catalogue. Errc::unavailable unless a shard shows that its copy has every
// acknowledged change and deletion, of that collection or else of all. Any one shard will do.
// That is the copy as it is now, so look things up afterwards: an earlier look-up may be of an older one.
Task<Status> check_definitions_current(const Context& context, std::optional<CollectionId> collection,
                                       Instant deadline);

}  // namespace varde
