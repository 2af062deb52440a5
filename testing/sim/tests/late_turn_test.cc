// Nodes so far apart that a contended commit has time for only a few attempts.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

// The hold ends at one moment after another of the commit's last seconds. A round trip takes 75 ms.
TEST(LateTurn, EndsInACommitOrIn429) {
  std::set<int> statuses;
  for (Duration delay = 0ms; delay < 1500ms; delay += 50ms) {
    SCOPED_TRACE(fmt::format("the commit is sent {} ms after the hold", delay / 1ms));
    Stage stage({.nodes = 6});
    const std::string holder = stage.open_workspace(), lander = stage.open_workspace();
    const Bytes flood = check::transaction_body({}, {river()});
    ASSERT_EQ(stage.ask(1, check::post(lander + "/transactions", flood)).status, 200);
    ASSERT_EQ(stage.ask(1, check::get(holder + check::items_target({.area = town(0)}, 10))).status, 200);
    ASSERT_EQ(stage.ask(1, check::post(holder + "/hold")).status, 200);
    stage.world.network = {25ms, 25ms};
    stage.world.run_for(delay);

    Scope scope;
    const HttpRequest commit = check::with_retry_key(check::post(lander + "/commit"), 1);
    const auto landed = start(stage.cluster.clients(), scope, stage.cluster.send(5, commit, 11s));
    stage.world.run_for(2500ms - delay);
    ASSERT_EQ(stage.ask(1, check::post(holder + "/hold")).status, 200);
    const int status = (*stage.world.run(landed))->status;
    statuses.insert(status);
    EXPECT_EQ(stage.search(1, kValley).document.features.size(), status == 200 ? 1 : 0);
    EXPECT_EQ(stage.ask(2, commit).status, 200);
  }
  EXPECT_THAT(statuses, testing::ElementsAre(200, 429));
}

}  // namespace
}  // namespace varde::sim
