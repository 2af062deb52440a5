// Who else is working in an area. It shows any editor where a workspace is, and nothing of what it holds.
#pragma once

#include "api/http/call.h"

namespace varde::api {

Reply list_workspaces_in_box(Call& call);
// The others in a new workspace's bbox, or else in its tracked area. Absent if it has neither, or if they
// cannot be listed in a moment.
Task<JsonText> overlaps_of(Call& call, const Workspace& workspace);

}  // namespace varde::api
