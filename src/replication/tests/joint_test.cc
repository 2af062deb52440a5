// Failures while a group's membership is joint.
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

using sim::Crash;

class Joint : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.write());
    cluster_.world.run_for(1s);
    ASSERT_EQ(cluster_.await_leader(), 1);
  }

  Group& group(NodeId node) { return *cluster_.replicas(node).find(kGroup); }

  // Node 1 is leaving, so the membership stays joint until it has handed over.
  void begin_move(std::vector<HostId> voters) {
    target_ = voters;
    group(1).reconfigure(std::move(voters));
    ASSERT_TRUE(cluster_.world.run_until([&] { return group(1).members().joint(); }, 10s));
  }

  void expect_the_move_to_end() {
    cluster_.world.run_for(5s);
    ASSERT_TRUE(cluster_.write()) << cluster_.describe(kGroup);
    const Membership& members = group(cluster_.leader()).members();
    EXPECT_FALSE(members.changing());
    EXPECT_TRUE(std::ranges::is_permutation(members.voters, target_));
  }

  Cluster cluster_{3, 6};
  std::vector<HostId> target_;
};

TEST_F(Joint, SurvivesTheLossOfTheVoterThatLeavesWithTheOneThatJoins) {
  begin_move({host(2), host(3), host(4)});
  for (const NodeId node : {1, 4}) cluster_.crash(node, Crash::power);
  expect_the_move_to_end();
}

TEST_F(Joint, WithAWholeNewTeamSurvivesTheLossOfOneOfEach) {
  begin_move({host(4), host(5), host(6)});
  for (const NodeId node : {1, 4}) cluster_.crash(node, Crash::power);
  expect_the_move_to_end();
}

TEST_F(Joint, CommitsNothingWithOneHalfAlone) {
  begin_move({host(4), host(5), host(6)});
  for (const NodeId node : {4, 5}) cluster_.crash(node);
  EXPECT_FALSE(cluster_.write());
  cluster_.start(4);
  expect_the_move_to_end();
}

TEST_F(Joint, ReturnsFromABlackoutWithOneOldDisk) {
  const sim::SimDisk::Image image = cluster_.disk(2).image();
  ASSERT_TRUE(cluster_.write());
  begin_move({host(2), host(3), host(4)});
  for (const NodeId node : {1, 2, 3, 4}) cluster_.crash(node, Crash::power);
  cluster_.disk(2).restore(image);
  for (const NodeId node : {1, 2, 3, 4}) cluster_.start(node);
  expect_the_move_to_end();
  EXPECT_EQ(cluster_.machine(cluster_.leader())->values.size(), 3);
}

TEST_F(Joint, WaitsForAnOverrideIfMostOfOneHalfHaveLostTheirDisks) {
  begin_move({host(2), host(3), host(4)});
  for (const NodeId node : {1, 2}) cluster_.crash(node, Crash::power);
  for (const NodeId node : {1, 2}) cluster_.replace(node);
  EXPECT_EQ(cluster_.await_leader(kGroup, 30s), 0);
  EXPECT_EQ(*cluster_.overrule(1), 1);
  expect_the_move_to_end();
  EXPECT_EQ(cluster_.machine(cluster_.leader())->values.size(), 2);
}

TEST_F(Joint, EndsAlthoughNoNewVoterIsFitToLead) {
  for (const NodeId node : {2, 3, 4})
    cluster_.world.run(cluster_.env(node), [](Replicas& replicas) -> Task<Done> {
      co_await replicas.retire();
      co_return Done{};
    }(cluster_.replicas(node)));
  begin_move({host(2), host(3), host(4)});
  EXPECT_TRUE(cluster_.world.run_until([&] { return !group(2).members().has(host(1)); }, 10s));
}

TEST_F(Joint, DoesNotFork) {
  begin_move({host(2), host(3), host(4)});
  EXPECT_TRUE(cluster_.write(kGroup, 0, /*fork=*/8).is(Errc::moved));
  expect_the_move_to_end();
  EXPECT_TRUE(cluster_.write(kGroup, 0, /*fork=*/8));
}

}  // namespace
}  // namespace varde::replica::test
