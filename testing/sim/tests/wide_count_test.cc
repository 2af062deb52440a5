#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

TEST(WideFeatures, AreCountedInLinearTime) {
  Stage stage;
  ASSERT_EQ(stage.ask(1, check::post("/collections", R"({"id":"pairs"})")).status, 201);
  Random random(1);
  const auto place = [&] {
    return fmt::format("[6.{:06},58.{:06}]", random.below(1'000'000), random.below(1'000'000));
  };
  size_t stored = 0;
  const auto cost_of_counting = [&](size_t features) {
    while (stored < features) {
      std::string body = R"({"writes":[)";
      for (int i = 0; i < 1000; ++i, ++stored) {
        body += R"({"op":"insert","collection":"pairs","feature":{"type":"Feature","properties":{},)"
                R"("geometry":{"type":"MultiPoint","coordinates":[)" +
                place() + "," + place() + "]}}},";
      }
      body.back() = ']';
      EXPECT_EQ(stage.cluster.call(1, check::post("/transactions", body + "}"))->status, 200);
    }
    stage.world.run_for(2s);
    const Duration before = effort.total;
    EXPECT_EQ(stage.ask(2, check::get("/collections/pairs/count")).document.count, features);
    return (effort.total - before) / 1us;
  };
  const int64_t few = cost_of_counting(15'000);
  EXPECT_LT(cost_of_counting(45'000), 4 * few);
}

}  // namespace
}  // namespace varde::sim
