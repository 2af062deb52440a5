#include "store/bitmap.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace varde::storage {
namespace {

TEST(Bitmap, OneMissingRowIsNoticedAnywhereInALongRange) {
  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    const auto row = [&] { return static_cast<RowNumber>(random.below(5000)); };
    const auto [begin, end] = std::minmax({row(), row()});
    const RowNumber missing = row();
    Bitmap rows;
    rows.add(RowRange{0, missing});
    rows.add(RowRange{missing + 1, round % 2 == 0 ? end : 5000});
    ASSERT_EQ(rows.contains_all({begin, end}), missing < begin || missing >= end)
        << begin << " to " << end << " without " << missing;
  }
}

}  // namespace
}  // namespace varde::storage
