// A node that has just started or woken must not take its own clock, or its old term, for the present.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/leaps.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

HttpRequest with_token(Stage& stage, NodeId node, const check::Query& query) {
  HttpRequest request = check::get(check::items_target(query, 100));
  const std::string token(find_header(stage.cluster.call(node, request)->headers, "varde-session"));
  request.headers.emplace_back("varde-session", token);
  request.headers.emplace_back("varde-read", "leader");
  return request;
}

// Cluster time leaps ahead of the wall clocks.
void leap(Stage& stage, Duration by) {
  stage.cluster.node(1).for_each_env([by](SimEnv& env) { set_both_clocks(env, by); });
  stage.world.run_for(2s);
}

TEST(Staleness, ARestartedNodeReadsAndCommitsInThePresent) {
  for (const bool writes : {false, true}) {
    Stage stage({.nodes = 6, .settings = {.repair_after = 1h}});
    const HttpRequest count = with_token(stage, 6, {.area = kValley, .counted = true});
    stage.cluster.node(6).crash(Crash::process);
    leap(stage, 50s);
    ASSERT_EQ(stage.commit(1, {house_in(town(0)), house_in(town(1))}).status, 200);
    stage.world.run_for(20s);
    stage.cluster.node(6).start();
    stage.world.isolate(6);
    stage.world.after(10ms, [&] { stage.world.heal(); });
    if (writes) {
      EXPECT_EQ(stage.commit(6, {house_in(town(0)), house_in(town(1))}).status, 200);
    } else {
      EXPECT_EQ(stage.ask(6, count).document.count, 2);
    }
  }
}

TEST(Staleness, ANodeThatMissedALeapReadsAgain) {
  Stage stage({.nodes = 6, .settings = {.repair_after = 1h}});
  const HttpRequest search = with_token(stage, 6, {.area = kValley});
  stage.world.isolate(6);
  leap(stage, 50s);
  ASSERT_EQ(stage.commit(1, {house_in(town(0))}).status, 200);
  stage.world.run_for(10s);
  stage.world.after(10ms, [&] { stage.world.heal(); });
  EXPECT_EQ(stage.ask(6, search).document.features.size(), 1);
}

TEST(Staleness, AWokenLeaderOfALargeClusterAsksItsMajority) {
  Stage stage({.nodes = 14, .settings = {.repair_after = 1h}});
  const NodeId leader = stage.shard_of(0).leader, other = leader % 14 + 1;
  const HttpRequest search = with_token(stage, leader, {.area = town(0)});
  stage.world.run_for(1500ms);
  stage.cluster.node(leader).pause(true);
  stage.world.isolate(leader);
  ASSERT_LT(stage.time_until_writable(other, town(0)), 3s);
  stage.world.run_for(6s);
  stage.cluster.node(leader).pause(false);
  stage.world.after(500ms, [&] { stage.world.heal(); });
  EXPECT_EQ(stage.ask(leader, search).document.features.size(), 1);
}

// To itself, it was paused for a moment.
TEST(OpenStaleness, ALeaderWhoseClocksBothStoodStillAsksItsMajority) {
  Stage stage({.nodes = 3, .settings = {.repair_after = 1h}});
  const NodeId leader = stage.shard_of(0).leader, other = leader % 3 + 1;
  const HttpRequest search = with_token(stage, leader, {.area = town(0)});
  SimNode& node = stage.cluster.node(leader);
  const Duration began = stage.world.now();
  node.pause(true);
  node.for_each_env([](SimEnv& env) { env.set_clock_rate(1e-6); });
  stage.world.isolate(leader);
  ASSERT_LT(stage.time_until_writable(other, town(0)), 10s);
  stage.world.run_for(20s);
  node.for_each_env([&](SimEnv& env) {
    env.set_clock_rate(1);
    env.wall_clock_error = began - stage.world.now();
  });
  node.pause(false);
  stage.world.after(500ms, [&] { stage.world.heal(); });
  const size_t found = stage.ask(leader, search).document.features.size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found, 1), "");
}

TEST(Description, IsNotAnOldOneAtANodeThatIsCutOff) {
  Stage stage({.nodes = 3});
  const std::string path = "/collections/" + check::collection_name("roads");
  const NodeId away = 3;
  stage.world.isolate(away);
  stage.world.run_for(5s);
  ASSERT_EQ(stage.cluster.call(1, {"PATCH", path, {}, R"({"title":"renamed"})"})->status, 200);
  for (const std::string& target : {path, std::string("/collections"), path + "/schema"})
    EXPECT_EQ(stage.cluster.call(away, check::get(target))->status, 503) << target;
}

}  // namespace
}  // namespace varde::sim
