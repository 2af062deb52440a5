// A node returns after a shard that it never had has begotten another, and has merged into its own parent.
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

class MissedBranch : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, MissedBranch, testing::Range(1, 4));

// Towns 1 to 4 get the shards A to D, each split from the one before. A and C are empty and merge leftwards.
TEST_P(MissedBranch, GoesOnWithTwoNodes) {
  constexpr size_t kHouses = 120;
  Stage stage({.settings = {.shard_features = 400, .recent_window = 1min, .repair_after = 24h}}, GetParam());
  stage.world.run_for(3min);
  for (const int32_t index : {0, 2, 4})
    ASSERT_EQ(stage.commit(1, std::vector(kHouses, house_in(town(index)))).status, 200);
  stage.split_at(town(1).west, town(1).south);
  stage.world.run_for(10s);
  const size_t shards = stage.cluster.shards(1).size();

  stage.cluster.node(3).pause(true);
  stage.world.run_for(3s);
  for (const int32_t index : {2, 3, 4}) stage.split_at(town(index).west, town(index).south);
  stage.world.run_for(3min);
  ASSERT_EQ(stage.cluster.shards(1).size(), shards + 1);
  stage.cluster.node(2).crash(Crash::process);
  stage.cluster.node(3).pause(false);
  stage.world.run_for(30s);
  EXPECT_EQ(stage.search(1, town(4)).status, 200);

  stage.cluster.node(2).start();
  stage.world.run_for(30s);
  EXPECT_EQ(stage.search(1, town(4)).document.features.size(), kHouses);
}

// Towns 1 to 3 get the shards A to C. The paused node is asked for its vote in B, which then merges into A.
// So it has B's tombstone before A's log tells it of B.
TEST_P(MissedBranch, GoesOnThoughTheMiddleShardWasBuriedBeforeItsFork) {
  constexpr size_t kHouses = 120;
  Stage stage({.settings = {.shard_features = 400, .recent_window = 1min, .repair_after = 24h}}, GetParam());
  stage.world.run_for(3min);
  for (const int32_t index : {0, 3})
    ASSERT_EQ(stage.commit(1, std::vector(kHouses, house_in(town(index)))).status, 200);
  stage.world.run_for(10s);
  const size_t shards = stage.cluster.shards(1).size();
  NodeId leader = stage.shard_of(1).leader;
  const NodeId paused = leader == 3 ? 2 : 3;
  NodeId third = 6 - leader - paused;

  stage.cluster.node(paused).pause(true);
  stage.world.run_for(3s);
  for (const int32_t index : {2, 3}) stage.split_at(town(index).west, town(index).south);
  stage.world.run_for(500ms);
  stage.cluster.node(leader).pause(true);
  stage.world.run_for(2s);
  stage.cluster.node(leader).pause(false);
  stage.world.run_for(3min);
  ASSERT_EQ(stage.cluster.shards(1).size(), shards + 1);
  if (stage.shard_of(0).leader == third) std::swap(leader, third);
  stage.cluster.node(leader).crash(Crash::process);
  stage.cluster.node(paused).pause(false);
  stage.world.run_for(30s);
  const Answered found = stage.search(third, town(3));
  EXPECT_EQ(found.status, 200);
  EXPECT_EQ(found.document.features.size(), kHouses);
}

}  // namespace
}  // namespace varde::sim
