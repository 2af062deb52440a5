// Features' histories and the contents of reverts must agree with the commits that were made.
#pragma once

#include "check/timeline.h"

namespace varde::check {

void check_past(const History& history, const Timeline& timeline, std::vector<Violation>& found);

}  // namespace varde::check
