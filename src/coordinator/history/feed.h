#pragma once

#include "coordinator/context.h"

namespace varde {

// One page of the change feed. It is a read at its `until`, so no commit can later appear at or below that.
Task<Result<FeedPage>> read_feed(const Context& context, Session& session, Feed feed);

}  // namespace varde
