// OWSLib sends no condition, but it does send back the members of a feature that it was given. So each has
// its ETag among them, which becomes the condition of a PUT.
#pragma once

#include "api/edit.h"

namespace varde::api {

bool is_from_owslib(const Call& call);

// The `etag` member of a feature's text, as If-Match would give it.
std::optional<std::vector<Timestamp>> etag_in_feature(std::string_view text);

// Errc::stale if OWSLib would change or delete a feature of the live map without a condition.
Status check_not_blind(const Call& call, const Stated& stated);

}  // namespace varde::api
