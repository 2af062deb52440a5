// A figure may be quick to trace and still cross very many of a canvas's cells.
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

constexpr int kZigzags = 100;
constexpr Duration kJobTime = 5ms;

// In simulated time, where the loop's work is free and only jobs on other threads are slow.
Duration time_for_an_overview_of_zigzags(double width) {
  Stage stage({.nodes = 1});
  EXPECT_EQ(stage.ask(1, check::post("/collections", R"({"id":"tracks"})")).status, 201);
  std::string corners = "[0,0]";
  for (int i = 1; i < 360; ++i) corners += fmt::format(",[{},{}]", (i % 2 - 0.5) * width, i / 10.0);
  const Bytes zigzag = fmt::format(
      R"({{"type":"Feature","properties":{{"a":"{}"}},"geometry":{{"type":"LineString","coordinates":[{}]}}}})",
      std::string(20'000, 'x'), corners);
  for (int i = 0; i < kZigzags; ++i)
    EXPECT_EQ(stage.ask(1, check::post("/collections/tracks/items", zigzag)).status, 201);

  stage.for_each_env([](SimEnv& env) { env.job_time = kJobTime; });
  const Duration began = stage.world.now();
  const Result<HttpResponse> tile =
      stage.cluster.call(1, check::get("/collections/tracks/tiles/WebMercatorQuad/0/0/0"));
  EXPECT_TRUE(tile && tile->status == 200);
  return stage.world.now() - began;
}

TEST(CostlyMarks, AreMadeOnAnotherThread) {
  constexpr Duration kAJobForEach = kZigzags * kJobTime / 2;  // A job takes up to its time.
  EXPECT_LT(time_for_an_overview_of_zigzags(1), kAJobForEach);
  EXPECT_GT(time_for_an_overview_of_zigzags(340), kAJobForEach);
}

}  // namespace
}  // namespace varde::sim
