// What a workspace would do to the map: its features that differ from its base.
#pragma once

#include "coordinator/workspace/draft.h"

namespace varde {

Task<Result<OwnChanges>> list_own_changes(const Context& context, Session& session, WorkspaceId id,
                                          uint32_t limit, std::string cursor);

}  // namespace varde
