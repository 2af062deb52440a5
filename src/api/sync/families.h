// The offline edits whose features have been split or joined, in the file or on the map.
#pragma once

#include "api/sync/step.h"

namespace varde::api {

// Merges such steps again, family by family, and adds a step and a name for each further member. Only the
// step that names a family can then clash.
Task<Status> merge_families(Call& call, std::vector<Step>& steps, std::vector<FeatureName>& names,
                            Instant deadline);

}  // namespace varde::api
