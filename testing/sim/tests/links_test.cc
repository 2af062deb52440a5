// Links that half work: requests go round them, leaders leave them, and /cluster names them.
#include <gmock/gmock.h>

#include "sim/half_faults.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

std::string cluster_at(Stage& stage, NodeId node) { return stage.ask(node, check::get("/cluster")).body; }
int readiness(Stage& stage, NodeId node) { return stage.cluster.call(node, check::get("/ready"))->status; }

// Its vote, its entry and a search of it are each larger than a packet.
std::vector<check::Write> street_in(int32_t index) { return {100, house_in(town(index))}; }

void expect_service(Stage& stage, const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    for (int32_t index = 0; index < kTowns; ++index) {
      const Duration began = stage.world.now();
      EXPECT_EQ(stage.commit(node, street_in(index)).status, 200) << node << " " << index;
      EXPECT_EQ(stage.search(node, town(index)).status, 200) << node << " " << index;
      EXPECT_LT(stage.world.now() - began, 500ms) << node << " " << index;
    }
  }
}

void cut_pair(World& world, NodeId one, NodeId other) {
  world.cut(one, other);
  world.cut(other, one);
}

TEST(Links, ABrokenPairServesEverythingAndKeepsItsReplicasUpToDate) {
  for (const uint8_t lanes : {1, 2}) {
    Stage stage({.lanes = lanes});
    cut_pair(stage.world, 1, 2);
    stage.world.run_for(6s);
    expect_service(stage, {1, 2, 3});
    stage.world.run_for(20s);
    for (const NodeId node : {1, 2, 3}) {
      EXPECT_EQ(readiness(stage, node), 200);
      for (const ShardState& shard : stage.cluster.shards(node)) EXPECT_EQ(shard.leader, 3);
      EXPECT_THAT(cluster_at(stage, node),
                  AllOf(HasSubstr(R"([{"to":2,"via":3}])"), Not(HasSubstr(R"("up":false)")),
                        Not(testing::ContainsRegex(R"("behind":[1-9])"))));
    }
    stage.world.heal();
    stage.world.run_for(20s);
    EXPECT_THAT(cluster_at(stage, 1), Not(HasSubstr(R"("via")")));
    EXPECT_TRUE(
        std::ranges::any_of(stage.cluster.shards(1), [](const auto& shard) { return shard.leader != 3; }));
  }
}

TEST(Links, ARequestGoesRoundToALeaderThatSharesNoGroupWithItsNode) {
  Stage stage({.nodes = 24});
  const NodeId leader = stage.shard_of(0).leader;
  std::set<NodeId> strangers;
  for (NodeId node = 1; node <= 24; ++node) strangers.insert(node);
  stage.cluster.node(leader).for_each_group([&](const Group& group) {
    for (const HostId voter : group.members().voters) strangers.erase(node_of(voter));
  });
  const NodeId asking = *strangers.begin();
  cut_pair(stage.world, asking, leader);
  EXPECT_EQ(stage.commit(asking, street_in(0)).status, 200);
  expect_service(stage, {asking});
  EXPECT_EQ(stage.shard_of(0).leader, leader);
}

TEST(Links, ANodeBehindASmallMtuStopsLeadingAndIsNotReady) {
  Stage stage;
  const NodeId victim = stage.shard_of(0).leader, one = victim % 3 + 1, other = one % 3 + 1;
  ASSERT_EQ(stage.commit(one, street_in(0)).status, 200);
  stage.world.narrow(victim, one);
  stage.world.narrow(victim, other);
  EXPECT_EQ(stage.search(one, town(0)).status, 200);
  stage.world.run_for(5s);
  expect_service(stage, {one, other});
  for (const ShardState& shard : stage.cluster.shards(one)) EXPECT_NE(shard.leader, victim);
  EXPECT_EQ(readiness(stage, victim), 503);
  EXPECT_EQ(readiness(stage, one), 200);
  EXPECT_THAT(cluster_at(stage, one), HasSubstr(fmt::format(R"({{"to":{}}})", victim)));
  stage.world.heal();
  stage.world.run_for(5s);
  EXPECT_EQ(readiness(stage, victim), 200);
}

TEST(Links, EveryNodeServesBesideFaultsThatHalfWork) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage stage(
        {.nodes = static_cast<uint32_t>(3 + seed % 4), .lanes = static_cast<uint8_t>(1 + seed % 3 / 2)},
        seed);
    for (const auto& [promise, what] : play_half_faults(stage.cluster, 4))
      ADD_FAILURE() << seed << ": " << what;
  }
}

TEST(Links, ADeadPausedOrSlowNodeBreaksNone) {
  Stage stage({.nodes = 5});
  stage.cluster.node(5).crash(Crash::power);
  stage.cluster.node(3).for_each_env([](SimEnv& env) { env.send_delay = 600ms; });
  for (int round = 0; round < 40; ++round) {
    stage.cluster.node(4).pause(round % 8 < 6);
    stage.world.run_for(500ms);
    ASSERT_THAT(cluster_at(stage, 1), Not(HasSubstr(R"("via")")));
  }
}

TEST(Links, AVoterThatFallsBehindCountsAsMissingUntilItHasCaughtUp) {
  Stage stage;
  const NodeId leader = stage.shard_of(0).leader, laggard = leader % 3 + 1;
  const auto metrics = [&] { return stage.cluster.call(leader, check::get("/metrics?cluster=true"))->body; };
  EXPECT_THAT(metrics(), HasSubstr("\nvarde_replicas_behind 0"));
  stage.world.narrow(laggard, leader);
  stage.world.narrow(laggard, laggard % 3 + 1);
  ASSERT_EQ(stage.commit(leader, street_in(0)).status, 200);
  stage.world.run_for(5s);
  EXPECT_THAT(metrics(), AllOf(Not(HasSubstr("\nvarde_replicas_behind 0")),
                               Not(HasSubstr("\nvarde_replicas_missing 0"))));
  stage.world.heal();
  stage.world.run_for(5s);
  EXPECT_THAT(metrics(),
              AllOf(HasSubstr("\nvarde_replicas_behind 0"), HasSubstr("\nvarde_replicas_missing 0")));
}

}  // namespace
}  // namespace varde::sim
