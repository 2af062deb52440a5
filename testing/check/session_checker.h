// Holds the serial order against the order in which clients saw things happen.
#pragma once

#include "check/timeline.h"

namespace varde::check {

// With a session token, a client's snapshots and commits never go back. Without one, a read shows every
// commit that was acknowledged to anyone, or shown to that client, before it was sent. A feed from
// `since=now` starts below every commit that is sent afterwards.
void check_sessions(const History& history, const Timeline& timeline, std::vector<Violation>& found);

}  // namespace varde::check
