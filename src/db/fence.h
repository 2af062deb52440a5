// Changing a collection's definition so that no write slips past the change. See ../shard/README.md.
#pragma once

#include "db/context.h"

namespace varde {

// On success, every commit that was planned under older definitions than this host's has its outcome, or has
// none of the collections that changed. Errc::outcome_unknown if some shard has yet to hear.
Task<Status> fence_shards(const Context& context, Instant deadline);

// Errc::unavailable until the cluster has the format for it.
Task<Status> check_can_fence(const Context& context, Instant deadline);

// Replaces `was` in the catalogue, and fences the shards. Errc::stale if it is no longer as `was`.
Task<Status> redefine_collection(const Context& context, Collection was, Collection wanted, Instant deadline);

}  // namespace varde
