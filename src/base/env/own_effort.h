#pragma once

#include "base/effort.h"

namespace varde {

// Simulated hosts take turns on one thread, and set this as each turn begins. A real host leaves it at zero.
constinit inline thread_local Duration effort_of_other_hosts{};

inline Duration own_effort() { return effort.total - effort_of_other_hosts; }

}  // namespace varde
