#pragma once

#include "base/env/async.h"

namespace varde::replica {

class Hub;

// A read that failed may work later, and may have failed on every replica at once. So while a damaged replica
// waits for a peer's copy, this checks its own files again and again. Once they are intact, it rebuilds the
// replica from them and from the log, as a restart would.
Task<> reload_damaged(Hub& hub);

}  // namespace varde::replica
