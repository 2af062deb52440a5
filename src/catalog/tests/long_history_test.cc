#include "catalog/state/long_history.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "catalog/state/known_dates.h"
#include "simenv/world.h"

namespace varde {
namespace {

Duration distance(Timestamp a, Timestamp b) { return std::chrono::abs(Duration(raw(a) - raw(b))); }

// One node's clocks, and the eras that it would log.
class Dates : public testing::Test {
 protected:
  Timestamp today() { return env_.wall_clock() - env_.wall_clock_error; }
  void leap(Duration length) { clock_.observe(clock_.now() + length); }
  void tick() {
    world_.run_for(20ms);
    for (int look = 0; look < 2; ++look) {  // Each logs one era at most.
      if (const std::optional<Era> era = history_.next_era(clock_, watched_)) history_.begin(*era);
      watched_ = clock_.now();
      const Duration lead = history_.last_era().lead;
      clock_.set_terms({.lead = lead, .least_lead = keeps_lead_ ? lead : 0s});
    }
    ASSERT_FALSE(history_.next_era(clock_, watched_));
  }
  void commit_for(Duration time) {
    for (; time > 0s; time -= 100ms) {
      commits_.emplace_back(clock_.now(), today());
      world_.run_for(100ms);
    }
  }
  void be_wrong_for(Duration error, Duration time) {
    env_.wall_clock_error = error;
    tick();
    world_.run_for(time);
    tick();
    env_.wall_clock_error = 0s;
    tick();
  }
  void expect_true_dates() {
    for (const auto& [at, date] : commits_) {
      ASSERT_LE(distance(history_.date_of(at), date), 1s);
      ASSERT_EQ(known_date_of(history_, at), history_.date_of(at));
      const Result<Timestamp> time = history_.time_of(date, clock_.now());
      ASSERT_TRUE(time);
      const auto shown = std::ranges::upper_bound(commits_, *time + 1us, {}, &Commit::first);
      ASSERT_NE(shown, commits_.begin());
      ASSERT_LE(distance(std::prev(shown)->second, date), 1s);
    }
  }

  using Commit = std::pair<Timestamp, Timestamp>;  // With its true date.
  sim::World world_{1};
  sim::SimEnv& env_ = world_.host(host_id(1, 0));
  ClusterClock clock_{env_, 1};
  Timestamp watched_ = clock_.now();
  bool keeps_lead_ = true;  // Format 3 does not.
  LongHistory history_;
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

TEST_F(Dates, NeedNoEraForFailovers) {
  for (int round = 0; round < 100; ++round) {
    const Timestamp floor = clock_.now() + ClusterClock::kFurthestCeiling;
    while (!clock_.try_to_reach(floor)) commit_for(100ms);
    tick();
  }
  EXPECT_TRUE(history_.eras.empty());
  expect_true_dates();
}

TEST_F(Dates, AreTrueOfACommitThatGoesBackIntoALeap) {
  commit_for(5s);
  leap(8s);
  tick();
  EXPECT_LE(distance(history_.date_of(clock_.now() - 1s), today()), 1s);
}

TEST_F(Dates, AreTrueBeforeAndAfterASpellOfWrongClocks) {
  for (const Duration error : {-1h, 1h, 1h, -1h}) {
    commit_for(5s);
    be_wrong_for(error, 3s);
  }
  commit_for(5s);
  expect_true_dates();
}

TEST_F(Dates, OfEarlierCommitsAreTrueAfterASlowWallClockAndALeap) {
  commit_for(5s);
  leap(3s);
  tick();
  commit_for(5s);
  env_.wall_clock_error = -1h;
  tick();
  for (int leaps = 0; leaps < 2; ++leaps) {
    world_.run_for(2s);
    leap(2s);
    tick();
  }
  env_.wall_clock_error = 0s;
  tick();
  commit_for(3s);
  expect_true_dates();
}

TEST_F(Dates, ThatASmallStepOfTheWallClockSkipsAreNotTakenIntoALeap) {
  leap(1h);
  tick();
  commit_for(5s);
  const Timestamp before = clock_.now();
  env_.wall_clock_error = 3s;
  tick();
  const Timestamp skipped = *history_.time_of(env_.wall_clock() - 2s, clock_.now());
  EXPECT_GE(skipped, before);
  EXPECT_LT(skipped, clock_.now());  // Cluster time has taken the same step, so no commit lies between.
}

TEST_F(Dates, StayTrueThroughHundredsOfLeaps) {
  for (int round = 0; round < 300; ++round) {
    commit_for(2s);
    leap(10s);
    tick();
  }
  expect_true_dates();
  for (Era& era : history_.eras) era.after = kNever;  // As format 3 has them.
  expect_true_dates();
}

TEST_F(Dates, OfFormat3AreTrueAfterASlowClockWasPutRight) {
  commit_for(5s);
  history_.begin({clock_.now() + 2s, 1h});
  world_.run_for(10s);
  history_.begin({clock_.now(), 0s});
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
  commit_for(2s);
  Duration worst{};
  for (const Duration length : {900ms, 400ms, 990ms}) {
    leap(length);
    commit_for(3s);
    tick();
    worst = std::max(worst, distance(history_.date_of(clock_.now()), today()));
  }
  EXPECT_LE(worst, 250ms);
  expect_true_dates();
}

TEST_F(Dates, StayTrueAfterALeapThatWasHeardInSmallSteps) {
  commit_for(5s);
  for (int step = 0; step < 60; ++step) leap(50ms);
  tick();
  commit_for(5s);
  expect_true_dates();
}

TEST_F(Dates, AreTrueAgainOnceASlowWallClockIsPutRight) {
  commit_for(5s);
  env_.wall_clock_error = -1h;
  tick();
  commit_for(3s);
  env_.wall_clock_error = 0s;
  tick();
  commit_for(3s);
  expect_true_dates();
}

TEST_F(Dates, AreTrueAgainOnceASlowWallClockIsPutRightDuringAnUpgrade) {
  keeps_lead_ = false;
  commit_for(5s);
  env_.wall_clock_error = -1h;
  tick();
  history_.eras.back().after = kNever;
  commit_for(3s);
  env_.wall_clock_error = 0s;
  tick();
  commit_for(3s);
  expect_true_dates();
}

TEST_F(Dates, BetweenTwoLongerSpellsOfAFastClockStayTrue) {
  for (int spell = 0; spell < 3; ++spell) {
    commit_for(3s);
    env_.wall_clock_error = 1h;
    for (int look = 0; look < 500; ++look) tick();
    env_.wall_clock_error = 0s;
    tick();
  }
  expect_true_dates();
}

// Until the clocks are put right again, nothing tells this from a spell of slow ones.
class DatesAfterAFastStart : public Dates {
 protected:
  // How far off the date of a commit is, that was made in a spell of right clocks between two fast ones.
  Duration error_in_a_spell_of(Duration time, bool is_put_right = false) {
    history_.begin({clock_.now(), 0s, kNever + 1ns});
    commit_for(10min);
    tick();
    env_.wall_clock_error = -1h;
    tick();
    commit_for(time / 2);
    const Commit commit{clock_.now(), env_.wall_clock()};
    commit_for(time / 2);
    tick();
    env_.wall_clock_error = 0s;
    tick();
    if (is_put_right) {
      commit_for(2min);
      tick();
      env_.wall_clock_error = -1h;
      tick();
      const Result<Timestamp> at = history_.time_of(commit.second, clock_.now());
      EXPECT_TRUE(at && distance(*at, commit.first) <= 1s);
    }
    return distance(history_.date_of(commit.first), commit.second);
  }
};

TEST_F(DatesAfterAFastStart, StayTrueInALongSpellOfRightClocks) { EXPECT_LE(error_in_a_spell_of(2min), 1s); }

TEST_F(DatesAfterAFastStart, AreTrueInAShortSpellOfRightClocksOnceThoseAreRightAgain) {
  EXPECT_LE(error_in_a_spell_of(6s, /*is_put_right=*/true), 1s);
}

using OpenDatesAfterAFastStart = DatesAfterAFastStart;
TEST_F(OpenDatesAfterAFastStart, StayTrueInAShortSpellOfRightClocks) {
  const Duration error = error_in_a_spell_of(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(error, 1s), "");
}

TEST_F(Dates, AreUnknownWhereClocksWereSetBackUnwatched) {
  const Timestamp down = clock_.now(), back = down + 2min;
  history_.begin({back, 1h, down});
  EXPECT_EQ(known_date_of(history_, down), history_.date_of(down));
  for (const Duration later : {1s, 60s, 119s}) EXPECT_FALSE(known_date_of(history_, down + later));
  EXPECT_EQ(known_date_of(history_, back), back - 1h);
}

TEST_F(Dates, AreUnknownWhereTimeLeaptUnwatchedDuringAnUpgrade) {
  const Timestamp down = clock_.now(), back = down + 1h + 2min;
  history_.begin({down, 1ns});
  history_.begin({back, 1h});
  EXPECT_EQ(known_date_of(history_, down - 1s), down - 1s);
  EXPECT_FALSE(known_date_of(history_, back - 1min));
  EXPECT_EQ(known_date_of(history_, back), back - 1h);
}

}  // namespace
}  // namespace varde
