#pragma once

#include <spdlog/logger.h>

#include "simenv/world.h"

namespace varde::sim {

// While it lives, log lines go to stdout with the simulated time and the running host. They are off unless
// SPDLOG_LEVEL is set: `info` shows the faults, and `debug` every request too.
class WorldLog {
 public:
  explicit WorldLog(const World& world);
  WorldLog(const WorldLog&) = delete;
  WorldLog& operator=(const WorldLog&) = delete;
  ~WorldLog();

 private:
  std::shared_ptr<spdlog::logger> previous_;
};

}  // namespace varde::sim
