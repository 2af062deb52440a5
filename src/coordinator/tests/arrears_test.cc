#include "coordinator/search/arrears.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

class ArrearsTest : public testing::Test {
 protected:
  void reply_late(int times, Duration gap) {
    for (int i = 0; i < times; ++i) arrears_.note_reply(/*is_late=*/true, now_ += gap);
  }
  Arrears arrears_;
  Instant now_{1h};
};

TEST_F(ArrearsTest, AHostThatStaysLateGetsOneSearchAtATimeUntilOneIsPrompt) {
  reply_late(10, 100ms);
  EXPECT_FALSE(arrears_.are_too_long(now_));
  arrears_.ask();
  EXPECT_TRUE(arrears_.are_too_long(now_));
  arrears_.note_reply(/*is_late=*/false, now_);
  EXPECT_FALSE(arrears_.are_too_long(now_));
}

TEST_F(ArrearsTest, NeitherStallsNorSilenceAreAnOverload) {
  arrears_.ask();
  for (int stall = 0; stall < 3; ++stall, now_ += 5s) {
    reply_late(100, 1ms);
    EXPECT_FALSE(arrears_.are_too_long(now_));
  }
  reply_late(10, 100ms);
  EXPECT_FALSE(arrears_.are_too_long(now_ + 4s));
}

}  // namespace
}  // namespace varde
