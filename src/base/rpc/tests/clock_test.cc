#include "base/rpc/clock.h"

#include <gtest/gtest.h>

#include "simenv/world.h"

namespace varde {
namespace {

class ClockOfFive : public testing::Test {
 protected:
  ClockOfFive() { clock_.set_terms({.nodes = 5}); }

  Timestamp true_time() { return env_.wall_clock() - env_.wall_clock_error; }
  int64_t ms_ahead() {
    return std::chrono::round<std::chrono::milliseconds>(Duration(raw(clock_.now()) - raw(true_time())))
        .count();
  }
  // From nodes 2 and up.
  void hear(std::initializer_list<Duration> errors) {
    for (NodeId node = 2; const Duration error : errors) {
      const Timestamp now = clock_.now();
      clock_.hear(node++, {now, Duration(raw(now) - raw(true_time() + error))});
    }
    world_.run_for(20ms);
  }

  sim::World world_{1};
  sim::SimEnv& env_ = world_.host(host_id(1, 0));
  ClusterClock clock_{env_, 1};
};

TEST_F(ClockOfFive, GoesOnlyAsFarAsAMajority) {
  env_.wall_clock_error = 5h;
  hear({4h});
  EXPECT_LT(ms_ahead(), 0);
  EXPECT_FALSE(clock_.lead());
  hear({4h, 0s, 0s, 0s});
  EXPECT_EQ(ms_ahead(), 0);
  hear({4h, 3s});
  EXPECT_EQ(ms_ahead(), 0);  // Node 2 may have been put right before node 3 went wrong.
  hear({4h});
  EXPECT_EQ(ms_ahead(), 3000);
}

TEST_F(ClockOfFive, MakesNoMajorityOfClocksThatWereNeverWrongTogether) {
  for (const Duration error : {1h, -1h}) {
    hear({0s, 0s, 0s, 0s});
    hear({0s, 0s, error, error});
    hear({error});  // Those two have been put right, but are not heard yet.
    EXPECT_EQ(ms_ahead(), 0);
    EXPECT_LT(clock_.lead().value(), 1ms);
  }
}

TEST_F(ClockOfFive, KeepsItsLeadAndNeverFalls) {
  clock_.set_terms({.nodes = 5, .lead = 215s, .least_lead = 215s});
  hear({0s, 0s, -1h, -1h});
  EXPECT_EQ(ms_ahead(), 215'000);
  const Timestamp before = clock_.now();
  hear({-1h, 0s, -1h, -1h});
  EXPECT_GT(clock_.now(), before);
  EXPECT_GT(clock_.lead(), 1h);
}

TEST_F(ClockOfFive, RepaysALeapBeforeItMakesAnother) {
  hear({0s, 0s, 0s, 0s});
  ASSERT_TRUE(clock_.try_to_reach(clock_.now() + 700ms));
  EXPECT_EQ(ms_ahead(), 700);
  const Timestamp next = clock_.now() + 700ms;
  EXPECT_FALSE(clock_.try_to_reach(next));
  world_.run_for(700ms);
  EXPECT_TRUE(clock_.try_to_reach(next));
  EXPECT_EQ(ms_ahead(), 700);
  world_.run_for(12s);
  EXPECT_EQ(ms_ahead(), 0);
}

TEST_F(ClockOfFive, CountsTheDebtOfATimeThatItJoins) {
  const Timestamp theirs = true_time() + 700ms;
  clock_.observe(theirs);
  clock_.hear(2, {theirs, 700ms, 700ms});
  EXPECT_FALSE(clock_.try_to_reach(theirs + 700ms));
  EXPECT_EQ(ms_ahead(), 700);
}

TEST_F(ClockOfFive, ListsNoRiseThatItSleptThrough) {
  hear({0s, 0s, 0s, 0s});
  clock_.observe(clock_.now() + 900ms);
  EXPECT_TRUE(clock_.rises().empty());  // It has just started.
  for (int look = 0; look < 60; ++look) hear({0s, 0s, 0s, 0s});
  clock_.observe(clock_.now() + 900ms);
  EXPECT_EQ(clock_.rises().size(), 1);
  world_.run_for(5s);
  for (int step = 0; step < 60; ++step) clock_.observe(clock_.now() + 50ms);
  EXPECT_TRUE(clock_.rises().empty());
}

TEST_F(ClockOfFive, MakesDoWithAMinorityThatDisagreesOnlyAfterFiveSeconds) {
  hear({1h});
  EXPECT_FALSE(clock_.try_to_reach(kNever));
  world_.run_for(4s);
  EXPECT_FALSE(clock_.try_to_reach(kNever));
  world_.run_for(1s);
  EXPECT_TRUE(clock_.try_to_reach(kNever));
  EXPECT_EQ(ms_ahead(), 0);
}

TEST_F(ClockOfFive, ThenIgnoresAClockThatIsBehindTheDisks) {
  clock_.observe(true_time() - 12s);
  hear({-1h});
  while (!clock_.try_to_reach(kNever)) world_.run_for(10ms);
  EXPECT_EQ(ms_ahead(), 0);
  EXPECT_LT(clock_.lead().value(), 1ms);
}

TEST_F(ClockOfFive, NeedsAMajorityThatAgreesAfterALongLeap) {
  hear({0s, 0s, 0s, 0s});
  clock_.observe(clock_.now() + 24h);
  hear({720h, 0s});
  EXPECT_FALSE(clock_.lead());
  hear({720h, 0s, 0s});
  EXPECT_GT(clock_.lead(), 23h);
}

TEST_F(ClockOfFive, DoesNotTakeLateReadingsForSlowClocks) {
  hear({0s, 0s, 0s, 0s});
  const ClockReading sent{clock_.now()};
  world_.run_for(950ms);
  for (NodeId node = 2; node <= 5; ++node) clock_.hear(node, sent);
  world_.run_for(1s);
  EXPECT_LT(clock_.lead().value(), 1ms);
}

}  // namespace
}  // namespace varde
