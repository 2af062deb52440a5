// The cluster's metrics while replicas wait.
#include <gtest/gtest.h>

#include "sim/half_faults.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

uint64_t gauge(Stage& stage, NodeId node, const std::string& name) {
  const std::string text = stage.cluster.call(node, check::get("/metrics?cluster=true"))->body;
  const std::string label = fmt::format("\nvarde_{} ", name);
  return std::stoull(text.substr(text.find(label) + label.size()));
}

// Two nodes cannot talk, so each lacks the leaders that the other has.
TEST(Metrics, CountTheReplicasThatWaitOnANodeWhoseOthersServe) {
  Stage stage;
  NodeId steering = 0;
  stage.cluster.node(1).for_each_group([&](const Group& group) {
    if (group.id() == kCatalogGroup) steering = node_of(group.leader());
  });
  const NodeId one = steering % 3 + 1, other = one % 3 + 1;
  EXPECT_EQ(gauge(stage, steering, "replicas_missing"), 0);
  lose_what_goes_round(stage.world);
  stage.world.cut(one, other);
  stage.world.cut(other, one);
  stage.world.run_for(5s);
  const uint64_t waiting = (*stage.cluster.run(stage.cluster.survey(steering, 1s)))->waiting;
  ASSERT_GT(waiting, 0);
  EXPECT_EQ(gauge(stage, steering, "replicas_missing"), waiting);
  EXPECT_GT(gauge(stage, steering, "shards_underreplicated"), 0);
  stage.world.heal();
  stage.world.run_for(5s);
  EXPECT_EQ(gauge(stage, steering, "replicas_missing"), 0);
}

}  // namespace
}  // namespace varde::sim
