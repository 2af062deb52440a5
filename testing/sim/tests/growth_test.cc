// A cluster that has grown, and what its first days can do to it later.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

// Returns an image of the founder from its days alone.
SimNode::Image grow_to_four(Stage& stage) {
  SimNode::Image image = stage.cluster.node(1).image();
  while (stage.cluster.nodes() < 4) stage.cluster.add_node();
  stage.world.run_for(20s);
  return image;
}

TEST(Growth, ALargeClusterKeepsWhatLiesOffTheMapSpread) {
  Stage stage({.nodes = 20, .settings = {.recent_window = 5s}});
  stage.world.run_for(1min);
  std::vector<NodeId> leaders;
  for (const ShardState& shard : stage.cluster.shards(1)) {
    if (!shard.on_map) leaders.push_back(shard.leader);
  }
  EXPECT_EQ(leaders.size(), 8);
  EXPECT_EQ(std::set(leaders.begin(), leaders.end()).size(), 8);
}

// No node has saved its cached catalogue by then, so the newcomers know only the founder's address.
TEST(Growth, SurvivesABlackoutJustAfterTheCatalogueHasSpread) {
  for (Duration delay = 50ms; delay < 600ms; delay += 50ms) {
    Stage stage({.nodes = 1});
    stage.cluster.add_node();
    stage.cluster.add_node();
    stage.world.run_for(delay);
    for (const NodeId node : {1, 2, 3}) stage.cluster.node(node).crash(Crash::power);
    for (const NodeId node : {1, 2, 3}) stage.cluster.node(node).start();
    EXPECT_LT(stage.time_until_writable(2, kValley), 10s) << delay / 1ms;
  }
}

// The image also has shards that have left node 1, and these outlast the repair of the others for a while.
TEST(Growth, WhatIsLeftOfAnOldImageDoesNotUndoItsRepair) {
  for (const NodeId replaced : {2, 3, 4}) {
    Stage stage({.nodes = 1});
    SimNode& founder = stage.cluster.node(1);
    const SimNode::Image image = grow_to_four(stage);
    founder.crash(Crash::power);
    founder.restore(image);
    stage.cluster.introduce(1);
    founder.start();
    stage.world.run_for(1500ms);

    founder.crash(Crash::power);
    stage.cluster.node(replaced).crash(Crash::power);
    stage.cluster.node(replaced).replace_disks();
    stage.cluster.introduce(replaced);
    founder.start();
    stage.world.run_for(1s);
    stage.cluster.node(replaced).start();
    EXPECT_LT(stage.time_until_writable(replaced, kValley), 10s) << replaced;
  }
}

TEST(Growth, AFounderThatHoldsNothingStillNotesThatItHasCompany) {
  Stage stage({.nodes = 1});
  SimNode& founder = stage.cluster.node(1);
  const SimNode::Image image = grow_to_four(stage);
  ASSERT_LT(stage.ask(4, {"PUT", "/cluster/nodes/1/drain"}).status, 300);
  stage.world.run_for(20s);
  ASSERT_EQ(stage.commit(4, {river()}).status, 200);
  founder.crash(Crash::power);
  founder.start();
  stage.world.run_for(5s);

  founder.crash(Crash::process);
  founder.restore(image);
  stage.world.isolate(1);
  founder.start();
  stage.world.run_for(10s);
  EXPECT_EQ(stage.search(1, kValley).status, 503);
  stage.world.heal();
  stage.world.run_for(10s);
  EXPECT_THAT(stage.search(1, kValley).document.features, testing::SizeIs(1));
}

TEST(Growth, ANodeThatKnowsNothingDoesNotEndAFoundersDoubtEarly) {
  Stage stage({.nodes = 1});
  SimNode& founder = stage.cluster.node(1);
  const SimNode::Image image = grow_to_four(stage);
  ASSERT_EQ(stage.commit(4, {river()}).status, 200);
  founder.crash(Crash::power);
  founder.restore(image);
  stage.world.isolate(1);
  stage.cluster.add_node();  // It reaches the founder, and knows of nobody else.
  founder.start();
  stage.world.run_for(1s);
  stage.world.heal();
  stage.world.run_for(10s);
  EXPECT_FALSE(founder.diverged());
  EXPECT_THAT(stage.search(1, kValley).document.features, testing::SizeIs(1));
}

// Nodes 1, 2 and 3 were the voters once, and none of their disks shows that this has changed. Nor can the
// catalogue say so, as it has no leader.
TEST(Growth, FormerVotersLearnOfTheirSuccessorsFromACache) {
  Stage stage({.settings = {.repair_after = 2s}});
  Cluster& cluster = stage.cluster;
  const SimNode::Image image = cluster.node(1).image();
  cluster.node(2).crash(Crash::power);
  while (cluster.nodes() < 6) cluster.add_node();
  stage.world.run_for(3s);
  for (const NodeId node : {1, 2, 3})
    ASSERT_LT(stage.ask(4, {"PUT", fmt::format("/cluster/nodes/{}/drain", node)}).status, 300);
  stage.world.run_for(20s);
  ASSERT_THAT(cluster.run(cluster.survey(4, 1s)).value()->drained, testing::ElementsAre(1, 2, 3));
  ASSERT_EQ(stage.commit(4, {river()}).status, 200);

  for (const NodeId node : {1, 3, 5, 6}) cluster.node(node).crash(Crash::power);
  stage.world.run_for(3s);
  cluster.node(1).restore(image);
  cluster.node(3).replace_disks();
  cluster.introduce(3);
  for (const NodeId node : {1, 3}) cluster.node(node).start();
  stage.world.run_for(20s);
  cluster.node(2).start();
  stage.world.run_for(5s);
  for (const NodeId node : {1, 2, 3}) EXPECT_EQ(stage.search(node, kValley).status, 503) << node;

  for (const NodeId node : {5, 6}) cluster.node(node).start();
  stage.world.run_for(10s);
  for (const NodeId node : {1, 2, 3, 4})
    EXPECT_THAT(stage.search(node, kValley).document.features, testing::SizeIs(1)) << node;
}

}  // namespace
}  // namespace varde::sim
