// Orderly stops beside absent voters. The oracle fails a test in which any replica applies another history.
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

using sim::Crash;

// Node 1 is dead, and node 2 is about to stop.
class Seal : public testing::Test {
 protected:
  explicit Seal(NodeId voters = 3) : cluster_(voters, voters + 1) {
    EXPECT_TRUE(cluster_.write());
    world_.run_for(1s);
    cluster_.crash(1);
    EXPECT_TRUE(cluster_.write());
  }

  sim::SimDisk::Image stop(NodeId node, Crash how = Crash::power) {
    world_.run_for(2s);
    const auto in_order = [&]() -> Task<Done> {
      co_await cluster_.replicas(node).retire();
      co_await cluster_.replicas(node).seal();
      co_return Done{};
    };
    EXPECT_TRUE(world_.run(cluster_.env(node), in_order(), 10s));
    world_.run_for(10ms);
    meanwhile_();
    cluster_.crash(node, how);
    return cluster_.disk(node).image();
  }
  void boot_from(NodeId node, const sim::SimDisk::Image& image) {
    if (cluster_.up(node)) cluster_.crash(node, Crash::power);
    cluster_.disk(node).restore(image);
    cluster_.start(node);
  }
  bool takes_writes(GroupId group = kGroup) {
    world_.run_for(3s);
    return static_cast<bool>(cluster_.write(group));
  }

  Cluster cluster_;
  sim::World& world_ = cluster_.world;
  std::function<void()> meanwhile_ = [] {};  // Between the seal and the exit.
};

TEST_F(Seal, LetsAMajorityGoOnAfterEveryOrderlyRestart) {
  for (const Crash how : {Crash::power, Crash::process, Crash::power}) {
    for (const NodeId node : {2, 2, 3}) {
      stop(node, how);
      cluster_.start(node);
      ASSERT_TRUE(takes_writes()) << cluster_.describe(kGroup);
    }
  }
  cluster_.start(1);
  EXPECT_TRUE(cluster_.catches_up(1));
}

TEST_F(Seal, CoversAGroupThatHasForkedAndItsChild) {
  constexpr GroupId kChild = 8;
  ASSERT_TRUE(cluster_.write(kGroup, 0, kChild));
  stop(2);
  cluster_.start(2);
  EXPECT_TRUE(takes_writes());
  EXPECT_TRUE(takes_writes(kChild));
}

// A restart does not apply such a fork again.
TEST_F(Seal, CoversAGroupWhoseChildCameBeforeItsFork) {
  constexpr GroupId kChild = 8;
  for (const NodeId node : {2, 3}) cluster_.replicas(node).found(kChild, {host(2), host(3), host(1)}, {});
  ASSERT_TRUE(takes_writes(kChild));
  ASSERT_TRUE(cluster_.write(kGroup, 0, kChild));
  stop(2);
  cluster_.start(2);
  EXPECT_TRUE(takes_writes());
}

TEST_F(Seal, IsNotMadeWhenAllNodesStopInTurn) {
  cluster_.start(1);
  ASSERT_TRUE(takes_writes());
  for (const NodeId node : {1, 2, 3}) stop(node, Crash::process);
  for (const NodeId node : {1, 2}) cluster_.start(node);
  EXPECT_TRUE(takes_writes());
}

TEST_F(Seal, IsMadeBesideANodeThatWasStoppedLongAgo) {
  cluster_.start(1);
  ASSERT_TRUE(takes_writes());
  stop(1);
  world_.run_for(5min);
  stop(2);
  cluster_.start(2);
  EXPECT_TRUE(takes_writes());
}

TEST_F(Seal, DoesNotSpeakForALaterPowerCut) {
  stop(2);
  cluster_.start(2);
  ASSERT_TRUE(takes_writes());
  cluster_.crash(2, Crash::power);
  cluster_.start(2);
  EXPECT_FALSE(takes_writes());
}

TEST_F(Seal, IsTheLastThingThatAHostStores) {
  meanwhile_ = [&] { EXPECT_FALSE(cluster_.write()); };
  stop(2);
  cluster_.start(2);
  EXPECT_TRUE(takes_writes());
}

TEST_F(Seal, IsNotVoidedByARepairThatBeginsBeforeTheExit) {
  meanwhile_ = [&] {
    ASSERT_EQ(cluster_.leader(), 3);
    cluster_.replicas(3).find(kGroup)->move_to({{host(2), host(3), host(4)}});
    world_.run_for(100ms);
  };
  stop(2, Crash::process);  // An exit closes its connections.
  cluster_.env(2).forget_note();
  cluster_.start(2);
  EXPECT_TRUE(takes_writes());
}

TEST_F(Seal, CountsOnlyOnce) {
  const auto image = stop(2);
  cluster_.start(2);
  world_.run_for(300ms);
  cluster_.crash(3);
  cluster_.start(1);
  ASSERT_TRUE(takes_writes());
  cluster_.crash(1);
  boot_from(2, image);
  cluster_.start(3);
  EXPECT_FALSE(takes_writes());
  cluster_.start(1);
  EXPECT_TRUE(takes_writes());
}

TEST_F(Seal, IsNotBypassedByTheNote) {
  stop(2, Crash::process);
  cluster_.crash(3);
  cluster_.start(1);
  for (int life = 0; life < 2; ++life) {
    cluster_.start(2);
    EXPECT_FALSE(takes_writes());
    stop(2, Crash::process);
  }
  cluster_.crash(1);
  for (const NodeId node : {2, 3}) cluster_.start(node);
  EXPECT_TRUE(takes_writes());
}

TEST_F(Seal, NeedsACustodianThatIsSureOfItsOwnDisk) {
  const auto sealed = stop(2), unaware = cluster_.disk(3).image();
  cluster_.start(2);
  ASSERT_TRUE(takes_writes());
  cluster_.crash(2, Crash::power);
  boot_from(3, unaware);
  boot_from(2, sealed);
  EXPECT_FALSE(takes_writes());
  EXPECT_EQ(cluster_.replicas(2).stats().unproven, 1);
}

// Node 2 passes a barrier among new voters, and its custodian never hears from it.
TEST_F(Seal, IsVoidOnceTheVotersHaveChanged) {
  const auto image = stop(2);
  world_.cut(2, 3);
  world_.cut(3, 2);
  cluster_.start(1);
  ASSERT_TRUE(takes_writes());
  const auto group = [&] { return cluster_.replicas(cluster_.await_leader()).find(kGroup); };
  if (cluster_.leader() != 1) std::ignore = cluster_.finish(group()->hand_over(host(1)));
  world_.run_for(1s);
  ASSERT_TRUE(cluster_.finish(group()->reconfigure({host(1), host(2), host(3), host(4)})));
  cluster_.start(2);
  world_.run_for(5s);
  world_.isolate(3);
  ASSERT_TRUE(takes_writes());
  for (const NodeId node : {1, 2, 4}) cluster_.crash(node);
  world_.run_for(2s);
  world_.heal();
  boot_from(2, image);
  world_.run_for(5s);
  EXPECT_EQ(cluster_.replicas(2).stats().unproven, 1);
}

// The parameter is how long the host takes to finish its requests before it seals.
class SealBesideAFork : public testing::TestWithParam<Duration> {};
INSTANTIATE_TEST_SUITE_P(, SealBesideAFork, testing::Values(0ms, 1ms, 2ms, 5ms));

// The fork is proposed at each moment from well before the stop begins until after the seal.
TEST_P(SealBesideAFork, CoversTheGroupAndAnyChild) {
  constexpr GroupId kChild = 8;
  for (Duration at = 0ms; at < 30ms; at += 250us) {
    SCOPED_TRACE(fmt::format("after {} us", at / 1us));
    Cluster cluster;
    ASSERT_TRUE(cluster.write());
    cluster.world.run_for(1s);
    cluster.crash(1);
    ASSERT_TRUE(cluster.write());
    cluster.world.run_for(2s);
    const NodeId leader = cluster.leader(), node = leader == 2 ? 3 : 2;
    cluster.rpc(node).learn_format(kFormat);
    const Future<Status> forked(cluster.env(leader));
    cluster.world.after(at, [&] { cluster.machine(leader)->write(cluster.command(0, kChild), forked); });
    cluster.world.run_for(20ms);
    const auto in_order = [&]() -> Task<Done> {
      co_await cluster.replicas(node).retire();
      co_await sleep(cluster.env(node), GetParam());
      co_await cluster.replicas(node).seal();
      co_return Done{};
    };
    ASSERT_TRUE(cluster.world.run(cluster.env(node), in_order(), 10s));
    cluster.crash(node, Crash::power);
    cluster.start(node);
    cluster.world.run_for(3s);
    EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
    if (cluster.machine(leader, kChild) != nullptr) {
      EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
    }
  }
}

class SealOfFive : public Seal {
 protected:
  SealOfFive() : Seal(5) { cluster_.crash(5); }
};

TEST_F(SealOfFive, LetsThreeGoOn) {
  stop(2);
  cluster_.start(2);
  EXPECT_TRUE(takes_writes());
}

TEST_F(SealOfFive, NeedsEveryCustodian) {
  stop(2);
  cluster_.crash(3);
  for (const NodeId node : {1, 2}) cluster_.start(node);
  EXPECT_FALSE(takes_writes());
}

}  // namespace
}  // namespace varde::replica::test
