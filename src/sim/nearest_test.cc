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

// The first shard that is asked chooses a time by its own clock, which is below another's last commit.
TEST_F(NearestAcross, ItIsFreshAlsoBeyondTheFirstShard) {
  const ShardState deaf = stage_.shard_of(kTowns - 1);
  const auto outside = [&](NodeId node) { return std::ranges::count(deaf.replicas, node) == 0; };
  const auto is_apart = [&](const ShardState& shard) {
    return outside(shard.leader) && std::ranges::count_if(shard.replicas, outside) >= 2;
  };
  int32_t index = 0;
  while (index < kTowns && !is_apart(stage_.shard_of(index))) ++index;
  ASSERT_LT(index, kTowns) << "the placement has no two shards with separate majorities";
  const NodeId fast = stage_.shard_of(index).leader;
  stage_.search(deaf.leader, kValley);  // Raises the ceilings.

  World& world = stage_.world;
  for (NodeId from = 1; from <= 6; ++from) {
    for (const NodeId to : deaf.replicas) {
      if (outside(from)) world.cut(from, to);
    }
  }
  world.host(host_id(fast, 0)).wall_clock_error = 1min;
  ASSERT_EQ(stage_.commit(fast, {house_at(town(index).west + 1)}).status, 200);
  world.after(50ms, [&] { world.heal(); });
  const Answered found = nearest(deaf.leader, town(kTowns - 1).west + 3, 1);
  EXPECT_THAT(found.document.features, SizeIs(1)) << found.body;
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
