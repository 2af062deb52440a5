// A host that is short of time gives leaderships to followers that have room, and to no others.
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

// Only the hosts can move leaders here: the catalogue's orders, like all its work, need a majority.
class Relief : public testing::Test {
 protected:
  Relief() {
    const std::set<NodeId> catalogue = (*stage_.cluster.run(stage_.cluster.survey(1, 1s)))->catalogue;
    const auto is_apart = [&](NodeId node) { return !catalogue.contains(node); };
    while (!std::ranges::all_of(stage_.shard_of(town_).replicas, is_apart)) ++town_;
    shard_ = stage_.shard_of(town_);
    for (const NodeId node : catalogue) stage_.cluster.node(node).crash(Crash::process);
  }

  void saturate(NodeId node, bool busy = true) {
    stage_.cluster.node(node).for_each_env([&](SimEnv& env) { env.looks_busy = busy; });
  }

  // Who has led meanwhile, in order.
  std::vector<NodeId> search_for(Duration time) {
    std::vector<NodeId> leaders;
    for (const Duration end = stage_.world.now() + time; stage_.world.now() < end;
         stage_.world.run_for(20ms)) {
      EXPECT_EQ(stage_.search(shard_.leader, town(town_)).status, 200);
      stage_.cluster.node(shard_.leader).for_each_group([&](const Group& group) {
        const NodeId leader = node_of(group.leader());
        if (group.id() == shard_.id && leader != 0 && (leaders.empty() || leaders.back() != leader))
          leaders.push_back(leader);
      });
    }
    return leaders;
  }

  Stage stage_{{.nodes = 15}};
  int32_t town_ = 0;
  ShardState shard_;
};

TEST_F(Relief, ASaturatedHostHandsOverByItselfToTheFollowerWithRoom) {
  std::vector<NodeId> followers = shard_.replicas;
  std::erase(followers, shard_.leader);
  saturate(followers[0]);
  search_for(1s);
  saturate(shard_.leader);
  EXPECT_EQ(search_for(1500ms), (std::vector{shard_.leader, followers[1]}));
}

TEST_F(Relief, NothingMovesWhereAllAreSaturated) {
  for (const NodeId node : shard_.replicas) saturate(node);
  EXPECT_EQ(search_for(20s), std::vector{shard_.leader});
}

TEST_F(Relief, AmongSaturatedHostsALongTurnCostsNoLeaderButAFreezeDoes) {
  for (const NodeId node : shard_.replicas) saturate(node);
  search_for(2s);
  SimNode& leader = stage_.cluster.node(shard_.leader);
  leader.pause(true);
  stage_.world.run_for(2500ms);
  leader.pause(false);
  EXPECT_EQ(search_for(2s), std::vector{shard_.leader});
  leader.pause(true);
  const NodeId other = shard_.replicas[shard_.replicas[0] == shard_.leader ? 1 : 0];
  EXPECT_EQ(stage_.search(other, town(town_)).status, 200);
}

}  // namespace
}  // namespace varde::sim
