#include "base/promptness.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

constexpr Instant kNow{1h};

// Of 10,000 searches, by a caller whose quickest reply took `distance`.
std::vector<int> spread(Duration distance, const std::vector<Duration>& delays,
                        std::vector<StatedLoad> loads = {}, bool popular = true) {
  loads.resize(delays.size());
  std::vector<ReaderChoice::Replica> replicas;
  for (size_t i = 0; i < delays.size(); ++i) replicas.push_back({delays[i], loads[i]});
  ReaderChoice choice;
  choice.note_reply(distance, kNow);
  Random random(1);
  std::vector<int> counts(delays.size());
  for (int i = 0; i < 10'000; ++i) ++counts[choice.choose(replicas, popular, random)];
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

std::vector<int> spread_by(const std::vector<StatedLoad>& loads) {
  return spread(200us, {300us, 300us, 300us}, loads, /*popular=*/false);
}

TEST(ReaderChoice, ALeaderKeepsAllWhileItHasRoomOrNoFollowerHasMore) {
  EXPECT_EQ(spread_by({60, 0, 0})[0], 10'000);
  EXPECT_EQ(spread_by({95, 90, 100})[0], 10'000);
}

TEST(ReaderChoice, TheBusierALeaderTheLessItGetsButNeverNothing) {
  int last = 10'000;
  for (const StatedLoad load : {65, 70, 80, 100}) {
    const std::vector<int> counts = spread_by({load, 0, 0});
    EXPECT_LT(counts[0], last);
    EXPECT_NEAR(counts[1], counts[2], 400);
    last = counts[0];
  }
  EXPECT_NEAR(last, 1000, 200);
  EXPECT_EQ(spread_by({90, 85, 0})[1], 0);
}

TEST(ReaderChoice, StandingReadersHelpOnlyWhereFollowersAreNotEnough) {
  const auto helpers = [](std::vector<StatedLoad> loads) {
    const std::vector<int> counts = spread(200us, std::vector<Duration>(12, 300us), std::move(loads), false);
    EXPECT_GT(counts[0], 800);
    return std::ranges::count_if(counts, [](int count) { return count > 0; }) - 1;
  };
  EXPECT_EQ(helpers({68}), 2);
  EXPECT_EQ(helpers({78}), 6);
  EXPECT_EQ(helpers({95}), 11);
  EXPECT_GT(spread(200us, std::vector<Duration>(12, 300us), {68, 90, 90}, false)[3], 1000);
}

TEST(ReaderChoice, AnIdleFollowerThatIsFarOrSilentGetsNothing) {
  EXPECT_EQ(spread(200us, {1ms, 30ms, 1s}, {100, 0, 0})[0], 10'000);
}

TEST(ReaderChoice, ASwampedLeaderOfAPopularShardGetsLessThanItsSwampedCopies) {
  const std::vector<int> counts = spread(200us, {20ms, 80ms, 80ms}, {100, 100, 97});
  EXPECT_LT(counts[0], 1500);
  EXPECT_NEAR(counts[1], counts[2], 400);
  EXPECT_EQ(spread(200us, {20ms, 80ms, 1s}, {100, 100, 0})[2], 0);
}

TEST(ReaderChoice, EquallyBusyVotersThatKeepUpDoNotSwapSearches) {
  const std::vector<int> counts = spread(200us, {2ms, 2ms, 2ms}, {97, 97, 97});
  EXPECT_EQ(counts[1] + counts[2], 0);
}

TEST(ReaderChoice, NobodyHedgesSoonWithASwampedHost) {
  EXPECT_GT(ReaderChoice().hedge_after(1ms, 100), 10 * ReaderChoice().hedge_after(1ms, 80));
}

TEST(Promptness, AStatedLoadIsForgotten) {
  Promptness host;
  host.note_load(90, kNow);
  EXPECT_EQ(host.load(kNow + 1s), 90);
  EXPECT_EQ(host.load(kNow + 5s), 0);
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
