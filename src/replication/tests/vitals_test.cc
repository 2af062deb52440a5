#include "replication/vitals.h"

#include <gtest/gtest.h>

#include "simenv/sim_env.h"
#include "simenv/world.h"

namespace varde {
namespace {

class VitalsTest : public testing::Test {
 protected:
  // The lag after some ticks in which so many of twelve peers take 60 ms, and the log takes `log_write`.
  Duration lag_after(int ticks, NodeId slow_peers, Duration log_write = 1ms) {
    while (ticks-- > 0) {
      world_.run_for(250ms);
      for (NodeId peer = 1; peer <= 12; ++peer)
        vitals_.note_round_trip(host_id(peer, 0), peer <= slow_peers ? 60ms : 1ms);
      vitals_.note_log_write(log_write);
      vitals_.tick();
    }
    return vitals_.lag();
  }

  sim::World world_{1};
  sim::SimEnv& env_ = world_.host(host_id(13, 0));
  Vitals vitals_{env_};
};

TEST_F(VitalsTest, AHostLagsIfAllItsRoundTripsOrItsLogStaySlow) {
  EXPECT_EQ(lag_after(8, 0), 1ms);
  EXPECT_EQ(lag_after(3, 12), 60ms);
  EXPECT_EQ(lag_after(3, 0), 1ms);
  EXPECT_EQ(lag_after(3, 0, 200ms), 200ms);
}

TEST_F(VitalsTest, ButNotForAStallOrSlowPeersOrItsOwnQueues) {
  EXPECT_EQ(lag_after(8, 6), 1ms);
  EXPECT_EQ(lag_after(2, 12, 200ms), 1ms);
  env_.looks_busy = true;
  lag_after(5, 0);
  EXPECT_GT(vitals_.busy(), kSaturatedHost);
  EXPECT_LE(lag_after(8, 12, 200ms), 1ms);
}

TEST_F(VitalsTest, LoadIsTheWholeMachinesUnlessTheLoopHasLittleToDo) {
  env_.looks_busy = true;
  const auto load_at = [&](Duration work_a_tick, std::optional<double> spare) {
    env_.spare_share = spare;
    for (int tick = 0; tick < 20; ++tick) {
      vitals_.discount(250ms - work_a_tick);
      lag_after(1, 0);
    }
    return vitals_.load();
  };
  EXPECT_NEAR(load_at(100ms, std::nullopt), 0.4, 0.01);
  EXPECT_NEAR(load_at(100ms, 0.3), 0.7, 0.01);
  EXPECT_NEAR(load_at(100ms, 0.9), 0.4, 0.01);
  EXPECT_NEAR(load_at(50ms, 0), 0.5, 0.01);
  EXPECT_NEAR(load_at(10ms, 0), 0.04, 0.01);
}

}  // namespace
}  // namespace varde
