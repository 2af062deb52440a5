// A node applies a split, and is cut off before the child commits. The child is then merged back.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

std::set<GroupId> groups_of(const SimNode& node) {
  std::set<GroupId> ids;
  node.for_each_group([&](const Group& group) {
    if (group.applied_index() > 0) ids.insert(group.id());
  });
  return ids;
}

class MergedChild : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, MergedChild, testing::Range(1, 4));

TEST_P(MergedChild, DoesNotKeepItsParentFromTakingASnapshot) {
  Stage stage({.settings = {.repair_after = 24h}, .memory_bytes = 128 << 10}, GetParam());
  World& world = stage.world;
  world.run_for(10min);  // The towns have merged.
  const NodeId leader = stage.shard_of(0).leader, away = leader % 3 + 1, third = away % 3 + 1;
  SimNode& node = stage.cluster.node(away);
  const std::set<GroupId> before = groups_of(node);
  const auto forked = [&] { return groups_of(node) != before; };
  const auto cut_off = [&] {
    ASSERT_TRUE(world.run_until(forked, 5s));
    world.isolate(away);
  };
  ASSERT_EQ(stage.ask(leader, split_request({key_at({town(1).west, 0})}), cut_off).status, 204);

  world.run_for(10min);
  ASSERT_EQ(groups_of(stage.cluster.node(leader)), before) << "the child has been merged back";
  constexpr int kHouses = 500;  // More than the leader's log keeps.
  for (int house = 0; house < kHouses; ++house)
    ASSERT_EQ(stage.commit(leader, {house_in(town(house % 2))}).status, 200);

  world.heal();
  world.run_for(20s);
  EXPECT_GT(node.copies_taken(), 0);
  EXPECT_EQ(groups_of(node), before);
  stage.cluster.node(third).crash(Crash::power);
  EXPECT_LT(stage.time_until_writable(away, kValley), 5s);
  EXPECT_THAT(stage.search(away, kValley).document.features, testing::SizeIs(kHouses + 1));
}

}  // namespace
}  // namespace varde::sim
