// A node hears of a deletion only while it works on a read that was sent after the acknowledgement. What it
// looked up at first is then older than its copy of the catalogue. Every route is tried, also future ones.
#include <gmock/gmock.h>

#include <regex>

#include "api/routes.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

class UnheardDeletion : public testing::TestWithParam<std::tuple<NodeId, NodeId, bool>> {
 protected:
  void SetUp() override {
    const Bytes collection =
        R"({"id":"huts","title":"SECRET","ids":"client","tiles":[{"fields":["SECRET"]}]})";
    ASSERT_EQ(stage_.ask(1, check::post("/collections", collection)).status, 201);
    // Enough that the world's tile comes from an overview.
    for (int id = 0; id < 80; ++id) {
      const Bytes hut = fmt::format(R"({{"type":"Feature","id":{},"properties":{{"SECRET":1,"text":"{}"}},)"
                                    R"("geometry":{{"type":"Point","coordinates":[10,60]}}}})",
                                    id, std::string(50'000, 'x'));
      ASSERT_EQ(stage_.ask(1, check::post("/collections/huts/items", hut)).status, 201);
    }
  }

  static std::vector<std::string> reads() {
    std::vector<std::string> paths;
    for (const api::Route& route : api::routes()) {
      const std::string path =
          std::regex_replace(std::string(route.path), std::regex(R"(\{collectionId\})"), "huts");
      if (route.method == "GET" && path.starts_with("/collections/"))
        paths.push_back(std::regex_replace(path, std::regex(R"(\{\w+\})"), "0"));
    }
    return paths;
  }

  Stage stage_{{.settings = {.repair_after = 24h}}};
};

TEST_P(UnheardDeletion, IsHeededByEveryRead) {
  const auto [asked, step, has_successor] = GetParam();
  const NodeId other = (asked + step - 1) % 3 + 1;
  bool has_overview = false;
  for (const std::string& path : reads()) {
    const Result<HttpResponse> reply = stage_.cluster.call(asked, check::get(path));
    ASSERT_EQ(reply->status, 200) << path;
    has_overview |= !find_header(reply->headers, "varde-overview").empty();
  }
  ASSERT_TRUE(has_overview);

  stage_.world.isolate(asked);
  stage_.world.run_for(3s);
  ASSERT_EQ(stage_.ask(other, {"DELETE", "/collections/huts"}).status, 204);
  if (has_successor)
    ASSERT_EQ(stage_.ask(other, check::post("/collections", R"({"id":"huts"})")).status, 201);
  stage_.world.heal();
  stage_.cluster.node(other).pause(true);  // It may keep the overview, or lead the shard.
  Scope scope;
  std::map<std::string, Future<Result<HttpResponse>>> replies;
  for (const std::string& path : reads())
    replies.emplace(
        path, start(stage_.cluster.clients(), scope, stage_.cluster.send(asked - 1, check::get(path), 15s)));
  stage_.world.run_for(2s);
  stage_.cluster.node(other).pause(false);

  for (const auto& [path, future] : replies) {
    const HttpResponse reply = *stage_.world.run(future).value();
    EXPECT_THAT(reply.body, testing::Not(testing::HasSubstr("SECRET"))) << path;
    if (!has_successor) EXPECT_THAT(reply.status, testing::AnyOf(404, 410, 503)) << path;
  }
}

INSTANTIATE_TEST_SUITE_P(Nodes, UnheardDeletion,
                         testing::Combine(testing::Values<NodeId>(1, 2, 3), testing::Values<NodeId>(1, 2),
                                          testing::Bool()));

}  // namespace
}  // namespace varde::sim
