#pragma once

#include "coordinator/workspace/workspaces.h"

namespace varde {

// A timestamp from a client never moves the cluster's clock. One that another node has just given out is
// only a moment ahead of ours. Errc::history_gone for one that a restore has lost.
Task<Status> await_snapshot(const Context& context, Timestamp snapshot);

// One page of a client's search, with its receipt and cursor. In a workspace, it records the dependency.
Task<Result<Page>> search_page(const Context& context, Workspaces& workspaces, Session& session,
                               const Search& search);

// A cursor keeps its times for longer than the recent window by pins. `pinned` is when it last did, or else
// the oldest of those times. The window may have outgrown the `lifetime` of those pins, if that is known.
bool needs_pinning(const Context& context, Timestamp pinned, Duration lifetime);
// For a read of these collections of the live map, or of anything if they are none.
Pin cursor_pin(const Context& context, uint64_t owner, Timestamp at, GridBox area,
               std::set<CollectionId> collections);
Task<Status> add_cursor_pin(const Context& context, const Session& session, Pin pin);

}  // namespace varde
