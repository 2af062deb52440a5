// How much work this thread has done. Whatever touches a row or a client's text adds an estimate, so callers
// need not. No clock is read, so a seed replays. base/env/meter.h cuts work into slices by it, and the
// simulator stops a host that does too much in one turn.
#pragma once

#include "base/types.h"

namespace varde {

struct Effort {
  Duration total{};
  Duration at_resumption{};  // The total when the running coroutine last came back from a wait.
};

constinit inline thread_local Effort effort;

inline void charge(Duration cost) { effort.total += cost; }

// `each` for every 1,000 bytes.
constexpr Duration per_kilobyte(Duration each, size_t bytes) {
  return each * static_cast<int64_t>(bytes) / 1000;
}

}  // namespace varde
