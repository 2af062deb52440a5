// Searches by distance, and counts, that reach from one shard into others.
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

  // With a clock that is ahead, in a shard whose majority can no longer reach these replicas.
  void commit_unheard_by(const ShardState& deaf) {
    const auto outside = [&](NodeId node) { return std::ranges::count(deaf.replicas, node) == 0; };
    const auto is_apart = [&](const ShardState& shard) {
      return outside(shard.leader) && std::ranges::count_if(shard.replicas, outside) >= 2;
    };
    int32_t index = 0;
    while (index < kTowns && !is_apart(stage_.shard_of(index))) ++index;
    ASSERT_LT(index, kTowns) << "the placement has no two shards with separate majorities";
    const NodeId fast = stage_.shard_of(index).leader;
    World& world = stage_.world;
    for (NodeId from = 1; from <= 6; ++from) {
      for (const NodeId to : deaf.replicas) {
        if (outside(from)) world.cut(from, to);
      }
    }
    world.host(host_id(fast, 0)).wall_clock_error = 1min;
    ASSERT_EQ(stage_.commit(fast, {house_at(town(index).west + 1)}).status, 200);
  }

  Stage stage_{{.nodes = 6}};
};

// The first shard that is asked chooses a time by its own clock, which is below another's last commit.
TEST_F(NearestAcross, ItIsFreshAlsoBeyondTheFirstShard) {
  const ShardState deaf = stage_.shard_of(kTowns - 1);
  stage_.search(deaf.leader, kValley);  // Raises the ceilings.

  ASSERT_NO_FATAL_FAILURE(commit_unheard_by(deaf));
  stage_.world.after(50ms, [&] { stage_.world.heal(); });
  const Answered found = nearest(deaf.leader, town(kTowns - 1).west + 3, 1);
  EXPECT_THAT(found.document.features, SizeIs(1)) << found.body;
}

TEST_F(NearestAcross, ALaterPageDoesNotLackACommitFromBehindACut) {
  const ShardState deaf = stage_.shard_of(kTowns - 1);
  const int32_t x = town(kTowns - 1).west + 3;
  ASSERT_EQ(stage_.commit(1, {house_at(x), house_at(x + 1)}).status, 200);
  const auto last_page_after = [&](Answered page) {
    while (!page.document.next.empty()) page = stage_.ask(deaf.leader, check::get(page.document.next));
    return page;
  };
  const Answered before_the_commit = nearest(deaf.leader, x, 1);
  ASSERT_EQ(stage_.commit(1, {house_at(2)}).status, 200);
  EXPECT_EQ(last_page_after(before_the_commit).status, 200);

  ASSERT_NO_FATAL_FAILURE(commit_unheard_by(deaf));
  const Answered first = nearest(deaf.leader, x, 1);
  ASSERT_THAT(first.document.features, SizeIs(1)) << first.body;
  stage_.world.heal();
  EXPECT_EQ(last_page_after(first).status, 410);
}

TEST_F(NearestAcross, NorDoesTheBaseOfARebase) {
  const std::string root = stage_.open_workspace();
  const ShardState deaf = stage_.cluster.shards(1).back();  // It has the workspace's record.
  ASSERT_NO_FATAL_FAILURE(commit_unheard_by(deaf));
  stage_.world.after(50ms, [&] { stage_.world.heal(); });
  const std::string up_to = stage_.ask(deaf.leader, check::get(root + "/conflicts")).document.up_to;
  ASSERT_EQ(stage_.ask(1, check::post(root + "/rebase", fmt::format(R"({{"upTo":"{}"}})", up_to))).status,
            200);
  const Answered found = stage_.ask(1, check::get(root + check::items_target({.area = kValley}, 10)));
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

// Each of the two shards sees it only come or go.
TEST_F(NearestAcross, AMoveBetweenShardsIsNoClashWithACount) {
  check::Write move = house_at(1);
  move.ref.id = stage_.commit(1, {move}).document.ids.at(0);
  move.op = check::Write::Op::replace;
  const std::string root = stage_.open_workspace();
  const std::string count = root + check::items_target({.area = kValley, .counted = true}, 1);
  ASSERT_EQ(stage_.ask(1, check::get(count)).document.count, 1);
  const auto clashes_at = [&](int32_t x) {
    move.item = house_at(x).item;
    EXPECT_EQ(stage_.commit(1, {move}).status, 200);
    return stage_.ask(1, check::get(root + "/conflicts")).document.conflicts.size();
  };
  EXPECT_EQ(clashes_at(town(2).west + 1), 0);
  EXPECT_EQ(clashes_at(kValley.east + 1), 1);
}

}  // namespace
}  // namespace varde::sim
