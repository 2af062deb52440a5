// An override can leave a workspace's record without its pin: it has lost the pin, or the workspace's end.
// Nothing then keeps its base, and shards drop its rows as those of a closed one.
#pragma once

#include "coordinator/workspace/workspaces.h"

namespace varde {

// Pins each such workspace again. One whose base has gone meanwhile can never be read, and is discarded. So
// is one that some shard has landed, whose copies a second commit would tear.
Task<Status> settle_lost_bases(const Context& context, Workspaces& workspaces);

}  // namespace varde
