// Searches that take a good part of the recent window.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

// The search is made twice before it is refused, and only both tries together take half the window.
TEST(SlowSearches, OneOutsideAWorkspacesBoxIsToldThatTheHistoryIsGone) {
  Stage stage({.nodes = 5, .settings = {.recent_window = 2s}});
  const std::string body = fmt::format(R"({{"name":"w","bbox":[{}]}})", check::format_bbox(town(0)));
  const std::string root = "/workspaces/" + stage.ask(1, check::post("/workspaces", body)).document.id;
  stage.world.run_for(30s);
  stage.for_each_env([](SimEnv& env) { env.send_delay = 100ms; });
  Duration longest{};
  for (NodeId node = 1; node <= 5; ++node) {
    const Duration began = stage.world.now();
    const Answered page = stage.ask(node, check::get(root + check::items_target({.area = town(4)}, 10)));
    EXPECT_EQ(page.status, 410) << page.body;
    longest = std::max(longest, stage.world.now() - began);
  }
  EXPECT_GT(longest, 1s);
}

}  // namespace
}  // namespace varde::sim
