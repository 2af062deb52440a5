// A request that waits for one shard, and then for another, is still answered within ten seconds.
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

class WaitsInTurn : public testing::Test {
 protected:
  // Returns a town whose shard has then lost its majority, and shares none with the one that is late.
  int32_t delay_one_shard_and_stop_another(const std::vector<NodeId>& late, Duration delay = 7s) {
    int32_t index = kTowns;
    std::vector<NodeId> victims;
    while (victims.size() < 2) {
      VARDE_CHECK(index > 0);
      victims = stage_.shard_of(--index).replicas;
      for (const NodeId id : late) std::erase(victims, id);
    }
    for (const NodeId id : {victims[0], victims[1]}) stage_.cluster.node(id).crash(Crash::process);
    for (const NodeId id : {late[1], late[2]}) {
      stage_.cluster.node(id).pause(true);
      stage_.world.after(delay, [this, id] { stage_.cluster.node(id).pause(false); });
    }
    stage_.world.run_for(2s);
    return index;
  }
  void expect_a_refusal_in_time(NodeId node, const std::string& target) {
    const Duration began = stage_.world.now();
    EXPECT_EQ(stage_.ask(node, check::get(target)).status, 503);
    EXPECT_LT(stage_.world.now() - began, 10s);
  }
  std::string open_for_gdal(NodeId node) {
    EXPECT_EQ(stage_.commit(node, std::vector(2, house_in(town(0)))).status, 200);
    const std::string described = stage_.ask(node, check::get("/gdal" + roads_)).body;
    const size_t link = described.find("/gdal/opened/");
    std::string opened = described.substr(link, described.find('"', link) - link);
    EXPECT_EQ(stage_.ask(node, check::get(opened + "/schema?profile=geojson")).status, 200);
    return opened;
  }

  Stage stage_{{.nodes = 9, .settings = {.repair_after = 1h}}};
  const std::string roads_ = "/collections/" + check::collection_name("roads");
  const std::vector<NodeId> off_the_map_ = stage_.cluster.shards(1).back().replicas;
};

TEST_F(WaitsInTurn, ForTheBaseOfAWorkspaceAndThenACollectionThatWasMadeAnew) {
  ASSERT_EQ(stage_.ask(1, {"DELETE", roads_}).status, 204);
  const std::string roads = fmt::format(R"({{"id":"{}"}})", check::collection_name("roads"));
  ASSERT_EQ(stage_.ask(1, check::post("/collections", roads)).status, 201);
  const std::string workspace = stage_.open_workspace();
  const int32_t index = delay_one_shard_and_stop_another(off_the_map_);
  expect_a_refusal_in_time(off_the_map_[0], workspace + check::items_target({.area = town(index)}, 10));
}

TEST_F(WaitsInTurn, ForTheNotesOfAnOpeningAndThenABox) {
  const std::string opened = open_for_gdal(off_the_map_[1]);
  ASSERT_EQ(stage_.ask(off_the_map_[1], check::get(opened + "/items?limit=1")).status, 200);
  const int32_t index = delay_one_shard_and_stop_another(off_the_map_);
  expect_a_refusal_in_time(off_the_map_[0],
                           opened + check::items_target({.area = town(index)}, 10).substr(roads_.size()));
}

class AnyRoute : public WaitsInTurn, public testing::WithParamInterface<const char*> {};

TEST_P(AnyRoute, IsAnsweredInTime) {
  const std::string workspace = stage_.open_workspace();
  for (int32_t index = 0; index < kTowns; ++index)
    ASSERT_EQ(stage_.ask(1, check::get(workspace + check::items_target({.area = town(index)}, 10))).status,
              200);
  const std::string opened = open_for_gdal(off_the_map_[1]);
  const std::string line = fmt::format(fmt::runtime(GetParam()), workspace, roads_, opened);
  delay_one_shard_and_stop_another(off_the_map_, 9740ms);
  const size_t space = line.find(' ');
  const Duration began = stage_.world.now();
  const Answered answer =
      stage_.ask(off_the_map_[0], check::with_retry_key({line.substr(0, space), line.substr(space + 1)}, 1));
  EXPECT_TRUE(answer.status / 100 == 2 || answer.status == 503) << answer.status << answer.body;
  EXPECT_LT(stage_.world.now() - began, 10s);
}

INSTANTIATE_TEST_SUITE_P(
    WaitsInTurn, AnyRoute,
    testing::Values("GET {0}", "GET {0}{1}", "GET {0}{1}/schema", "GET {0}{1}/queryables", "GET {0}{1}/count",
                    "GET {0}/dependencies", "DELETE {0}/dependencies", "GET {0}/conflicts", "POST {0}/hold",
                    "DELETE {0}/hold", "POST {0}/commit", "DELETE {0}", "GET {0}/qgis{1}/items",
                    "GET {0}/qgis{1}/schema", "GET {0}/gdal{1}/items", "GET {0}/gdal{1}",
                    "GET {2}/schema?profile=geojson", "GET {0}/changes", "GET {0}/collections",
                    "GET {0}/qgis{1}", "GET {0}/gdal/collections", "GET /workspaces",
                    "GET {0}{1}/tiles/WebMercatorQuad/0/0/0", "GET {0}{1}/tiles/WebMercatorQuad"));

TEST(TimeLimit, NeverSaysOfACommitThatNothingWasWritten) {
  int written_in_doubt = 0;
  for (Duration head_start = 50us; head_start < 3ms; head_start += 100us) {
    Stage stage({.nodes = 5});
    const NodeId node = stage.shard_of(0).leader % 5 + 1;
    const Answered answer = stage.commit(node, {house_in(town(0))}, {}, [&] {
      stage.world.run_for(head_start);
      stage.cluster.node(node).pause(true);
      stage.world.run_for(10s);
      stage.cluster.node(node).pause(false);
    });
    stage.world.run_for(10s);
    const bool is_written = stage.search(node, town(0)).body.find("coordinates") != std::string::npos;
    if (answer.status != 504) EXPECT_EQ(answer.status == 200, is_written) << answer.body;
    written_in_doubt +=
        is_written && answer.body.find("may not have taken effect") != std::string::npos ? 1 : 0;
  }
  EXPECT_GT(written_in_doubt, 0);
}

}  // namespace
}  // namespace varde::sim
