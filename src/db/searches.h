#pragma once

#include "db/workspaces.h"

namespace varde {

// A timestamp from a client never moves the cluster's clock. One that another node has just given out is
// only a moment ahead of ours. Errc::history_gone for one that a restore has lost.
Task<Status> await_snapshot(const Context& context, Timestamp snapshot);

// One page of a client's search, with its receipt and cursor. In a workspace, it records the dependency.
Task<Result<Page>> search_page(const Context& context, Workspaces& workspaces, Session& session,
                               Search search);

// A cursor keeps its times for longer than the recent window by pins. `pinned` is when it last did, or else
// the oldest of those times.
bool needs_pinning(const Context& context, Timestamp pinned);
bool is_only_in_history(const CatalogView& view, CollectionId collection,
                        Timestamp at);  // No pin can be added.
Task<Status> pin_for_cursor(const Context& context, uint64_t owner, Timestamp at, GridBox area);

}  // namespace varde
