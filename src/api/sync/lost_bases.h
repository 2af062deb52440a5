// Edits that were made to a version which a restore has lost. No record tells how the map differs from that,
// or whether the work that made it is yet to be sent again. So such an edit lands unasked only on a feature
// that has the shape of its base, and the base's value in each field that it changes.
#pragma once

#include "api/sync/step.h"
#include "catalog/cache/view.h"

namespace varde::api {

// Takes away a time that tells nothing, so that no split or join is traced from it.
void note_lost_base(const CatalogView& view, OfflineEdit& edit);

// After the steps have been merged. It contests also an edit whose result the map has.
Task<> contest_lost_bases(Env& env, std::vector<Step>& steps);

}  // namespace varde::api
