#include "map/geo/grid.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/random.h"

namespace varde {
namespace {

TEST(Grid, IsMonotoneAndInvertibleAtEveryMagnitude) {
  Random random(1);
  std::vector<double> values{0,     -0.0,   256,    -256,   0x1p25, -0x1p25, 0x1p25 + 256,
                             1e308, -1e308, 5e-324, -5e-324};
  for (int i = 0; i < 20'000; ++i) values.push_back(std::ldexp(random.unit() - 0.5, random.below(40)));
  for (size_t i = 0, count = values.size(); i < count; ++i) {
    values.push_back(std::nextafter(values[i], 1e308));
    values.push_back(std::nextafter(values[i], -1e308));
  }
  std::ranges::sort(values);
  uint32_t previous = 0;
  for (const double value : values) {
    const Box point{value, value, value, value};
    ASSERT_LE(std::exchange(previous, to_grid(value)), to_grid(value)) << value;
    ASSERT_TRUE(from_grid(to_grid(point)).contains(point)) << value;
  }
  EXPECT_EQ(previous, kGridMax);
}

TEST(Grid, SeparatesPlacesTenCentimetresApartInDegreesAndInMetres) {
  EXPECT_NE(to_grid(179.0), to_grid(179.000001));
  EXPECT_NE(to_grid(7'900'000.0), to_grid(7'900'000.1));
}

TEST(Curve, KeysAndPointsCorrespond) {
  Random random(2);
  for (int i = 0; i < 1000; ++i) {
    const GridPoint point{static_cast<uint32_t>(random.below(kGridMax)),
                          static_cast<uint32_t>(random.next())};
    EXPECT_EQ(box_of(key_of(point)), (GridBox{point.x, point.y, point.x, point.y}));
    const Key home = off_map_key(random.next());
    EXPECT_EQ(first_key(box_of(home)), home);
    EXPECT_TRUE(kOffMapBox.contains(box_of(home)));
  }
}

TEST(Curve, NextKeyInAgreesWithAScan) {
  Random random(3);
  const auto below = [&](uint32_t bound) { return static_cast<uint32_t>(random.below(bound)); };
  for (int i = 0; i < 500; ++i) {
    const uint32_t x = below(20), y = below(20);
    const GridBox box{x, y, x + below(12), y + below(12)};
    std::optional<Key> next;
    for (Key key = 1100; key-- > 0;) {
      if (box.touches(box_of(key))) next = key;
      ASSERT_EQ(next_key_in(box, key), next);
    }
  }
  EXPECT_EQ(next_key_in(kEverywhere, last_key(kWholeMap) + 1), kOffMap);
  EXPECT_EQ(next_key_in(kEverywhere, last_key(kEverywhere) + 1), std::nullopt);
}

TEST(Curve, BoundsAgreeWithAScan) {
  Random random(4);
  for (int i = 0; i < 500; ++i) {
    const Key begin = random.below(5000);
    const KeyRange keys{begin, begin + 1 + random.below(600)};
    GridBox bounds = box_of(begin);
    for (Key key = begin; key < keys.end; ++key) bounds = bounds.merged(box_of(key));
    ASSERT_EQ(bounds_of(keys), bounds);
  }
  EXPECT_EQ(bounds_of({}), kEverywhere);
  EXPECT_EQ(bounds_of({0, kOffMap}), kWholeMap);
  EXPECT_EQ(bounds_of({kOffMap, kEndKey}), kOffMapBox);
}

TEST(Curve, RoundestKeyExcludesLowAndIncludesHigh) {
  EXPECT_EQ(roundest_key(0b1001, 0b1111), 0b1100);
  EXPECT_EQ(roundest_key(0b1000, 0b1001), 0b1001);
  EXPECT_EQ(roundest_key(5, 16), 16);
}

}  // namespace
}  // namespace varde
