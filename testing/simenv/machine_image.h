// What a hypervisor keeps of a running host, except for its process.
#pragma once

#include "simenv/sim_env.h"

namespace varde::sim {

struct MachineImage {
  SimDisk::Image disk;
  Bytes note;
  Instant clock;

  static MachineImage of(SimEnv& env) {
    return {env.disk().image(), Bytes(env.note().begin(), env.note().end()), env.now()};
  }

  // While it is down, and just before its program starts.
  void restore(SimEnv& env) const {
    env.restart();  // After a loss of power, that draws a new clock.
    env.disk().restore(disk);
    std::ranges::copy(note, env.note().begin());
    env.set_clock(clock);
  }
};

}  // namespace varde::sim
