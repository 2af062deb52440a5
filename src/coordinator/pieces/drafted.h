// The ties of a workspace. All that it writes is one change, however many requests that takes, so they lead
// from features of its base to those that have their ground now.
#pragma once

#include "coordinator/pieces/cuts.h"
#include "coordinator/workspace/draft.h"

namespace varde {

// After the draft has been given the writes that `cuts` has noted. `earlier` is its record's `reshapings`
// from before them.
Task<Status> tie_writes(Reader& reader, Draft& draft, const Cuts& cuts,
                        const std::map<CollectionId, uint8_t>& earlier);
// Instead, and before it has been given them: who would then have the ground of each feature that they
// delete.
Task<Result<Legacies>> heirs_after(Reader& reader, Draft draft, const Cuts& cuts,
                                   const std::map<CollectionId, uint8_t>& earlier);

}  // namespace varde
