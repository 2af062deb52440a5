// A collection's "requireApproval".
#pragma once

#include "api/http/call.h"
#include "api/http/json_object.h"

namespace varde::api {

// What the body asks for, if anything. Fails if the caller or the cluster cannot have that.
Result<std::optional<bool>> wanted_approval(const Call& call, const JsonObject& body, bool is_required);

}  // namespace varde::api
