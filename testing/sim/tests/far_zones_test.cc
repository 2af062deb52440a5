// With the leaders in one zone, a request crosses between zones few times, wherever it arrives.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr Duration kRoundTrip = 30ms;
constexpr NodeId kNear = 1, kFar = 2;

class FarZones : public testing::Test {
 protected:
  FarZones() {
    HttpRequest patch = check::post("/cluster/settings", R"({"leaderZone":"zone1"})");
    patch.method = "PATCH";
    EXPECT_EQ(stage_.ask(1, patch).status, 200);
    stage_.world.distance = [](NodeId a, NodeId b) { return a % 3 == b % 3 ? 0ms : kRoundTrip / 2; };
    const auto is_led_there = [](const ShardState& shard) { return shard.leader % 3 == 1; };
    for (const Duration end = stage_.world.now() + 5min; stage_.world.now() < end; stage_.world.run_for(5s)) {
      if (std::ranges::all_of((*stage_.cluster.run(stage_.cluster.survey(1, 1s)))->shards, is_led_there))
        return;
    }
    ADD_FAILURE() << "the leaders did not gather";
  }

  HttpRequest keyed(HttpRequest request) { return check::with_retry_key(std::move(request), ++keys_); }
  HttpRequest insert(const std::string& root) {
    return keyed(check::post(root + "/transactions", check::transaction_body({}, {house_in(town(1))})));
  }
  int64_t round_trips(NodeId node, HttpRequest request) {
    const Duration began = stage_.world.now();
    const Answered reply = stage_.ask(node, std::move(request));
    EXPECT_EQ(reply.status, 200) << reply.body;
    return (stage_.world.now() - began) / kRoundTrip;
  }
  int64_t round_trips_to_land(NodeId node) {
    const std::string root = stage_.open_workspace();
    EXPECT_EQ(stage_.ask(node, check::get(root + check::items_target({.area = town(1)}, 100))).status, 200);
    round_trips(node, insert(root));
    EXPECT_EQ(stage_.ask(node, check::get(root + "/conflicts")).status, 200);
    return round_trips(node, keyed(check::post(root + "/commit")));
  }

  Stage stage_{{.nodes = 6, .zones = 3}};
  uint64_t keys_ = 0;
};

TEST_F(FarZones, ACommitAtAFarNodeTakesOneRoundTripMore) {
  EXPECT_LE(round_trips_to_land(kNear), 3);
  EXPECT_LE(round_trips_to_land(kFar), 4);
}

TEST_F(FarZones, AWriteLandsOnceIfTheZoneFreezesWithIt) {
  for (const Duration after : {5ms, 20ms, 50ms}) {
    const size_t before = stage_.search(kFar, town(1)).document.features.size();
    const auto pause = [&](bool paused) {
      for (const NodeId node : {1, 4}) stage_.cluster.node(node).pause(paused);
    };
    const auto freeze = [&] {
      stage_.world.run_for(after);
      pause(true);
    };
    EXPECT_EQ(stage_.ask(kFar, insert(""), freeze).status, 200);
    pause(false);
    stage_.world.run_for(40s);
    EXPECT_EQ(stage_.search(kFar, town(1)).document.features.size(), before + 1);
  }
}

using OpenFarZones = FarZones;

TEST_F(OpenFarZones, ASearchWithoutATokenTakesOneRoundTrip) {
  int64_t most = 0;
  for (int32_t index = 0; index < 40; ++index) {
    for (NodeId node = 1; node <= 6; ++node) {
      const HttpRequest search = check::get(check::items_target({.area = town(index % kTowns)}, 100));
      most = std::max(most, round_trips(node, search));
    }
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(most, 1), "most");
}

}  // namespace
}  // namespace varde::sim
