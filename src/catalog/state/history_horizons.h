// How the catalogue's commands move the horizons of long_history.h.
#pragma once

#include "catalog/state/state.h"

namespace varde::catalog {

// After a collection has been made or changed. If it only now keeps history, it has all since `whole_from`.
void follow_history_of(CatalogState& state, const Collection& collection, Timestamp whole_from);
// Just before the view reaches kHistoryFormat.
void begin_stamping(CatalogState& state);
// Just before it reaches kResiduesFormat.
void begin_residues(CatalogState& state);
// After the view's own horizon has moved.
void advance_history(CatalogState& state, TrailingTime::Mark now);
// After a backup's collections and definitions have been added.
void restore_history(CatalogState& state, const LongHistory& backed_up);

}  // namespace varde::catalog
