#include "catalog/routing/popularity.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

class PopularityTest : public testing::Test {
 protected:
  static constexpr GroupId kShard = 7;

  bool searched_every(Duration gap, bool follows = false) {
    bool popular = false;
    for (const Instant end = now_ + 5s; now_ < end; now_ += gap)
      popular = popularity_.count(kShard, tally_, follows, now_);
    return popular;
  }

  Instant now_ = Instant() + 1h;
  Popularity popularity_;
  Popularity::Tally tally_;
};

TEST_F(PopularityTest, AShardStaysPopularWhileItsLeaderGetsOnlyAShareOfTheSearches) {
  EXPECT_FALSE(searched_every(20ms));
  EXPECT_TRUE(searched_every(7ms));
  EXPECT_FALSE(popularity_.has(kShard + 1, now_));
  EXPECT_TRUE(searched_every(21ms));
  EXPECT_FALSE(searched_every(100ms));
}

TEST_F(PopularityTest, AFollowerNeedsOnlyItsShare) { EXPECT_TRUE(searched_every(21ms, /*follows=*/true)); }

TEST_F(PopularityTest, AnotherHostsWordFades) {
  popularity_.note(kShard, now_);
  EXPECT_TRUE(popularity_.has(kShard, now_ + 1s));
  EXPECT_FALSE(popularity_.has(kShard, now_ + 5s));
}

}  // namespace
}  // namespace varde
