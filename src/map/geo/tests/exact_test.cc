#include "map/geo/exact.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

// The classroom example of Kettner et al. (2008), on which plain doubles get the side wrong.
TEST(Orientation, IsRightWithinAFewUlpsOfALine) {
  for (int i = 0; i < 64; ++i) {
    for (int j = 0; j < 64; ++j) {
      const Vertex point{0.5 + i * 0x1p-53, 0.5 + j * 0x1p-53};
      ASSERT_EQ(orientation(point, {12, 12}, {24, 24}), (j > i) - (j < i));
    }
  }
}

TEST(Orientation, SurvivesOverflowAndUnderflow) {
  EXPECT_EQ(orientation({-1.7e308, -1.7e308}, {1.7e308, 1.7e308}, {0, 5e-324}), 1);
  EXPECT_EQ(orientation({-1.7e308, -1.7e308}, {1.7e308, 1.7e308}, {3, 3}), 0);
  EXPECT_EQ(orientation({0, 0}, {1e-300, 1e-300}, {2e-300, 1e-300}), -1);
}

}  // namespace
}  // namespace varde
