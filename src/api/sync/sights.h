// Which splits and joins a sync's edits have seen.
//
// On the live map an ETag tells. A workspace has two clocks, its own writes and its base, and an ETag from it
// tells only one. So a client names the workspace and its base, in the header Varde-Drawn-In. Where nothing
// then explains another shape, a fix could land on other ground than it was made to, and is contested.
#pragma once

#include "api/http/call.h"
#include "api/sync/step.h"

namespace varde::api {

// Notes what each step has seen, and sets `sight` or `is_reshaped` of those that meet a change of others.
Task<Status> find_sights(Call& call, std::vector<Step>& steps, std::span<const FeatureName> names,
                         Instant deadline);

}  // namespace varde::api
