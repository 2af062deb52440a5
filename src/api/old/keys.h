// The records of keyed writes up to 0.3.0. Those are named by the parsed request, which depends on its
// collections' ids and CRS, and 404s and writes that do not fit a collection have records of other kinds.
//
// They are made and heeded beside that of write_keys.h for retrySeconds after the upgrade from 0.3.0, or
// after the restore of a backup that has them.
#pragma once

#include "api/write/edit.h"

namespace varde::api {

bool may_have_old_keys(const CatalogView& view);

// On success, `edit` is read whole and has those records. It may be another reading, of an earlier try.
Task<Status> heed_old_keys(Edit& edit, Status was_read, Edit::Read read);

}  // namespace varde::api
