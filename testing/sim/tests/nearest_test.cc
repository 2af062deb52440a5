// Searches by distance, and counts, that reach from one shard into others.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/leaps.h"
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
  void commit_unheard_by(const ShardState& deaf, Duration lead = 1min) {
    const auto outside = [&](NodeId node) { return std::ranges::count(deaf.replicas, node) == 0; };
    const auto is_apart = [&](const ShardState& shard) {
      return outside(shard.leader) && std::ranges::count_if(shard.replicas, outside) >= 2;
    };
    int32_t index = 0;
    while (index < kTowns && !is_apart(stage_.shard_of(index))) ++index;
    ASSERT_LT(index, kTowns) << "the placement has no two shards with separate majorities";
    fast_ = stage_.shard_of(index).leader;
    World& world = stage_.world;
    for (NodeId from = 1; from <= 6; ++from) {
      for (const NodeId to : deaf.replicas) {
        if (outside(from)) world.cut(from, to);
      }
    }
    set_both_clocks(world.host(host_id(fast_, 0)), lead);
    ASSERT_EQ(stage_.commit(fast_, {house_at(town(index).west + 1)}).status, 200);
  }

  Stage stage_{{.nodes = 6}};
  NodeId fast_ = 0;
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

TEST_F(NearestAcross, LaterPagesOutlastWritesIfTheFirstWaitedOutAFault) {
  const int32_t x = town(0).west + 1;
  ASSERT_EQ(stage_.commit(1, {house_at(x), house_at(x + 2), house_at(x + 4)}).status, 200);
  const NodeId asked = stage_.shard_of(0).leader % 6 + 1;
  for (NodeId other = 1; other <= 6; ++other) {
    if (other != asked) stage_.world.cut(other, asked);
  }
  stage_.world.after(3s, [&] { stage_.world.heal(); });
  Answered page = nearest(asked, x, 1);
  ASSERT_THAT(page.document.features, SizeIs(1)) << page.body;
  ASSERT_EQ(stage_.commit(1, {house_at(x + 1)}).status, 200);
  while (!page.document.next.empty()) page = stage_.ask(asked, check::get(page.document.next));
  EXPECT_EQ(page.status, 200) << page.body;
}

using OpenNearestAcross = NearestAcross;

TEST_F(OpenNearestAcross, LaterPagesOutlastWritesIfFarShardsStaySilent) {
  const int32_t x = town(0).west + 1;
  ASSERT_EQ(stage_.commit(1, {house_at(x), house_at(x + 2), house_at(x + 4)}).status, 200);
  const ShardState near = stage_.shard_of(0);
  for (NodeId other = 1; other <= 6; ++other) {
    if (std::ranges::count(near.replicas, other) == 0) stage_.world.cut(other, near.leader);
  }
  Answered page = nearest(near.leader, x, 1);
  ASSERT_THAT(page.document.features, SizeIs(1)) << page.body;
  stage_.world.heal();
  ASSERT_EQ(stage_.commit(1, {house_at(x + 1)}).status, 200);
  while (!page.document.next.empty()) page = stage_.ask(near.leader, check::get(page.document.next));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(page.status, 200), "410");
}

TEST(LongSearchByDistance, OutlastsALeapEarlyOrLate) {
  for (const int leap_after : {0, 15}) {
    Stage stage({.settings = {.recent_window = 30s}});
    ASSERT_EQ(stage.commit(1, std::vector(20, house_in(town(0)))).status, 200);
    std::string target = check::items_target({}, 1) + "&near=0,0";
    for (int number = 0; !target.empty(); ++number) {
      const Answered page = stage.ask(1, check::get(target));
      ASSERT_EQ(page.status, 200) << "page " << number << ": " << page.body;
      target = page.document.next;
      if (number == leap_after) stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 2s; });
      stage.world.run_for(1s);
      stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
      stage.world.run_for(3s);
    }
  }
}

TEST_F(NearestAcross, AnOldSearchStillLacksNoCommitFromBehindACut) {
  const ShardState deaf = stage_.shard_of(kTowns - 1);
  const int32_t x = town(kTowns - 1).west + 3;
  ASSERT_EQ(stage_.commit(1, std::vector(5, house_at(x))).status, 200);
  ASSERT_NO_FATAL_FAILURE(commit_unheard_by(deaf));
  Answered page = nearest(deaf.leader, x, 1);
  stage_.world.heal();
  stage_.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
  stage_.world.run_for(Settings().recent_window / 2);
  while (!page.document.next.empty()) page = stage_.ask(deaf.leader, check::get(page.document.next));
  EXPECT_THAT(page.body, testing::HasSubstr("before a commit was heard of"));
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

// The first whose placement puts a projected collection on other nodes than the first town and the last
// shard.
std::unique_ptr<Stage> stage_with_wells_apart() {
  const Key place = key_of({to_grid(500'000.0), to_grid(6'650'000.0)});
  for (uint64_t seed = 3; seed < 100; ++seed) {
    auto stage = std::make_unique<Stage>(ClusterOptions{.nodes = 9}, seed);
    EXPECT_EQ(
        stage->ask(1, check::post("/collections", R"({"id":"wells","storageCrs":"EPSG:25832"})")).status,
        201);
    EXPECT_EQ(stage->ask(1, split_request({place - (1 << 20)})).status, 204);
    stage->world.run_for(20s);
    const std::vector<ShardState> shards = stage->cluster.shards(1);
    const auto has_wells = [&](NodeId node) {
      return std::ranges::count(shards.at(kTowns).replicas, node) > 0;
    };
    if (std::ranges::none_of(shards.back().replicas, has_wells) &&
        std::ranges::none_of(shards[0].replicas, has_wells))
      return stage;
  }
  return nullptr;
}

// The box is in degrees, and says nothing of where a collection in metres lies.
TEST(RebaseWithABox, IsFreshForAProjectedCollection) {
  const std::unique_ptr<Stage> found = stage_with_wells_apart();
  ASSERT_TRUE(found) << "no placement keeps the wells apart";
  Stage& stage = *found;
  const std::vector<ShardState> shards = stage.cluster.shards(1);
  const ShardState &wells = shards.at(kTowns), &record = shards.back();
  const auto has_wells = [&](NodeId node) { return std::ranges::count(wells.replicas, node) > 0; };
  const std::string opening =
      fmt::format(R"({{"name":"w","bbox":[{0},{1},{0},{1}]}})", check::longitude(2), check::latitude(2));
  const std::string root = "/workspaces/" + stage.ask(1, check::post("/workspaces", opening)).document.id;

  for (const NodeId from : wells.replicas) {
    for (NodeId to = 1; to <= stage.cluster.nodes(); ++to) {
      if (!has_wells(to)) stage.world.cut(from, to);
    }
  }
  set_both_clocks(stage.world.host(host_id(wells.leader, 0)), 1min);
  HttpRequest insert = check::post(
      "/collections/wells/items",
      R"({"type":"Feature","geometry":{"type":"Point","coordinates":[500000,6650000]},"properties":{}})");
  insert.headers.emplace_back("content-crs", "EPSG:25832");
  const Result<HttpResponse> inserted = stage.cluster.call(wells.leader, insert);
  ASSERT_EQ(inserted->status, 201) << inserted->body;
  stage.world.after(50ms, [&] { stage.world.heal(); });
  const std::string up_to = stage.ask(record.leader, check::get(root + "/conflicts")).document.up_to;
  ASSERT_EQ(stage.ask(1, check::post(root + "/rebase", fmt::format(R"({{"upTo":"{}"}})", up_to))).status,
            200);
  EXPECT_THAT(stage.cluster.call(1, check::get(root + "/collections/wells/items"))->body,
              testing::HasSubstr("Point"));
}

class LaterPage : public NearestAcross {
 protected:
  void SetUp() override { ASSERT_EQ(stage_.commit(1, {house_at(kFar), house_at(kFar + 1)}).status, 200); }

  // Whether the rest of a search has the commit, or is refused.
  bool is_fresh_after_a_leap_of(Duration lead, bool at_the_fast_node, bool first_node_dies = false) {
    commit_unheard_by(deaf_, lead);
    Answered page = nearest(deaf_.leader, kFar, 1);
    stage_.world.heal();
    if (first_node_dies) {
      stage_.cluster.node(deaf_.leader).crash(Crash::process);
      stage_.world.run_for(5s);
    }
    size_t found = page.document.features.size();
    for (; !page.document.next.empty(); found += page.document.features.size())
      page = stage_.ask(at_the_fast_node ? fast_ : deaf_.leader, check::get(page.document.next));
    EXPECT_THAT(page.status, testing::AnyOf(200, 410)) << page.body;
    return page.status == 410 || found == 3;
  }

  static constexpr int32_t kFar = town(kTowns - 1).west + 3;
  ShardState deaf_ = stage_.shard_of(kTowns - 1);
};

TEST_F(LaterPage, HasACommitFromAShortLeap) {
  EXPECT_TRUE(is_fresh_after_a_leap_of(90ms, /*at_the_fast_node=*/false));
}

TEST_F(LaterPage, HasACommitAtANodeWithAFastClock) {
  EXPECT_TRUE(is_fresh_after_a_leap_of(1min, /*at_the_fast_node=*/true));
}

TEST_F(LaterPage, IsNotRefusedAtANodeWithASlowClock) {
  Answered page = nearest(deaf_.leader, kFar, 1);
  ASSERT_EQ(stage_.commit(1, {house_at(2)}).status, 200);
  const NodeId slow = deaf_.leader % 6 + 1;
  stage_.cluster.node(slow).for_each_env([](SimEnv& env) { env.wall_clock_error = -1min; });
  while (!page.document.next.empty()) page = stage_.ask(slow, check::get(page.document.next));
  EXPECT_EQ(page.status, 200) << page.body;
}

TEST_F(LaterPage, ALaterPageHasACommitAtAFastNodeWhileTheFirstIsDown) {
  const bool is_fresh = is_fresh_after_a_leap_of(1min, /*at_the_fast_node=*/true, /*first_node_dies=*/true);
  EXPECT_TRUE(is_fresh);
}

TEST_F(LaterPage, ALeapAfterTheFirstPageDoesNotEndTheSearch) {
  Answered page = nearest(deaf_.leader, kFar, 1);
  ASSERT_EQ(stage_.commit(1, {house_at(2)}).status, 200);
  stage_.for_each_env([](SimEnv& env) { env.wall_clock_error = 1min; });
  stage_.world.run_for(1s);
  stage_.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
  while (!page.document.next.empty()) page = stage_.ask(deaf_.leader, check::get(page.document.next));
  EXPECT_EQ(page.status, 200);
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
