// A database that refused everything would be serializable, so refusals must have their reasons.
#pragma once

#include "check/timeline.h"

namespace varde::check {

// A conflict lists every feature that clashed throughout the call, and only features that clashed at some
// time. A rejection needs a write whose precondition can have failed.
void check_refusal(const Transaction& transaction, const Timeline& timeline, std::vector<Violation>& found);

}  // namespace varde::check
