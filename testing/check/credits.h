// Two accounts change a feature each in one workspace, and history must credit each feature to its writer.
#pragma once

#include "check/user.h"

namespace varde::check {

// Once. It needs format 5, and the account and the collection of work_in_teams().
Task<> share_the_credit(User& owner);

}  // namespace varde::check
