// Cluster time follows only a majority of wall clocks, but no answer may depend on that.
#pragma once

#include "base/rpc/rpc.h"
#include "simenv/sim_env.h"

namespace varde::sim {

// Sets one host's wall clock, and takes its cluster time at least as far.
inline void set_both_clocks(SimEnv& env, Duration error) {
  env.wall_clock_error = error;
  // A reply to no call.
  env.inject(encode(FrameHead{.sent_at = env.wall_clock(), .format = kOldestServedFormat}));
}

}  // namespace varde::sim
