// Clashes, and a workspace's own changes, as JSON.
#pragma once

#include "api/collection/crs.h"
#include "api/http/call.h"

namespace varde::api {

// Any system will do, since one list may span collections that are offered in different ones.
Result<Crs> crs_of_conflicts(const Call& call);

Reply respond_with_conflicts(Call& call, const Conflicts& conflicts);
Reply respond_with_changes(Call& call, const OwnChanges& changes);

// The 409 that lists them. Without a `detail`, it says that they changed meanwhile.
Reply refuse(Call& call, const Conflicts& conflicts, std::string detail = {});

}  // namespace varde::api
