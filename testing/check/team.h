// Two accounts that write the same feature in one workspace at the same time, some blindly.
#pragma once

#include "check/user.h"

namespace varde::check {

// By turns with a LocalEditor, until the run stops. It needs set_up_approval(), and waits for a cluster that
// has editors.
Task<> work_in_teams(User& owner);

}  // namespace varde::check
