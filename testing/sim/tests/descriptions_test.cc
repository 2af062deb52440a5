// A node without the catalogue describes collections only where that cannot take a client backwards.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

// Two nodes that are a shard's majority, and have no replica of the catalogue.
class CutOff : public testing::Test {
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
  // With the session token of an earlier reply, if there is one.
  HttpResponse ask_inside(const std::string& path, const HttpResponse& earlier = {}) {
    const std::string token(find_header(earlier.headers, "varde-session"));
    return *stage_.cluster.call(*nodes_.begin(), {"GET", path, {{"varde-session", token}}});
  }
  HttpResponse ask_outside(HttpRequest request) { return *stage_.cluster.call(outside_, std::move(request)); }
  int rename() { return ask_outside({"PATCH", "/collections/wells", {}, R"({"title":"renamed"})"}).status; }
  void wait() { stage_.world.run_for(3s); }

 private:
  Stage stage_{{.nodes = 9, .settings = {.repair_after = 1h}}};
  std::set<NodeId> nodes_;
  NodeId outside_ = 1;
};

TEST_F(CutOff, GoesOnDescribingAndNoChangeIsAcknowledgedWithoutIt) {
  cut_off();
  EXPECT_EQ(rename(), 504);
  const HttpResponse described = ask_inside("/collections/wells");
  EXPECT_EQ(described.status, 200);
  EXPECT_EQ(ask_inside("/collections", described).status, 200);
  EXPECT_EQ(ask_inside("/gdal/collections").status, 200);
}

TEST_F(CutOff, RefusesOnlyTheDescriptionsThatItKnowsToBeOld) {
  const HttpResponse before = ask_inside("/collections");
  ASSERT_EQ(rename(), 200);
  cut_off();
  EXPECT_EQ(ask_inside("/collections/wells").status, 503);
  EXPECT_EQ(ask_inside("/collections", before).status, 503);
  EXPECT_EQ(ask_inside("/collections/" + check::collection_name("roads")).status, 200);
}

TEST_F(CutOff, GivesNoListThatLacksANewCollection) {
  cut_off();
  wait();
  const HttpResponse made = ask_outside(check::post("/collections", R"({"id":"pumps"})"));
  ASSERT_EQ(made.status, 201);
  EXPECT_EQ(ask_inside("/collections").status, 503);
  EXPECT_EQ(ask_inside("/collections", made).status, 503);
  EXPECT_EQ(ask_inside("/collections", ask_outside(check::get("/collections"))).status, 503);
  EXPECT_EQ(ask_inside("/collections", ask_inside("/conformance", made)).status, 503);
}

using OpenCutOff = CutOff;

TEST_F(OpenCutOff, GivesAGisClientNoListThatLacksANewCollection) {
  cut_off();
  wait();
  ASSERT_EQ(ask_outside(check::post("/collections", R"({"id":"pumps"})")).status, 201);
  const HttpResponse listed = ask_inside("/gdal/collections");
  ASSERT_EQ(listed.status, 200);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(listed.body, testing::HasSubstr("pumps")), "wells");
}

TEST_F(CutOff, CannotMissAChangeThatCameWithCallingOffACheck) {
  cut_off();
  wait();
  const std::string path = "/collections/wells";
  const HttpResponse proposed = ask_outside({"PATCH", path, {}, R"({"enforce":true})"});
  ASSERT_EQ(proposed.status, 202);
  EXPECT_EQ(ask_inside(path, proposed).status, 503);
  EXPECT_EQ(ask_outside({"PATCH", path, {}, R"({"enforce":false})"}).status, 200);
  ASSERT_EQ(ask_outside({"PATCH", path, {}, R"({"enforce":true})"}).status, 202);
  EXPECT_EQ(ask_outside({"PATCH", path, {}, R"({"enforce":false,"title":"renamed"})"}).status, 504);
}

// The catalogue's nodes die as soon as one of them has acknowledged a collection.
class WithoutTheCatalogue : public testing::Test {
 protected:
  WithoutTheCatalogue() {
    stage_.world.run_for(1min);
    catalogue_ = stage_.cluster.run(stage_.cluster.survey(1, 10s)).value()->catalogue;
  }
  void make_pumps_and_lose_it() {
    ASSERT_EQ(stage_.ask(*catalogue_.begin(), check::post("/collections", R"({"id":"pumps"})")).status, 201);
    for (const NodeId id : catalogue_) stage_.cluster.node(id).crash(Crash::power);
  }
  void cut_the_power_of_the_rest() {
    for (NodeId id = 1; id <= kBystander; ++id) {
      if (!catalogue_.contains(id)) stage_.cluster.node(id).crash(Crash::power);
    }
    for (NodeId id = 1; id <= kBystander; ++id) {
      if (!catalogue_.contains(id)) stage_.cluster.node(id).start();
    }
    stage_.world.run_for(10s);
  }
  void expect_pumps_at(NodeId id) {
    const Answered listed = stage_.ask(id, check::get("/gdal/collections"));
    EXPECT_EQ(listed.status, 200);
    EXPECT_THAT(listed.body, testing::HasSubstr("pumps"));
  }

  static constexpr NodeId kBystander = 9;
  Stage stage_{{.nodes = kBystander, .settings = {.repair_after = 1h}}};
  std::set<NodeId> catalogue_;
};

TEST_F(WithoutTheCatalogue, AGisClientsListHasTheLastCollectionThatWasMade) {
  make_pumps_and_lose_it();
  expect_pumps_at(kBystander);
}

TEST_F(WithoutTheCatalogue, ANodeThatWasAwayAsksTheOthersBeforeItLists) {
  stage_.cluster.node(kBystander).crash(Crash::process);
  make_pumps_and_lose_it();
  for (NodeId id = 1; id < kBystander - 1; ++id) {
    if (stage_.cluster.node(id).up()) stage_.cluster.node(id).pause(true);
  }
  stage_.cluster.node(kBystander).start();
  stage_.world.after(1200ms, [&] {
    for (NodeId id = 1; id < kBystander - 1; ++id) {
      if (stage_.cluster.node(id).up()) stage_.cluster.node(id).pause(false);
    }
  });
  expect_pumps_at(kBystander);
}

TEST_F(WithoutTheCatalogue, AGisClientsListHasTheLastCollectionThatWasUndeleted) {
  const NodeId keeper = *catalogue_.begin();
  ASSERT_EQ(stage_.ask(keeper, check::post("/collections", R"({"id":"wells"})")).status, 201);
  ASSERT_EQ(stage_.ask(keeper, {"DELETE", "/collections/wells"}).status, 204);
  ASSERT_EQ(
      stage_.ask(keeper, check::post("/cluster/deleted-collections/2/undelete", R"({"as":"pumps"})")).status,
      201);
  for (const NodeId id : catalogue_) stage_.cluster.node(id).crash(Crash::power);
  expect_pumps_at(kBystander);
}

// A save rests after the one before, so the second collection is in no file yet.
TEST_F(WithoutTheCatalogue, NoListLacksACollectionThatAllForgotInAPowerCut) {
  ASSERT_EQ(stage_.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
  stage_.world.run_for(100ms);
  make_pumps_and_lose_it();
  cut_the_power_of_the_rest();
  const Answered listed = stage_.ask(kBystander, check::get("/gdal/collections"));
  EXPECT_EQ(listed.status, 503) << listed.body;
  EXPECT_THAT(listed.body, testing::HasSubstr("before they had saved"));

  for (const NodeId id : catalogue_) stage_.cluster.node(id).start();
  stage_.world.run_for(10s);
  expect_pumps_at(kBystander);
}

// A save that has failed is not tried again for some seconds.
TEST_F(WithoutTheCatalogue, NoListLacksACollectionThatWasMadeWhileDisksFailedForAMoment) {
  const auto allow_changes = [&](std::optional<uint64_t> count) {
    for (NodeId id = 1; id <= kBystander; ++id) {
      if (catalogue_.contains(id)) continue;
      stage_.cluster.node(id).for_each_env([&](SimEnv& env) { env.disk().die_after(count); });
    }
  };
  allow_changes(0);
  make_pumps_and_lose_it();
  stage_.world.run_for(1s);
  allow_changes(std::nullopt);
  stage_.world.run_for(2s);
  cut_the_power_of_the_rest();
  const Answered listed = stage_.ask(kBystander, check::get("/gdal/collections"));
  EXPECT_EQ(listed.status, 503) << listed.body;
  EXPECT_THAT(listed.body, testing::HasSubstr("before they had saved"));
}

TEST_F(WithoutTheCatalogue, AListOutlastsAPowerCutOnceItIsSaved) {
  make_pumps_and_lose_it();
  stage_.world.run_for(2s);
  cut_the_power_of_the_rest();
  expect_pumps_at(kBystander);
}

TEST(Schema, ForGdalHasAFieldThatWasJustDeclaredAtAnotherNode) {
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
  EXPECT_EQ(old, 0);
}

}  // namespace
}  // namespace varde::sim
