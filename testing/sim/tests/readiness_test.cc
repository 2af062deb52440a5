// /ready must take a cut-off node out of a balancer, and no node that can serve.
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

int readiness(Stage& stage, NodeId node) { return stage.cluster.call(node, check::get("/ready"))->status; }

TEST(Readiness, EndsSoonAfterANodeIsCutOffAndReturnsWithIt) {
  for (const uint32_t nodes : {3, 40}) {  // In the second, some nodes hold no replica.
    Stage stage({.nodes = nodes});
    for (const NodeId cut : {1U, 2U, nodes}) {
      stage.world.isolate(cut);
      stage.world.run_for(1500ms);
      const Duration asked = stage.world.now();
      EXPECT_EQ(readiness(stage, cut), 503);
      EXPECT_LT(stage.world.now() - asked, 1s);
      for (NodeId node = 1; node <= nodes; ++node)
        EXPECT_EQ(readiness(stage, node), node == cut ? 503 : 200) << node;
      stage.world.heal();
      stage.world.run_for(1s);
      EXPECT_EQ(readiness(stage, cut), 200);
    }
  }
}

void expect_ready_without_the_catalogue(uint8_t lanes) {
  Stage stage({.nodes = 12, .lanes = lanes});
  const std::set<NodeId> catalogue = (*stage.cluster.run(stage.cluster.survey(1, 1s)))->catalogue;
  const std::set<NodeId> dead(std::next(catalogue.begin()), catalogue.end());
  std::map<NodeId, bool> all_serve;
  for (const ShardState& shard : stage.cluster.shards(1)) {
    const bool serves =
        std::ranges::count_if(shard.replicas, [&](NodeId node) { return dead.contains(node); }) < 2;
    for (const NodeId node : shard.replicas) all_serve.try_emplace(node, true).first->second &= serves;
  }
  std::erase_if(all_serve, [&](const auto& node) { return !node.second || catalogue.contains(node.first); });
  ASSERT_FALSE(all_serve.empty());
  for (const NodeId node : dead) stage.cluster.node(node).crash(Crash::power);
  stage.world.run_for(30s);
  for (const auto& [node, serves] : all_serve) {
    for (int check = 0; check < 5 * lanes; ++check) ASSERT_EQ(readiness(stage, node), 200) << node;
  }
}

TEST(Readiness, OutlastsTheCatalogueOnNodesWhoseShardsServe) { expect_ready_without_the_catalogue(1); }

TEST(Readiness, DoesSoAlsoAtThreadsThatHoldNoReplica) { expect_ready_without_the_catalogue(4); }

}  // namespace
}  // namespace varde::sim
