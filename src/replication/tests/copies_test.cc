// Who sends a copy of a shard, and how quickly.
#include "replication/group/copy_pace.h"
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

// A host whose clients take a share of its time, and on which copying takes a share for each usual rate.
class Pace : public testing::Test {
 protected:
  static constexpr uint64_t kUsual = 100 << 20, kChunk = 256 << 10;
  struct Settled {
    double rate = 0, highest_load = 0;
  };

  Settled copy(double clients, double cost, bool can_wait, double disk_rate = 100) {
    env_.looks_busy = true;
    Settled settled;
    for (int tick = 0; tick < 120; ++tick) {
      uint64_t bytes = 0;
      for (const Instant end = env_.now() + 250ms; env_.now() < end; bytes += kChunk)
        world_.run_for(pace_.reserve(kChunk, can_wait));
      const Duration passed = env_.now() - std::exchange(ticked_at_, env_.now());
      const double rate = static_cast<double>(bytes) / kUsual / (passed * 1.0 / 1s);
      const double load = std::min(1.0, clients + cost * rate);
      vitals_.discount(std::chrono::round<Duration>(passed * (1 - load)));
      vitals_.note_log_write(rate > disk_rate ? 20ms : 1ms);
      vitals_.tick();
      pace_.tick();
      if (tick >= 40) settled = {settled.rate + rate / 80, std::max(settled.highest_load, load)};
    }
    return settled;
  }

  sim::World world_{1};
  sim::SimEnv& env_ = world_.host(host(1));
  Vitals vitals_{env_};
  CopyPace pace_{env_, vitals_, kUsual};
  Instant ticked_at_ = env_.now();
};

TEST_F(Pace, RisesWhereCopyingIsCheap) { EXPECT_GT(copy(0.2, 0.05, /*can_wait=*/true).rate, 5); }

TEST_F(Pace, TakesOnlyWhatIsSpareWhereItIsDear) {
  const Settled settled = copy(0.3, 1, /*can_wait=*/true);
  EXPECT_GT(settled.rate, 0.15);
  EXPECT_LT(settled.highest_load, 0.55);
}

TEST_F(Pace, IsATrickleOnABusyHostUnlessAShardIsShortOfReplicas) {
  EXPECT_NEAR(copy(0.9, 0.1, /*can_wait=*/true).rate, 0.05, 0.01);
  EXPECT_NEAR(copy(0.9, 0.1, /*can_wait=*/false).rate, 0.2, 0.01);
  EXPECT_GT(copy(0.6, 0.1, /*can_wait=*/false).rate, 1.5);
}

TEST_F(Pace, StaysNearWhatTheDiskCanTake) {
  EXPECT_LT(copy(0.1, 0.01, /*can_wait=*/false, /*disk_rate=*/1.5).rate, 2.5);
}

class StandIns : public testing::Test {
 protected:
  StandIns() {
    for (NodeId node = 1; node <= 4; ++node) cluster_.files(node).format = [] { return kFormat; };
    for (int i = 0; i < 200; ++i) std::ignore = cluster_.write(kGroup, 2000);
    leader_ = cluster_.await_leader();
    cluster_.env(leader_).looks_busy = true;
  }

  [[nodiscard]] NodeId follower(NodeId nth) const { return (leader_ + nth - 1) % 3 + 1; }

  // Gives node 4 the place of a follower while writes go on. Returns how many copies the leader sent.
  uint64_t move() {
    cluster_.world.run_for(3s);
    const uint64_t before = cluster_.replicas(leader_).stats().snapshots_sent;
    cluster_.replicas(leader_).find(kGroup)->reconfigure({host(leader_), host(follower(1)), host(4)});
    for (int i = 0; i < 100; ++i) {
      std::ignore = cluster_.write(kGroup, 100);
      cluster_.world.run_for(50ms);
    }
    EXPECT_TRUE(cluster_.catches_up(4)) << cluster_.describe(kGroup);
    EXPECT_EQ(cluster_.replicas(4).stats().snapshots_installed, 1);
    return cluster_.replicas(leader_).stats().snapshots_sent - before;
  }

  Cluster cluster_{3, 4};
  NodeId leader_ = 0;
};

TEST_F(StandIns, ABusyLeaderLeavesTheCopyToAFollower) { EXPECT_EQ(move(), 0); }

TEST_F(StandIns, ButNotToThoseThatAreAsBusy) {
  for (const NodeId nth : {1, 2}) cluster_.env(follower(nth)).looks_busy = true;
  cluster_.world.run_for(10s);
  EXPECT_EQ(move(), 1);
}

TEST_F(StandIns, NorToThoseThatTakeTooLong) {
  for (const NodeId nth : {1, 2}) cluster_.oracle.delays_of_checkpoints[host(follower(nth))] = 1min;
  EXPECT_EQ(move(), 1);
}

TEST_F(StandIns, NorWhileTheShardIsShortOfReplicas) {
  cluster_.crash(follower(2));
  EXPECT_EQ(move(), 1);
}

}  // namespace
}  // namespace varde::replica::test
