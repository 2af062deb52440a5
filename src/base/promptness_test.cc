#include "base/promptness.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

constexpr Instant kNow{1h};

// Of 10,000 searches, by a caller whose quickest reply took `distance`.
std::vector<int> spread(Duration distance, const std::vector<Duration>& delays) {
  ReaderChoice choice;
  choice.note_reply(distance, kNow);
  Random random(1);
  std::vector<int> counts(delays.size());
  for (int i = 0; i < 10'000; ++i) ++counts[choice.choose(delays, random)];
  return counts;
}

TEST(ReaderChoice, ALeaderKeepsAllUnlessItIsClearlySlower) {
  EXPECT_EQ(spread(200us, {1ms, 0ms, 0ms})[0], 10'000);
  EXPECT_EQ(spread(40ms, {55ms, 0ms, 0ms})[0], 10'000);
  EXPECT_EQ(spread(200us, {50ms, 45ms, 60ms})[0], 10'000);
}

TEST(ReaderChoice, TheSlowerALeaderTheLessItGets) {
  int last = 10'000;
  for (const Duration delay : {3ms, 5ms, 10ms, 60ms}) {
    const std::vector<int> counts = spread(200us, {delay, 300us, 300us});
    EXPECT_LT(counts[0], last);
    EXPECT_NEAR(counts[1], counts[2], 400);
    last = counts[0];
  }
  EXPECT_LT(last, 100);
  EXPECT_EQ(spread(200us, {60ms, 80ms, 1ms})[1], 0);
}

TEST(Promptness, SilenceCountsAtOnceAndSlownessFades) {
  Promptness host;
  host.ask(kNow);
  EXPECT_EQ(host.delay(kNow + 80ms), 80ms);
  host.end(kNow, kNow + 80ms, /*replied=*/false);
  EXPECT_GT(host.delay(kNow + 80ms), 5ms);
  EXPECT_LT(host.delay(kNow + 1min), 1ms);
}

}  // namespace
}  // namespace varde
