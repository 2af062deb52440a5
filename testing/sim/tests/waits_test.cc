// Waits that once passed their promised ends.
#include <gtest/gtest.h>

#include "base/env/promises.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

// The older hold did not reach the second town, where its workspace wrote only afterwards.
TEST(Waits, TwoHoldersDoNotWaitForEachOtherWhereOnlyOneHasItsHold) {
  Stage stage;
  const auto read_and_hold = [&](const check::Area& area) {
    const std::string root = stage.open_workspace();
    EXPECT_EQ(stage.ask(1, check::get(root + check::items_target({.area = area}, 10))).status, 200);
    EXPECT_EQ(stage.ask(1, check::post(root + "/hold")).status, 200);
    return root;
  };
  const auto build = [&](const std::string& root, const check::Area& area) {
    const Bytes body = check::transaction_body({}, {house_in(area)});
    EXPECT_EQ(stage.ask(1, check::post(root + "/transactions", body)).status, 200);
  };
  const std::string older = read_and_hold(town(0)), younger = read_and_hold(town(3));
  build(older, town(3));
  build(younger, town(0));

  const Duration began = stage.world.now();
  const auto land_older = [&] { EXPECT_EQ(stage.ask(2, check::post(older + "/commit")).status, 200); };
  EXPECT_EQ(stage.ask(1, check::post(younger + "/commit"), land_older).status, 409);
  EXPECT_LT(stage.world.now() - began, 1s);
}

// It waits in vain to tell the catalogue that an earlier deletion is now fenced, and then for the count.
TEST(Waits, APatchIsAnsweredInTimeWheneverItsNodeIsCutOff) {
  constexpr NodeId kAsked = 6;
  const HttpRequest patch{"PATCH", "/collections/" + check::collection_name("roads"), {}, R"({"title":"a"})"};
  int late_successes = 0;
  for (Duration delay{}; delay < 6ms; delay += 200us) {
    Stage stage({.nodes = kAsked, .settings = {.repair_after = 1h}});
    ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"wells"})")).status, 201);
    const auto cut_off_once_it_is_gone = [&] {
      SimNode& node = stage.cluster.node(kAsked);
      for (bool gone = false; !gone; node.pause(false)) {
        stage.world.run_for(50us);
        node.pause(true);
        gone = stage.ask(1, check::get("/collections/wells/items?limit=0")).status == 404;
      }
      stage.world.isolate(kAsked);
    };
    ASSERT_EQ(stage.ask(kAsked, {"DELETE", "/collections/wells"}, cut_off_once_it_is_gone).status, 504);
    stage.world.heal();
    stage.world.run_for(5s);

    const Duration began = stage.world.now();
    stage.world.after(delay, [&] { stage.world.isolate(kAsked); });
    const int status = stage.ask(kAsked, patch).status;
    const Duration took = stage.world.now() - began;
    ASSERT_LT(took / 1ms, kAnswerWithin / 1ms) << delay / 1us;
    late_successes += status == 200 && took >= kRequestTime;
  }
  EXPECT_GT(late_successes, 0);
}

TEST(ANodeApart, CountsItsWaitsForTheCatalogueAgainstARequestsTime) {
  Stage stage;
  stage.cluster.node(1).crash(Crash::process);
  stage.world.isolate(1);
  stage.cluster.node(1).start();
  const HttpRequest open = check::post("/workspaces", R"({"name":"a","track":{"area":[9,59,11,61]}})");
  const Duration began = stage.world.now();
  EXPECT_EQ(stage.ask(1, check::with_retry_key(open, 1)).status / 100, 5);
  EXPECT_LT((stage.world.now() - began) / 1ms, 9000);
}

}  // namespace
}  // namespace varde::sim
