#pragma once

#include <cstdint>

namespace varde {

// Work of a host's own that runs in slices, such as folding.
enum class Duty : uint8_t {
  awaited,  // A request or a command waits for it. It goes before other slices, and has a quarter of a busy
            // loop.
  routine,  // It goes after them, and has a tenth.
};

}  // namespace varde
