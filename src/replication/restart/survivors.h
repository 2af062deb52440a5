// An override goes on from the latest copy that is left. An election finds that among the voters that a
// survivor knows of, and this finds it among the others.
#pragma once

#include "base/env/async.h"

namespace varde::replica {

class Hub;

void serve_survivors(Hub& hub);
// Keeps each replica without a leader from standing if some host that answers has a later copy.
Task<> defer_to_later_survivors(Hub& hub);

}  // namespace varde::replica
