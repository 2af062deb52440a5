// Who may do what with a workspace. Without accounts, everyone is the owner.
#pragma once

#include "coordinator/database.h"

namespace varde {

// Whether this account may look, but not edit.
bool is_reviewer(const Workspace& workspace, const Session& session);
// The owner may, an editor, and an admin.
Status check_may_edit(const Workspace& workspace, const Session& session);
// To share or discard it. The owner may, and an admin.
Status check_in_charge(const Workspace& workspace, const Session& session);

Status share(Workspace& workspace, const Session& session, const Sharing& sharing);

}  // namespace varde
