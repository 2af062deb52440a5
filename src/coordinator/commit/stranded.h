// A large write keeps its part of the node's memory while it waits. It must not keep that from the writes to
// healthy shards for as long as another shard has no majority.
//
// Invariant: only reads and waits are ended here, so nothing is left in doubt.
#pragma once

#include "coordinator/context.h"

namespace varde {

// Encoded. The account of a smaller write is free, even if its JSON is several times as long.
inline constexpr size_t kSmallestChargedWrite = 4 << 10;

// Whether this host has lost touch with too many of the shard's replicas. They may have come back since.
bool lacks_majority(const Router& router, Key key);

// Until the key's shard has a leader. Fails with an error that names the shard, at the deadline or as soon as
// the node's memory is short.
Task<Status> await_majority(const Context& context, Key key, Instant deadline);

// Runs a read that needs every shard of the areas. Cancels it, with such an error, if one has no majority
// while the node's memory is short.
Task<Status> unless_stranded(const Context& context, std::vector<GridBox> areas, Task<Status> read);

}  // namespace varde
