#pragma once

#include <fmt/format.h>

#include "base/format.h"

namespace varde {

inline constexpr const char* kNeedsEveryNodeUpgraded =
    "this version of Varde cannot run beside nodes that are older than 0.6.0. Upgrade those through 0.6.0, "
    "or stop all nodes and start them on this version. It serves once every node has reported, or has been "
    "removed: see `varde status`";

// Why a program refuses something of a later format.
inline std::string needs_newer(std::string_view what, uint64_t format, Format known = kFormat) {
  return fmt::format(
      "{} has format {}, and this version of Varde knows formats up to {}. Install a newer one", what, format,
      known);
}

}  // namespace varde
