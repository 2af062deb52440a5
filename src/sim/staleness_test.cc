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

// Two nodes that are a shard's majority, and have no replica of the catalogue.
class Island : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(ask_outside(check::post("/collections", R"({"id":"wells"})")).status, 201);
    stage_.world.run_for(1min);
    const Survey survey = *stage_.cluster.run(stage_.cluster.survey(1, 10s)).value();
    outside_ = *survey.catalogue.begin();
    for (const ShardState& shard : survey.shards) {
      if (nodes_.size() >= 2) break;
      nodes_ = {shard.replicas.begin(), shard.replicas.end()};
      for (const NodeId id : survey.catalogue) nodes_.erase(id);
    }
    ASSERT_GE(nodes_.size(), 2);
  }

  void cut_off() {
    for (const NodeId inside : nodes_) {
      for (NodeId other = 1; other <= stage_.cluster.nodes(); ++other) {
        if (nodes_.contains(other)) continue;
        stage_.world.cut(inside, other);
        stage_.world.cut(other, inside);
      }
    }
  }
  HttpResponse ask_inside(const std::string& path) {
    return *stage_.cluster.call(*nodes_.begin(), check::get(path));
  }
  HttpResponse ask_outside(HttpRequest request) { return *stage_.cluster.call(outside_, std::move(request)); }
  int rename() { return ask_outside({"PATCH", "/collections/wells", {}, R"({"title":"renamed"})"}).status; }
  void wait() { stage_.world.run_for(3s); }

 private:
  Stage stage_{{.nodes = 9, .settings = {.repair_after = 1h}}};
  std::set<NodeId> nodes_;
  NodeId outside_ = 1;
};

TEST_F(Island, GoesOnDescribingAndNoChangeIsAcknowledgedWithoutIt) {
  cut_off();
  EXPECT_EQ(rename(), 504);
  for (const char* path : {"/collections", "/collections/wells"}) EXPECT_EQ(ask_inside(path).status, 200);
}

TEST_F(Island, RefusesOnlyTheDescriptionsThatItKnowsToBeOld) {
  ASSERT_EQ(rename(), 200);
  cut_off();
  EXPECT_EQ(ask_inside("/collections/wells").status, 503);
  EXPECT_EQ(ask_inside("/collections").status, 503);
  EXPECT_EQ(ask_inside("/collections/" + check::collection_name("roads")).status, 200);
}

using OpenIsland = Island;

TEST_F(OpenIsland, ShowsAPatchThatCalledOffACheck) {
  cut_off();
  wait();
  const std::string path = "/collections/wells";
  ASSERT_EQ(ask_outside({"PATCH", path, {}, R"({"enforce":true})"}).status, 202);
  ASSERT_EQ(ask_outside({"PATCH", path, {}, R"({"enforce":false,"title":"renamed"})"}).status, 200);
  const HttpResponse reply = ask_inside(path);
  const bool is_old = reply.status == 200 && reply.body.find("renamed") == Bytes::npos;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_old), "");
}

TEST(OpenSchema, ForGdalHasAFieldThatWasJustDeclaredAtAnotherNode) {
  Stage stage({.nodes = 6});
  const std::string path = "/collections/" + check::collection_name("roads");
  const Bytes body = R"({"schema":{"properties":{"girth":{"type":"number"}}}})";
  ASSERT_EQ(stage.cluster.call(1, {"PATCH", path, {}, body})->status, 200);
  int old = 0;
  for (NodeId id = 2; id <= stage.cluster.nodes(); ++id) {
    const HttpResponse reply =
        *stage.cluster.call(id, {"GET", path + "/schema", {{"user-agent", "GDAL/3.9.0"}}});
    ASSERT_EQ(reply.status, 200);
    old += reply.body.find("girth") == Bytes::npos;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(old, 0), "");
}

TEST_F(OpenIsland, ListsANewCollection) {
  cut_off();
  wait();
  ASSERT_EQ(ask_outside(check::post("/collections", R"({"id":"pumps"})")).status, 201);
  const HttpResponse reply = ask_inside("/collections");
  const bool is_old = reply.status == 200 && reply.body.find("pumps") == Bytes::npos;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_old), "");
}

}  // namespace
}  // namespace varde::sim
