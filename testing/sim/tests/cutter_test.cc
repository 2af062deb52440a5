// A map that no loader has cut in advance.
#include <gtest/gtest.h>

#include "api/read/binary.h"
#include "check/user.h"
#include "sim/thin_map.h"

namespace varde::sim {
namespace {

std::vector<ShardState> shards_on_the_map(Cluster& cluster) {
  std::vector<ShardState> shards = cluster.shards(1);
  std::erase_if(shards, [](const ShardState& shard) { return !shard.on_map; });
  return shards;
}

void build_a_town(Cluster& cluster) {
  cluster.world().run_for(2s);
  ASSERT_EQ(cluster.call(1, check::post("/collections", R"({"id":"houses"})"))->status, 201);
  const bench::Map map({.features = 200'000});
  for (uint64_t slot = 20; slot < 44; ++slot) {
    std::deque<Bytes> houses;
    binary::Transaction transaction;
    for (uint64_t block = 0; block < map.towns().front().blocks; ++block) {
      const Bytes& house = houses.emplace_back(map.feature(map.number(block, slot), {}));
      transaction.writes.push_back({binary::Write::Op::insert, "houses", {}, house});
    }
    ASSERT_EQ(cluster.call(1, binary_transaction(binary::write(transaction), std::to_string(slot)))->status,
              200);
  }
}

TEST(Cutter, SpreadsATownOverTheThreadsOfFewNodes) {
  World world(1);
  Cluster cluster(world, {.nodes = 3, .lanes = 7, .settings = {.recent_window = 50s}});
  build_a_town(cluster);
  world.run_for(60s);
  std::set<HostId> leaders;
  for (NodeId node = 1; node <= 3; ++node)
    cluster.node(node).for_each_group([&](const Group& group) { leaders.insert(group.leader()); });
  EXPECT_GE(shards_on_the_map(cluster).size(), 6);
  EXPECT_LE(shards_on_the_map(cluster).size(), 16);
  EXPECT_GE(leaders.size(), 6);
}

TEST(Cutter, SpreadsATownOnceItsClusterHasGrownAndThenRests) {
  World world(1);
  Cluster cluster(world, {.nodes = 3, .settings = {.recent_window = 50s}});
  build_a_town(cluster);
  world.run_for(20s);
  ASSERT_EQ(shards_on_the_map(cluster).size(), 1);

  while (cluster.nodes() < 12) cluster.add_node();
  world.run_for(40s);
  const std::vector<ShardState> pieces = shards_on_the_map(cluster);
  std::set<NodeId> leaders;
  for (const ShardState& piece : pieces) leaders.insert(piece.leader);
  EXPECT_GE(leaders.size(), 6);
  EXPECT_LE(pieces.size(), 16);
  world.run_for(40s);
  EXPECT_EQ(shards_on_the_map(cluster).size(), pieces.size());
}

}  // namespace
}  // namespace varde::sim
