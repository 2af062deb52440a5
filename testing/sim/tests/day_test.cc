#include "sim/day.h"

#include <gtest/gtest.h>

namespace varde::sim {
namespace {

DayResult play(DayOptions options) {
  options.nodes = 6;
  options.features = 1'000'000;
  options.seconds = 3;
  options.spread = 0;
  const Result<DayResult> result = play_day(options, [](const std::string&) {});
  EXPECT_TRUE(result) << result.error().detail;
  return result ? *result : DayResult{};
}

TEST(Day, ReplaysUnderASeed) {
  const DayResult first = play({.rate = 1000});
  EXPECT_EQ(first.whole.failed, 0);
  EXPECT_GT(first.whole.fixes.count, 200);
  EXPECT_EQ(play({.rate = 1000}).trace_hash, first.trace_hash);
  EXPECT_NE(play({.seed = 2, .rate = 1000}).trace_hash, first.trace_hash);
}

TEST(Day, SlowerProcessorsAreBusierAndAnswerLater) {
  const DayResult fast = play({.rate = 300}), slow = play({.rate = 300, .speed = 0.5});
  EXPECT_NEAR(slow.mean_busy / fast.mean_busy, 2, 0.2);
  EXPECT_GT(slow.whole.searches.quantile(0.5), fast.whole.searches.quantile(0.5) * 3 / 2);
}

}  // namespace
}  // namespace varde::sim
