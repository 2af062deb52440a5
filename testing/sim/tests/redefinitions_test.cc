// A landing among distant nodes, while collections are redefined more often than it can be planned.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

Task<> keep_remaking(Cluster& cluster, std::string name) {
  for (;;) {
    HttpRequest make = check::post("/collections", fmt::format(R"({{"id":"{}"}})", name));
    std::ignore = co_await cluster.send(0, std::move(make), 10s);
    HttpRequest remove{"DELETE", "/collections/" + name};
    std::ignore = co_await cluster.send(0, std::move(remove), 10s);
  }
}

TEST(Redefinitions, OfOtherCollectionsDoNotStarveALanding) {
  Stage stage({.nodes = 6});
  const std::string root = stage.open_workspace();
  const Bytes body = check::transaction_body({}, {river()});
  ASSERT_EQ(stage.ask(1, check::post(root + "/transactions", body)).status, 200);
  stage.world.network = {5ms, 5ms};
  Scope remaking;
  for (int other = 0; other < 2; ++other) {
    remaking.spawn(keep_remaking(stage.cluster, fmt::format("other{}", other)));
    stage.world.run_for(37ms);
  }
  stage.world.run_for(1s);

  const Duration began = stage.world.now();
  const Answered landed = stage.ask(2, check::with_retry_key(check::post(root + "/commit"), 1));
  EXPECT_EQ(landed.status, 200) << landed.body;
  EXPECT_LT(stage.world.now() - began, 2s);
  EXPECT_THAT(stage.search(3, kValley).document.features, testing::SizeIs(1));
}

}  // namespace
}  // namespace varde::sim
