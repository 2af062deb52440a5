// Searches by distance that reach from one shard into others.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::SizeIs;

class NearestAcross : public testing::Test {
 protected:
  Answered nearest(NodeId node, int32_t x, uint32_t limit) {
    const check::Query query{.circle = check::Circle{static_cast<double>(x), 3, check::latitude(3)}};
    return stage_.ask(node, check::get(check::items_target(query, limit)));
  }

  static check::Write house_at(int32_t x) { return house_in({x, 3, x, 3}); }

  Stage stage_{{.nodes = 6}};
};

// The first shard that is asked chooses a time by its own clock, which is below the neighbour's last commit.
TEST_F(NearestAcross, ItIsFreshAlsoBeyondTheFirstShard) {
  const NodeId asked = stage_.shard_of(0).leader, fast = stage_.shard_of(1).leader;
  ASSERT_NE(asked, fast);
  ASSERT_EQ(stage_.commit(asked, {house_at(0)}).status, 200);
  World& world = stage_.world;
  for (const NodeId from : stage_.shard_of(1).replicas) world.cut(from, asked);
  world.host(host_id(fast, 0)).wall_clock_error = 1h;
  const Answered added = stage_.commit(fast, {house_at(17)});
  ASSERT_EQ(added.status, 200);
  world.after(5ms, [&] { world.heal(); });
  const Answered found = nearest(asked, 14, 1);
  ASSERT_THAT(found.document.features, SizeIs(1)) << found.body;
  EXPECT_EQ(found.document.features[0].first, added.document.ids[0]);
}

TEST_F(NearestAcross, AShardBeyondTheCircleNeedNotAnswer) {
  ASSERT_EQ(stage_.commit(1, {house_at(2), house_at(3), house_at(4)}).status, 200);
  const ShardState near = stage_.shard_of(0);
  const auto spares_near = [&](NodeId node) { return std::ranges::count(near.replicas, node) == 0; };
  int32_t far = 1;
  while (far < kTowns && std::ranges::count_if(stage_.shard_of(far).replicas, spares_near) < 2) ++far;
  ASSERT_LT(far, kTowns) << "the placement has no two shards with separate majorities";
  for (const NodeId node : stage_.shard_of(far).replicas) {
    if (spares_near(node)) stage_.cluster.node(node).crash(Crash::power);
  }
  stage_.world.run_for(3s);
  const Answered found = nearest(near.leader, 3, 1);
  EXPECT_THAT(found.document.features, SizeIs(1));
  EXPECT_EQ(stage_.commit(near.leader, {house_at(5)}, {found.document.receipt}).status, 200);
  EXPECT_EQ(nearest(near.leader, 3, 10).status, 503);
}

}  // namespace
}  // namespace varde::sim
