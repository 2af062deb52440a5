// Fields that only a real machine fills in, so that no seed can see them sent too early.
#include <gtest/gtest.h>

#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

TEST(EarlyFields, DoNotIncludeAMachinesOverhead) {
  Stage stage({.nodes = 3, .release = kOldRelease});
  for (const NodeId id : {1, 2}) {
    stage.cluster.node(id).crash(Crash::process);
    stage.cluster.node(id).install(kNewRelease);
    stage.cluster.node(id).start();
  }
  Format newest = kFirstFormat;
  stage.world.watch = [&](HostId, HostId, BytesView frame) {
    newest = std::max(newest, newest_format_in(frame));
  };
  // The loop is busy half of the time, and the processor all of it.
  for (int step = 0; step < 200; ++step) {
    stage.for_each_env([&](SimEnv& env) {
      env.spare_share = 0;
      env.looks_busy = step % 2 == 0;
    });
    stage.world.run_for(70ms);
  }
  stage.world.watch = nullptr;
  EXPECT_LE(newest, kOldRelease.format);
}

}  // namespace
}  // namespace varde::sim
