// Overviews of wide tiles: whom they ask, and what they say while a shard cannot be asked.
#include <gtest/gtest.h>

#include "base/numbers.h"
#include "shard/protocol/changes.h"
#include "shard/protocol/messages.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

class WideTiles : public testing::TestWithParam<uint64_t> {
 protected:
  struct Seen {
    int status = 0;
    Bytes bytes;
    Timestamp as_of{};
    double lag = 0;
  };

  // Two crowds far apart, each too heavy to be drawn on request, and many shards between them.
  void SetUp() override {
    cut_finely();
    ASSERT_EQ(stage_.ask(1, check::post("/collections", R"({"id":"huts"})")).status, 201);
    for (int i = 0; i < 80; ++i) ASSERT_TRUE(add(1, i % 2 == 0 ? -99 + i * 0.01 : 99 - i * 0.01, 50'000));
    stage_.world.run_for(30s);
  }

  void cut_finely() {  // Empty shards merge again within minutes.
    std::vector<Key> cuts;
    for (int longitude = -100; longitude < 100; longitude += 2)
      cuts.push_back(key_of({to_grid(longitude), to_grid(40)}));
    ASSERT_EQ(stage_.ask(1, split_request(cuts)).status, 204);
  }

  std::optional<Timestamp> add(NodeId node, double longitude, size_t bytes = 0) {
    const Bytes hut = fmt::format(
        R"({{"writes":[{{"op":"insert","collection":"huts","feature":{{"type":"Feature","properties":{{"a":"{}"}},)"
        R"("geometry":{{"type":"Point","coordinates":[{},40]}}}}}}]}})",
        std::string(bytes, 'x'), longitude);
    return stage_.ask(node, check::post("/transactions", hut)).document.commit;
  }

  Seen world_tile(NodeId node) { return tile(node, "0/0/0"); }

  Seen tile(NodeId node, const std::string& place) {
    const Result<HttpResponse> reply =
        stage_.cluster.call(node, check::get("/collections/huts/tiles/WebMercatorQuad/" + place));
    if (!reply) return {};
    return {reply->status, reply->body,
            Timestamp{parse_hex(find_header(reply->headers, "varde-overview")).value_or(0)},
            parse_number<double>(find_header(reply->headers, "varde-lag")).value_or(-1)};
  }

  Stage stage_{{.nodes = 5, .settings = {.repair_after = 1h}}, GetParam()};
};

TEST_P(WideTiles, NeitherATileNorARoundVisitsShardsThatHaveNotChanged) {
  const Seen first = world_tile(1);
  ASSERT_EQ(first.status, 200);
  stage_.world.run_for(2min);
  cut_finely();
  stage_.world.run_for(10s);
  const Timestamp before = world_tile(1).as_of;
  size_t visits = 0;
  stage_.world.watch = [&](HostId, HostId, BytesView message) {
    visits += std::set{SearchRequest::kVerb, ChangesRequest::kVerb, FetchRequest::kVerb}.count(
        Decoder(message).read<Verb>());
  };
  stage_.world.run_for(15s);
  const Seen later = world_tile(2);
  EXPECT_EQ(visits, 0) << stage_.cluster.shards(1).size() << " shards";
  EXPECT_EQ(later.bytes, first.bytes);
  EXPECT_GT(later.as_of, before + 8s);
  stage_.world.watch = nullptr;
}

// Each hut is in a cell of its own, so a tile that has more of them is longer.
TEST_P(WideTiles, ATileHasEveryCommitThatItClaimsWhileNodesAreCutOff) {
  Random random(GetParam());
  std::map<Timestamp, size_t> huts_by{{kNever, 0}};
  const size_t empty = world_tile(1).bytes.size();
  size_t answers = 0;
  for (int step = 0; step < 30; ++step) {
    const NodeId node = 1 + random.next() % 5;
    if (const std::optional<Timestamp> at = add(node, -90 + 6 * step)) huts_by.emplace(*at, huts_by.size());
    // With two away, some shards have no majority.
    for (uint64_t away = random.next() % 3; away > 0; --away) stage_.world.isolate(1 + random.next() % 5);
    stage_.world.run_for(random.between(1s, 70s));
    if (const Seen seen = world_tile(node); seen.status == 200) {
      ++answers;
      EXPECT_GE(seen.bytes.size(), empty + 2 * std::prev(huts_by.upper_bound(seen.as_of))->second) << step;
    }
    stage_.world.heal();
    stage_.world.run_for(10s);
  }
  stage_.world.run_for(1min);
  const Seen last = world_tile(1);
  EXPECT_GT(answers, 10);
  EXPECT_GE(last.as_of, huts_by.rbegin()->first);
  EXPECT_GE(last.bytes.size(), empty + 2 * huts_by.rbegin()->second);
  EXPECT_LT(last.lag, 60);
}

// Rounds end with the node that was asked, and distant nodes then take seconds over a renewal.
TEST_P(WideTiles, AnOldPictureIsNotShownWhileItsRenewalTakesLong) {
  for (const NodeId asked : {1, 2}) {
    ASSERT_EQ(world_tile(asked).status, 200);
    stage_.cluster.node(asked).crash(Crash::process);
    stage_.cluster.node(asked).start();
    stage_.world.run_for(2min);
    const std::optional<Timestamp> added = add(3, 6 * asked);
    stage_.world.run_for(61s);
    stage_.for_each_env([](SimEnv& env) { env.send_delay = 150ms; });
    Seen seen = world_tile(asked);
    for (int repeat = 0; repeat < 20 && seen.status == 503; ++repeat) seen = world_tile(asked);
    ASSERT_EQ(seen.status, 200);
    EXPECT_GE(seen.as_of, added.value());
    stage_.for_each_env([](SimEnv& env) { env.send_delay = 0s; });
    stage_.cluster.node(asked).crash(Crash::process);
    stage_.cluster.node(asked).start();
    stage_.world.run_for(10s);
  }
}

TEST_P(WideTiles, ShardsWithoutAMajorityDoNotHoldUpOtherTowns) {
  constexpr std::array kTowns{-75, -50, -30, -10, 10, 30, 50, 75};
  for (const int town : kTowns) {
    for (int i = 0; i < 34; ++i) ASSERT_TRUE(add(1, town + i * 0.002, 50'000));
  }
  cut_finely();
  stage_.world.run_for(30s);
  ASSERT_EQ(world_tile(1).status, 200);
  stage_.world.isolate(4);
  stage_.world.isolate(5);
  size_t checked = 0;
  for (const Duration end = stage_.world.now() + 4min; stage_.world.now() < end; stage_.world.run_for(5s)) {
    for (const int town : kTowns) {
      const int column = (town + 180) * 256 / 360;
      const std::string count = fmt::format("/collections/huts/count?bbox={},39.8,{},41.1",
                                            column * 360. / 256 - 180.1, (column + 1) * 360. / 256 - 179.9);
      if (stage_.ask(1, check::get(count)).status != 200) continue;
      const Seen seen = tile(1, fmt::format("8/96/{}", column));
      EXPECT_EQ(seen.status, 200) << town;
      EXPECT_LT(seen.lag, 60) << town;
      ++checked;
      add(1, town + 0.1);
    }
  }
  EXPECT_GT(checked, 3);
}

INSTANTIATE_TEST_SUITE_P(Seeds, WideTiles, testing::Values(1, 2, 3));

}  // namespace
}  // namespace varde::sim
