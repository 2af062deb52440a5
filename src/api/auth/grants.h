// Grants in requests and replies.
#pragma once

#include "api/http/json_object.h"
#include "api/http/json_text.h"
#include "catalog/state/accounts.h"

namespace varde::api {

// The one that the body's "role", "collections" and "area" make, and those in its "grants".
Result<AccountGrants> parse_grants(const JsonObject& body);
Status check_sound(const AccountGrants& grants);
JsonText describe_grants(const AccountGrants& grants);

}  // namespace varde::api
