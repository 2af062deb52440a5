// Release 0.1.0 recorded an area in another CRS as a shape in stored coordinates, whose straight edges only
// came near the true ones. A change between the two would be no clash.
#pragma once

#include "coordinator/workspace/workspaces.h"

namespace varde {

// Makes the workspace depend instead on everything in a box that holds the true area. It does nothing for a
// session that is not in charge of an open workspace.
Task<Status> widen_old_reads(const Context& context, Workspaces& workspaces, Session& session,
                             WorkspaceId id);

}  // namespace varde
