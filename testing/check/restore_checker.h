// A cluster that was restored from a backup must be the source as it was at the backup's snapshot.
#pragma once

#include "check/timeline.h"

namespace varde::check {

// Holds the restored workspaces against the edits. Its map and pins are checked as reads of the past.
void check_workspaces(const Restored& restored, std::span<const Edit> edits, const Timeline& timeline,
                      std::vector<Violation>& found);

}  // namespace varde::check
