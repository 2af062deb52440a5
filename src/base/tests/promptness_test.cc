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

TEST(Promptness, ALongSilenceCountsAndSlownessFades) {
  Promptness host;
  host.ask(kNow);
  EXPECT_EQ(host.delay(kNow + 5ms), 0ms);
  EXPECT_GT(host.delay(kNow + 80ms), 60ms);
  host.end(kNow, kNow + 80ms, /*replied=*/false);
  EXPECT_GT(host.delay(kNow + 80ms), 5ms);
  EXPECT_LT(host.delay(kNow + 1min), 1ms);
}

TEST(Promptness, AStandingQueueCountsButOneStallDoesNot) {
  const auto delay_after = [](Duration between_replies) {
    Promptness host;
    Instant now = kNow;
    for (int reply = 0; reply < 100; ++reply, now += between_replies) {
      host.ask(now - 10ms);
      host.end(now - 10ms, now, /*replied=*/true);
    }
    return host.delay(now);
  };
  EXPECT_LT(delay_after(10us), 2ms);
  EXPECT_GT(delay_after(1ms), 8ms);
}

}  // namespace
}  // namespace varde
