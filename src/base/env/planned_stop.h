// How long a node takes to stop in order. The package's unit and the manual rely on it.
#pragma once

#include "base/env/promises.h"

namespace varde {

inline constexpr Duration kLongestStop = 20s;
// Work that earns time has this much of a stop. The rest is for its answer, as in any request.
inline constexpr Duration kWorkDuringAStop = kLongestStop - (kAnswerWithin - kRequestTime);

}  // namespace varde
