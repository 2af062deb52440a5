#include "catalog/long_history.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace varde {
namespace {

Duration distance(Timestamp a, Timestamp b) { return std::chrono::abs(Duration(raw(a) - raw(b))); }

// One host's clocks, and the eras that it would log.
class Dates : public testing::Test {
 protected:
  void pass(Duration time) {
    now_ = now_ + time;
    wall_ = wall_ + time;
    at_ += time;
  }
  void leap(Duration length) {
    leaps_.push_back({now_, now_ + length, at_});
    now_ = now_ + length;
  }
  void tick() {
    while (const std::optional<Era> era = history_.next_era({now_, wall_, at_, leaps_})) history_.begin(*era);
  }
  void commit_for(Duration time) {
    for (; time > 0s; time -= 100ms) {
      commits_.emplace_back(now_, wall_ + wall_error_);
      pass(100ms);
    }
  }
  void set_wall_back(Duration error) { wall_ = wall_ - error + std::exchange(wall_error_, error); }
  void expect_true_dates() {
    for (const auto& [at, date] : commits_) {
      ASSERT_LE(distance(history_.date_of(at), date), 1s);
      const auto shown = std::ranges::upper_bound(commits_, history_.time_of(date), {}, &Commit::first);
      ASSERT_NE(shown, commits_.begin());
      ASSERT_LE(distance(std::prev(shown)->second, date), 1s);
    }
  }

  using Commit = std::pair<Timestamp, Timestamp>;  // With its true date.
  LongHistory history_;
  Timestamp now_ = kNever + 100'000h, wall_ = now_;
  Duration wall_error_{};
  Instant at_;
  std::vector<ClusterClock::Leap> leaps_{{now_, now_, at_}};
  std::vector<Commit> commits_;
};

TEST_F(Dates, StayTrueHoweverLateALeapIsLogged) {
  for (const Duration delay : {0s, 1s, 8s}) {
    commit_for(5s);
    leap(6s);
    commit_for(delay);
    tick();
  }
  commit_for(5s);
  expect_true_dates();
}

TEST_F(Dates, StayTrueThroughTwoLeapsBetweenTicks) {
  for (const Duration length : {30s, 6s}) {
    commit_for(4s);
    leap(length);
  }
  commit_for(4s);
  tick();
  expect_true_dates();
}

TEST_F(Dates, StayWellWithinASecondThroughShortLeaps) {
  for (const Duration length : {900ms, 400ms, 990ms}) {
    leap(length);
    commit_for(3s);
    tick();
    EXPECT_LE(distance(history_.date_of(now_), wall_), 250ms);
  }
  expect_true_dates();
}

TEST_F(Dates, AreTrueOfACommitThatGoesBackIntoALeap) {
  commit_for(5s);
  leap(8s);
  tick();
  EXPECT_LE(distance(history_.date_of(now_ - 1s), wall_), 1s);
}

TEST_F(Dates, AreTrueAgainOnceASlowWallClockIsPutRight) {
  commit_for(5s);
  set_wall_back(1h);
  tick();
  commit_for(3s);
  set_wall_back(0s);
  tick();
  commit_for(3s);
  expect_true_dates();
}

TEST_F(Dates, OfEarlierCommitsAreTrueAfterASlowWallClockAndALeap) {
  commit_for(5s);
  leap(3s);
  tick();
  commit_for(5s);
  set_wall_back(1h);
  tick();
  for (int leaps = 0; leaps < 2; ++leaps) {
    pass(2s);
    leap(2s);
    tick();
  }
  set_wall_back(0s);
  tick();
  commit_for(3s);
  expect_true_dates();
}

TEST_F(Dates, ThatASmallStepOfTheWallClockSkipsAreNotTakenIntoALeap) {
  leap(1h);
  tick();
  commit_for(5s);
  const Timestamp before = now_;
  wall_ = wall_ + 2s;
  tick();
  EXPECT_LE(distance(history_.time_of(wall_ - 1s), before), 1ms);
}

TEST_F(Dates, AreMendedAfterLeapsThatTheCatalogueWasDownFor) {
  for (const Duration length : {30s, 6s}) {
    commit_for(4s);
    leap(length);
  }
  commit_for(2min);
  tick();
  while (const std::optional<Era> missed = history_.missed_era(leaps_)) ASSERT_TRUE(history_.insert(*missed));
  expect_true_dates();
}

TEST_F(Dates, AreNotMendedByAHostWhoseClockStoodStill) {
  leaps_.push_back({now_, now_ + 8s, at_});
  commit_for(20s);
  leap(8s);
  tick();
  EXPECT_FALSE(history_.missed_era(leaps_));
}

TEST_F(Dates, AreNotMendedByAHostThatHeardOfLeapsLate) {
  std::vector<ClusterClock::Leap> heard;
  for (int round = 0; round < 2; ++round) {
    leap(4s);
    tick();
    commit_for(6s);
    heard.push_back({now_ - 4s, now_, at_});
    commit_for(20s);
  }
  EXPECT_FALSE(history_.missed_era(heard));
}

// It wakes to old messages, so it takes most of the second leap in steps that are too short to be listed.
TEST_F(Dates, AreNotMendedByAHostThatCaughtUpInSmallSteps) {
  std::vector<ClusterClock::Leap> heard;
  leap(2s);
  tick();
  commit_for(6s);
  heard.push_back({now_ - 2s, now_, at_});
  commit_for(20s);
  leap(3s);
  tick();
  commit_for(2s);
  heard.push_back({now_ - 3s, now_ - 2s, at_});
  heard.push_back({now_, now_, at_});
  EXPECT_FALSE(history_.missed_era(heard));
}

TEST_F(Dates, StayTrueAfterALeapThatWasHeardInSmallSteps) {
  commit_for(5s);
  now_ = now_ + 3s;
  tick();
  commit_for(5s);
  expect_true_dates();
}

using OpenDates = Dates;

// No host has listed it, so none can say where its era begins.
TEST_F(OpenDates, StayTrueIfALeapInSmallStepsIsLoggedLate) {
  commit_for(5s);
  now_ = now_ + 3s;
  commit_for(5s);
  tick();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(distance(history_.date_of(now_ - 4s), wall_ - 4s), 1s), "");
}

TEST_F(Dates, StayTrueThroughHundredsOfLeaps) {
  for (int round = 0; round < 300; ++round) {
    commit_for(2s);
    leap(10s);
    tick();
  }
  expect_true_dates();
}

}  // namespace
}  // namespace varde
