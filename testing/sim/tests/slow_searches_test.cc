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

TEST(SlowSearches, SoIsOneByIdOrByDistance) {
  Stage stage({.nodes = 5, .settings = {.recent_window = 2s}});
  const std::string id = stage.commit(1, {house_in(town(4))}).document.ids.at(0);
  const std::string body = fmt::format(R"({{"name":"w","bbox":[{}]}})", check::format_bbox(town(0)));
  const std::string root = "/workspaces/" + stage.ask(1, check::post("/workspaces", body)).document.id;
  const check::Ref house{house_in(town(4)).ref.layer, id};
  ASSERT_EQ(stage.commit(1, {{check::Write::Op::update, house, {.fields = {2}}, 1}}).status, 200);
  stage.world.run_for(30s);
  const std::string everything = check::items_target({}, 10);
  const std::string by_id = everything.substr(0, everything.find('?')) + "/" + id;
  stage.for_each_env([](SimEnv& env) { env.send_delay = 200ms; });
  for (NodeId node = 1; node <= 5; ++node) {
    for (const std::string& target : {by_id, everything + "&near=0,0"}) {
      const Answered page = stage.ask(node, check::get(root + target));
      EXPECT_EQ(page.status, 410) << target << ": " << page.body;
    }
  }
}

// Measuring large features takes other threads, which are slow here.
TEST(SlowSearches, AFirstPageMayOutlastTheWindow) {
  Stage stage({.nodes = 1, .settings = {.recent_window = 1s}});
  std::vector<std::string> vertices;
  for (int i = 0; i < 30'000; ++i)
    vertices.push_back(fmt::format("[{},{}]", 10 + i * 1e-7, 60 + i % 7 * 1e-6));
  const std::string items = "/collections/" + check::collection_name("roads") + "/items";
  const Bytes road = fmt::format(
      R"({{"type":"Feature","properties":{{}},"geometry":{{"type":"LineString","coordinates":[{}]}}}})",
      fmt::join(vertices, ","));
  for (int copy = 0; copy < 10; ++copy)
    ASSERT_EQ(stage.cluster.call(1, check::post(items, road))->status, 201);
  const std::string workspace = stage.open_workspace();
  stage.world.run_for(100ms);
  stage.for_each_env([](SimEnv& env) { env.job_time = 500ms; });
  for (const std::string& root : {workspace, std::string()}) {
    const Duration began = stage.world.now();
    const HttpResponse page = *stage.cluster.call(1, check::get(root + items + "?near=10,60&limit=11"));
    EXPECT_EQ(page.status, 200) << page.body.substr(0, 200);
    EXPECT_GT(stage.world.now() - began, 2s);
  }
}

}  // namespace
}  // namespace varde::sim
