// Once two voters have promoted a learner, one of them can commit with it, and the other need not know.
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

using sim::Crash;

class Promotion : public testing::Test {
 protected:
  // Voters 1 and 2 have node 3 as their learner, and node 1 leads.
  void SetUp() override {
    ASSERT_TRUE(cluster_.write());
    cluster_.world.run_for(1s);
    ASSERT_EQ(cluster_.await_leader(), 1);
    group(1).reconfigure({host(1), host(2), host(3)});
    const auto caught_up = [&] { return cluster_.machine(3) != nullptr && group(3).trouble().empty(); };
    ASSERT_TRUE(cluster_.world.run_until(caught_up, 10s));
    ASSERT_FALSE(group(1).members().votes(host(3)));
  }

  Group& group(NodeId node) { return *cluster_.replicas(node).find(kGroup); }

  // Afterwards only node 3 holds the last commit, and nodes 1 and 2 are down.
  void commit_with_the_learner_and_roll_back() {
    const sim::SimDisk::Image image = cluster_.disk(1).image();
    cluster_.crash(2, Crash::power);
    ASSERT_TRUE(cluster_.world.run_until([&] { return group(1).members().votes(host(3)); }, 10s));
    ASSERT_TRUE(cluster_.write());
    cluster_.crash(1, Crash::power);
    cluster_.disk(1).restore(image);
  }

  Cluster cluster_{2, 3};
};

TEST_F(Promotion, ThatOneVoterMissedAndTheOtherForgotKeepsItsCommits) {
  ASSERT_NO_FATAL_FAILURE(commit_with_the_learner_and_roll_back());
  cluster_.crash(3);
  for (const NodeId node : {1, 2}) cluster_.start(node);
  EXPECT_EQ(cluster_.await_leader(kGroup, 30s), 0);
  cluster_.start(3);
  ASSERT_NE(cluster_.await_leader(kGroup, 30s), 0);
  ASSERT_TRUE(cluster_.write());
  for (const NodeId node : {1, 2, 3}) EXPECT_TRUE(cluster_.catches_up(node));
  EXPECT_EQ(cluster_.machine(2)->values.size(), 3);
}

TEST_F(Promotion, ThatNeverHappenedDoesNotHoldUpAnElectionAfterABlackout) {
  for (const NodeId node : {1, 2, 3}) cluster_.crash(node, Crash::power);
  for (const NodeId node : {1, 2, 3}) cluster_.start(node);
  ASSERT_TRUE(cluster_.write());
}

// An even number of voters needs its learners for a unanimous election, and one that has a leader refuses.
TEST(ReturningLearner, ThatIsStillBlankLetsGoOfALeaderThatLostItsDisk) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write(kGroup));
  ASSERT_EQ(cluster.await_leader(), 1);
  ASSERT_TRUE(cluster.finish(cluster.replicas(1).find(kGroup)->reconfigure({host(1), host(2)})));
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.replicas(3).find(kGroup) == nullptr; }, 10s));
  cluster.disk(3).faults.capacity = cluster.disk(3).used_bytes() + 50'000;  // Too little for a snapshot.
  cluster.replicas(1).find(kGroup)->reconfigure({host(1), host(2), host(3)});
  cluster.world.run_for(1s);
  ASSERT_EQ(cluster.replicas(3).find(kGroup)->leader(), host(1));
  ASSERT_EQ(cluster.machine(3), nullptr);
  cluster.replace(1);
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
}

// Four voters need three. Node 3 knows neither that there is a fourth, nor that it is gone.
TEST(MissedPromotion, DoesNotKeepARestartedVoterFromUsingItsNote) {
  Cluster cluster(3, 4);
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  ASSERT_EQ(cluster.await_leader(), 1);
  cluster.crash(3);
  ASSERT_TRUE(
      cluster.finish(cluster.replicas(1).find(kGroup)->reconfigure({host(1), host(2), host(3), host(4)})));
  ASSERT_TRUE(cluster.write());
  cluster.crash(4);
  cluster.world.run_for(3s);
  cluster.start(3);
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
}

}  // namespace
}  // namespace varde::replica::test
