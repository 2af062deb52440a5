// How much of the machine this process may use: all of it, or less if a control group says so.
#pragma once

#include <cstdint>

namespace varde {

uint64_t machine_memory();
// A quota counts as the number of cores that it takes to use it up.
unsigned machine_cores();

}  // namespace varde
