// What becomes of the replicas of a node that is away for so long that they are rebuilt.
#include <gtest/gtest.h>

#include "replication/protocol.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

class LongAbsence : public testing::Test {
 protected:
  void rebuild_without(const std::vector<NodeId>& lost) {
    for (const NodeId node : lost) {
      ASSERT_GT(held_by(node), 0);
      stage_.cluster.node(node).crash(Crash::power);
    }
    stage_.world.run_for(40s);
    for (const NodeId node : lost) ASSERT_EQ(held_by(node), 0);
    ASSERT_EQ(stage_.commit(1, {river()}).status, 200);
  }
  size_t held_by(NodeId node) {
    return std::ranges::count_if(stage_.cluster.shards(1), [&](const ShardState& shard) {
      return std::ranges::count(shard.replicas, node) > 0;
    });
  }
  int copies_asked_for_on_return_of(const std::vector<NodeId>& nodes) {
    int asked = 0;
    stage_.world.watch = [&](HostId from, HostId /*to*/, BytesView message) {
      if (message.front() == replica::OpenSnapshot::kVerb && std::ranges::count(nodes, node_of(from)) > 0)
        ++asked;
    };
    for (const NodeId node : nodes) stage_.cluster.node(node).start();
    stage_.world.run_for(15s);
    stage_.world.watch = nullptr;
    return asked;
  }
  size_t standbys() {
    size_t count = 0;
    for (NodeId node = 1; node <= stage_.cluster.nodes(); ++node)
      stage_.cluster.node(node).for_each_group(
          [&](const Group& group) { count += group.members().standbys.size(); });
    return count;
  }

  Stage stage_{{.nodes = 6, .zones = 3, .settings = {.recent_window = 24h}}};
};

TEST_F(LongAbsence, OfAZoneEndsWithoutACopyToItAndItsReplicasCountAgain) {
  rebuild_without({3, 6});
  EXPECT_EQ(copies_asked_for_on_return_of({3, 6}), 0);
  EXPECT_EQ(held_by(3) + held_by(6), stage_.cluster.shards(1).size());
  EXPECT_EQ(standbys(), 0);
  for (const NodeId node : {1, 4}) stage_.cluster.node(node).crash(Crash::power);
  EXPECT_LT(stage_.time_until_writable(3, kValley), 3s);
}

TEST_F(LongAbsence, OfANodeThatReturnsWithAnEmptyDiskEndsWithCopies) {
  rebuild_without({6});
  stage_.cluster.node(6).replace_disks();
  EXPECT_GT(copies_asked_for_on_return_of({6}), 0);
  EXPECT_GT(held_by(6), 0);
  EXPECT_EQ(standbys(), 0);
}

TEST_F(LongAbsence, IsGivenUpWhenTheNodeIsDrained) {
  rebuild_without({3});
  EXPECT_GT(standbys(), 0);
  ASSERT_EQ(stage_.ask(1, {"PUT", "/cluster/nodes/3/drain"}).status, 204);
  stage_.world.run_for(3s);
  EXPECT_EQ(standbys(), 0);
}

TEST_F(LongAbsence, IsGivenUpAfterAnHour) {
  rebuild_without({3});
  stage_.world.run_for(55min);
  EXPECT_GT(standbys(), 0);
  stage_.world.run_for(7min);
  EXPECT_EQ(standbys(), 0);
}

}  // namespace
}  // namespace varde::sim
