// Searches as the routed client does. Several together make shards popular, so that followers and the other
// threads of their nodes answer.
#pragma once

#include "check/user.h"

namespace varde::check {

// One search, or a wait for the next rush, which all tablets share.
Task<> browse(User& user);

}  // namespace varde::check
