#include "bulk/prepare.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

// Each node leads as many shards, and so many in a row have the same team.
ClusterMap map_with_runs_of(NodeId run, NodeId nodes) {
  ClusterMap map;
  for (NodeId node = 1; node <= nodes; ++node) map.nodes.push_back({node});
  for (NodeId index = 0; index < 12 * nodes; ++index) {
    const NodeId first = index / run * 7;
    const std::vector<NodeId> team{1 + first % nodes, 1 + (first + 1) % nodes, 1 + (first + 2) % nodes};
    map.shards.push_back({{index, Key{index} + 1}, team.front(), team});
  }
  return map;
}

TEST(MisplacedShards, InALargeClusterEvenLeadersAreNotEnough) {
  EXPECT_EQ(misplaced_shards(map_with_runs_of(1, 120)), 0);
  EXPECT_GT(misplaced_shards(map_with_runs_of(12, 120)), 1000);
  EXPECT_EQ(misplaced_shards(map_with_runs_of(12, 30)), 0);
}

}  // namespace
}  // namespace varde
