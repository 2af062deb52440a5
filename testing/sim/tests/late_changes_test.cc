// A change without a retry key is under way when its node is paused or cut off, and its client goes on.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

class LateChange : public testing::TestWithParam<bool> {};

// Node 6 is asked to change the title of a house, or of its collection.
struct Abandoned {
  Abandoned(bool of_a_feature, Duration delay) : of_a_feature(of_a_feature) {
    if (of_a_feature) path += "/items/" + stage.commit(1, {house_in(town(0))}).document.ids.at(0);
    EXPECT_LT(stage.cluster.call(6, entitle("kept"))->status, 300);
    HttpRequest request = entitle("abandoned");
    request.gone = [this] { return gone; };
    start(stage.cluster.clients(), scope, stage.cluster.send(5, std::move(request), 1min));
    stage.world.run_for(delay);
  }

  [[nodiscard]] HttpRequest entitle(std::string_view title) const {
    const std::string body = fmt::format(R"({{"title":"{}"}})", title);
    return {"PATCH", path, {}, of_a_feature ? fmt::format(R"({{"properties":{}}})", body) : body};
  }
  void hang_up_after(Duration patience) {
    stage.world.run_for(patience);
    gone = true;
  }
  bool has_taken_effect() {
    return stage.cluster.call(1, check::get(path))->body.find("abandoned") != Bytes::npos;
  }

  bool of_a_feature;
  bool gone = false;
  Stage stage{{.nodes = 6}};
  std::string path = "/collections/" + check::collection_name("roads");
  Scope scope;
};

TEST_P(LateChange, UndoesNoLaterOneOnceItsClientHasHungUp) {
  for (const bool paused : {true, false}) {
    for (Duration delay = 0ms; delay < 2ms; delay += 200us) {
      SCOPED_TRACE(fmt::format("{} after {} microseconds", paused ? "paused" : "cut off", delay / 1us));
      Abandoned change(GetParam(), delay);
      Stage& stage = change.stage;
      paused ? stage.cluster.node(6).pause(true) : stage.world.isolate(6);
      change.hang_up_after(1s);
      ASSERT_LT(stage.cluster.call(1, change.entitle("kept"))->status, 300);
      stage.cluster.node(6).pause(false);
      stage.world.heal();
      stage.world.run_for(12s);
      EXPECT_FALSE(change.has_taken_effect());
    }
  }
}

TEST_P(LateChange, LapsesOnItsWayToTheLeader) {
  for (Duration delay = 0ms; delay < 2ms; delay += 100us) {
    SCOPED_TRACE(fmt::format("its node's messages are held after {} microseconds", delay / 1us));
    Abandoned change(GetParam(), delay);
    change.stage.cluster.node(6).for_each_env([](SimEnv& env) { env.send_delay = 3s; });
    change.hang_up_after(2s);
    const bool seen = change.has_taken_effect();
    change.stage.world.run_for(15s);
    EXPECT_EQ(change.has_taken_effect(), seen);
  }
}

// Whether what node 6 was asked to make can appear after its client has hung up and found it absent.
bool can_appear_late(const std::string& path, const Bytes& body) {
  for (Duration delay = 0ms; delay < 2ms; delay += 200us) {
    Stage stage({.nodes = 6});
    bool gone = false;
    Scope scope;
    HttpRequest request = check::post(path, body);
    request.gone = [&] { return gone; };
    start(stage.cluster.clients(), scope, stage.cluster.send(5, std::move(request), 1min));
    stage.world.run_for(delay);
    stage.cluster.node(6).pause(true);
    gone = true;
    stage.world.run_for(2s);
    const size_t seen = stage.ask(1, check::get(path)).document.listed.size();
    stage.cluster.node(6).pause(false);
    stage.world.run_for(12s);
    if (stage.ask(1, check::get(path)).document.listed.size() > seen) return true;
  }
  return false;
}

TEST(LatePin, IsNotMadeOnceItsClientHasHungUp) { EXPECT_FALSE(can_appear_late("/snapshots", "{}")); }

TEST(LateWorkspace, IsNotOpenedOnceItsClientHasHungUp) {
  EXPECT_FALSE(can_appear_late("/workspaces", R"({"name":"edit"})"));
}

// As behind a proxy that keeps the connection open.
TEST(OpenLateChange, UndoesNoLaterOneIfItsClientOnlyStopsWaiting) {
  Abandoned change(/*of_a_feature=*/true, 0ms);
  Stage& stage = change.stage;
  stage.cluster.node(6).pause(true);
  stage.world.run_for(2s);
  ASSERT_LT(stage.cluster.call(1, change.entitle("kept"))->status, 300);
  stage.cluster.node(6).pause(false);
  stage.world.run_for(12s);
  const bool undone = change.has_taken_effect();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(undone), "");
}

INSTANTIATE_TEST_SUITE_P(OfAFeatureOrACollection, LateChange, testing::Bool());

}  // namespace
}  // namespace varde::sim
