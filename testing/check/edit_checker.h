// Workspaces, on the plain model: a base, a list of writes and a list of dependencies.
#pragma once

#include "check/timeline.h"

namespace varde::check {

// Checks the edit's searches and conflict lists.
void check_steps(const Edit& edit, const Timeline& timeline, std::vector<Violation>& found);

// The same, and adds its commit, if it has one, to the timeline.
// Requires that the timeline hold exactly the commits before it.
void replay_edit(const Edit& edit, Timeline& timeline, std::vector<Violation>& found);

}  // namespace varde::check
