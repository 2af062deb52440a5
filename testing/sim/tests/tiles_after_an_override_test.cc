// What an override has lost is in no feed, so overviews cannot hear of it as of other changes.
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

class TilesAfterAnOverride : public testing::TestWithParam<size_t> {
 protected:
  int add(NodeId node, double longitude, size_t bytes = 0) {
    const Bytes hut = fmt::format(
        R"({{"type":"Feature","properties":{{"a":"{}"}},"geometry":{{"type":"Point","coordinates":[{},40]}}}})",
        std::string(bytes, 'x'), longitude);
    return stage_.ask(node, check::post("/collections/huts/items", hut)).status;
  }

  Bytes world_tile(NodeId node) {
    const Result<HttpResponse> reply =
        stage_.cluster.call(node, check::get("/collections/huts/tiles/WebMercatorQuad/0/0/0"));
    return reply && reply->status == 200 ? reply->body : "";
  }

  // It stays in use meanwhile.
  Bytes world_tile_after(Duration time, NodeId node) {
    for (; time > 0s; time -= 10s) {
      world_tile(node);
      stage_.world.run_for(10s);
    }
    return world_tile(node);
  }

  Stage stage_{{.nodes = 7, .settings = {.repair_after = 24h}}};
};

TEST_P(TilesAfterAnOverride, LackWhatItHasLost) {
  ASSERT_EQ(stage_.ask(1, check::post("/collections", R"({"id":"huts"})")).status, 201);
  for (int i = 0; i < 80; ++i) ASSERT_EQ(add(1, -99 + i * 0.01, 50'000), 201);
  std::vector<NodeId> team = stage_.shard_of(0).replicas;
  std::swap(team[0], team[GetParam()]);
  const Bytes before = world_tile_after(10s, team[1]);
  ASSERT_FALSE(before.empty());

  stage_.cluster.node(team[0]).crash(Crash::process);
  stage_.world.run_for(5s);
  ASSERT_EQ(add(team[1], -95), 201);
  ASSERT_GT(world_tile_after(30s, team[1]).size(), before.size());

  for (const NodeId id : {team[1], team[2]}) {
    stage_.cluster.node(id).crash(Crash::power);
    stage_.cluster.node(id).replace_disks();
  }
  for (const NodeId id : team) stage_.cluster.node(id).start();
  for (int round = 0; round < 4; ++round) {
    stage_.world.run_for(5s);
    for (const NodeId id : team)
      stage_.ask(id, check::post(fmt::format("/cluster/nodes/{}/trust-disk", id), R"({"acceptLoss":true})"));
  }
  const Bytes after = world_tile_after(90s, team[0]);
  ASSERT_EQ(stage_.ask(1, check::get("/collections/huts/count")).document.count, 80);
  EXPECT_EQ(after, before);
}

INSTANTIATE_TEST_SUITE_P(Survivors, TilesAfterAnOverride, testing::Range<size_t>(0, 3));

}  // namespace
}  // namespace varde::sim
