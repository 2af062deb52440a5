#pragma once

#include "replication/group/hub.h"

namespace varde::replica {

// Verifies the host's checkpoint files in turn, slowly and for ever. Followers serve no reads, so without
// this their damage would come to light only when they were needed.
Task<> scrub(Hub& hub);

}  // namespace varde::replica
