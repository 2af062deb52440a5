// A machine returns from an image with its memory, so its note vouches for its old disk. Node 1 is the only
// other that has the last commits, and is down. All rests on what node 3 remembers of node 2.
#include <gmock/gmock.h>

#include "replication/tests/test_cluster.h"
#include "simenv/machine_image.h"

namespace varde::replica::test {
namespace {

enum class Away : uint8_t { killed, paused, cut_off };

class Images : public testing::TestWithParam<Away> {
 protected:
  Images() {
    EXPECT_TRUE(cluster_.write());
    world_.run_for(2s);
  }

  void leave(NodeId node) {
    if (GetParam() == Away::killed) cluster_.crash(node);
    if (GetParam() == Away::paused) cluster_.env(node).pause(true);
    if (GetParam() == Away::cut_off) world_.isolate(node);
  }

  void come_back(NodeId node) {
    if (GetParam() == Away::killed) cluster_.start(node);
    if (GetParam() == Away::paused) cluster_.env(node).pause(false);
    if (GetParam() == Away::cut_off) world_.heal();
  }

  void work_for(Duration time) {
    ASSERT_TRUE(cluster_.write());
    world_.run_for(time);
    ASSERT_TRUE(cluster_.write());
  }

  void return_to(const sim::MachineImage& image) {
    cluster_.crash(1);
    cluster_.crash(2);
    image.restore(cluster_.env(2));
    cluster_.start(2);
  }

  // The oracle objects to any commit that takes the place of another.
  void expect_a_wait_for_node_1() {
    EXPECT_FALSE(cluster_.write());
    world_.run_for(30s);
    EXPECT_FALSE(cluster_.write());
    EXPECT_THAT(cluster_.describe(kGroup), testing::HasSubstr("waiting for node 1"));
    cluster_.start(1);
    world_.run_for(5s);
    EXPECT_TRUE(cluster_.write()) << cluster_.describe(kGroup);
    for (const NodeId node : {1, 2, 3}) EXPECT_TRUE(cluster_.catches_up(node));
  }

  // Beside a dead node, an alarm would be a wait without end.
  void expect_no_alarm() {
    world_.run_for(10s);
    EXPECT_TRUE(cluster_.write()) << cluster_.describe(kGroup);
  }

  Cluster cluster_;
  sim::World& world_ = cluster_.world;
};

INSTANTIATE_TEST_SUITE_P(ThirdNode, Images, testing::Values(Away::killed, Away::paused, Away::cut_off));

TEST_P(Images, AreBetrayedByTheirClock) {
  leave(3);
  world_.run_for(2s);
  const auto image = sim::MachineImage::of(cluster_.env(2));
  work_for(4s);
  return_to(image);
  come_back(3);
  expect_a_wait_for_node_1();
}

TEST_P(Images, OfAMinuteAreBetrayedAfterHours) {
  leave(3);
  world_.run_for(3h);
  const auto image = sim::MachineImage::of(cluster_.env(2));
  work_for(1min);
  return_to(image);
  come_back(3);
  expect_a_wait_for_node_1();
}

TEST_P(Images, WhoseClockIsPutForwardAreBetrayedByBatchesThatAPeerHasHeardOf) {
  sim::MachineImage image = sim::MachineImage::of(cluster_.env(2));
  for (int round = 0; round < 10; ++round) work_for(300ms);
  leave(3);
  work_for(2s);
  image.clock = cluster_.env(2).now();
  return_to(image);
  come_back(3);
  expect_a_wait_for_node_1();
}

TEST_P(Images, StayInDoubtThoughBothProcessesRestartAtAnyMoment) {
  leave(3);
  world_.run_for(2s);
  const auto image = sim::MachineImage::of(cluster_.env(2));
  work_for(10s);
  return_to(image);
  come_back(3);
  for (Duration life = 200us; life < 2s; life *= 2) {
    for (const NodeId node : {2, 3}) {
      world_.run_for(life);
      cluster_.crash(node);
      cluster_.start(node);
    }
  }
  expect_a_wait_for_node_1();
}

// To its peers, a process that goes on from an image is one whose machine has stood still. It is sound by its
// own memory, leads, and sends entries before any ping.
TEST_P(Images, ThatGoOnRunningCommitNothing) {
  ASSERT_TRUE(cluster_.finish(cluster_.replicas(cluster_.leader()).find(kGroup)->hand_over(host(2))));
  world_.run_for(2s);
  ASSERT_EQ(cluster_.leader(), 2);
  leave(3);
  cluster_.crash(1);
  const Future<Status> done(cluster_.env(2));
  cluster_.env(2).pause(true);
  const Instant clock = cluster_.env(2).now();
  cluster_.env(2).post([&] { cluster_.machine(2)->write(cluster_.command(), done); });
  world_.run_for(10s);
  come_back(3);
  world_.run_for(3s);
  cluster_.env(2).set_clock(clock);
  cluster_.env(2).pause(false);
  EXPECT_FALSE(cluster_.finish(done));
  expect_a_wait_for_node_1();
}

TEST_P(Images, AreNotSuspectedOfANodeThatWasAway) {
  cluster_.crash(1);
  for (const Duration time : {Duration(3s), Duration(1min), Duration(1h)}) {
    leave(2);
    world_.run_for(time);
    come_back(2);
    expect_no_alarm();
  }
}

TEST_P(Images, AreNotSuspectedForWrongDatesOrALeapOfClusterTime) {
  cluster_.crash(1);
  for (const Duration error : {Duration(24h), Duration(-48h)}) {
    leave(2);
    cluster_.env(2).wall_clock_error = -error;
    cluster_.env(3).wall_clock_error = error;
    cluster_.rpc(3).clock().observe(cluster_.rpc(3).clock().now() + 100h);
    world_.run_for(5s);
    come_back(2);
    expect_no_alarm();
  }
}

TEST_P(Images, AreNotSuspectedForClocksThatDriftOrAreSlewed) {
  cluster_.crash(1);
  for (const auto& [rate, time] : {std::pair<double, Duration>{11.0 / 12, 6min}, {0.999, 12h}}) {
    cluster_.env(2).set_clock_rate(rate);
    leave(2);
    world_.run_for(time);
    come_back(2);
    expect_no_alarm();
  }
}

TEST_P(Images, AreNotSuspectedForLatePings) {
  cluster_.crash(1);
  leave(2);
  world_.run_for(3s);
  world_.network.straggle = 0.5;
  world_.network.straggle_time = 30s;
  come_back(2);
  world_.run_for(2min);
  world_.network.straggle = 0;
  expect_no_alarm();
}

class MachineThatStoodStill : public testing::Test {
 protected:
  void stand_still(NodeId node) {
    const Instant clock = cluster_.env(node).now();
    cluster_.env(node).pause(true);
    cluster_.world.run_for(1h);
    cluster_.env(node).set_clock(clock);
    cluster_.env(node).pause(false);
    cluster_.world.run_for(3s);
  }

  Cluster cluster_;
};

TEST_F(MachineThatStoodStill, CountsAgainAfterABarrier) {
  ASSERT_TRUE(cluster_.write());
  cluster_.world.run_for(1s);
  stand_still(2);
  cluster_.crash(1);
  cluster_.world.run_for(3s);
  EXPECT_TRUE(cluster_.write()) << cluster_.describe(kGroup);
}

TEST_F(MachineThatStoodStill, BesideADeadNodeNeedsAnOverrideThatLosesNothing) {
  ASSERT_TRUE(cluster_.write());
  cluster_.world.run_for(1s);
  cluster_.crash(1);
  cluster_.world.run_for(3s);
  ASSERT_TRUE(cluster_.write());
  stand_still(2);
  EXPECT_FALSE(cluster_.write());
  ASSERT_TRUE(cluster_.overrule(2));
  EXPECT_TRUE(cluster_.write()) << cluster_.describe(kGroup);
}

// Only node 4 remembers node 2, whose image knows nothing of node 4, and so would not ping it.
TEST(ImagesFromBeforeAMove, ElectNoNewcomerThatLacksACommit) {
  Cluster cluster(3, 4);
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(2s);
  ASSERT_EQ(cluster.leader(), 1);
  cluster.crash(3, sim::Crash::power);
  cluster.world.run_for(2s);
  const auto image = sim::MachineImage::of(cluster.env(2));
  ASSERT_TRUE(cluster.finish(cluster.replicas(1).find(kGroup)->move_to({{host(1), host(2), host(4)}})));
  cluster.start(3);
  cluster.world.isolate(3);
  cluster.world.run_for(5s);
  // After a rest, node 4 would ping as it votes for itself. Node 1 needs it for this write.
  cluster.world.cut(1, 2);
  ASSERT_TRUE(cluster.write());
  cluster.world.heal();
  cluster.world.isolate(3);
  cluster.world.cut(1, 4);
  ASSERT_TRUE(cluster.write());
  cluster.crash(2, sim::Crash::power);
  image.restore(cluster.env(2));
  cluster.crash(3);
  cluster.world.heal();
  cluster.world.isolate(1);
  for (const NodeId node : {2, 3}) cluster.start(node);
  cluster.world.run_for(5ms);
  cluster.world.heal();
  cluster.crash(1);
  cluster.world.run_for(20s);
  EXPECT_FALSE(cluster.write());
  cluster.start(1);
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
  for (const NodeId node : {1, 2, 4}) EXPECT_TRUE(cluster.catches_up(node));
}

}  // namespace
}  // namespace varde::replica::test
