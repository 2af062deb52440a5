#include "store/memory/radix_sort.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace varde::storage {
namespace {

TEST(RadixSort, AgreesWithAStableSortWhicheverBitsDiffer) {
  using Item = std::pair<uint64_t, size_t>;
  Random random(1);
  for (const uint64_t mask : {0x0UL, 0x7UL, 0xfff'0000'0000UL, 0x8000'0000'0000'0001UL, UINT64_MAX}) {
    for (const size_t count : {0, 1, 100, 5000}) {
      const uint64_t shared = random.next() & ~mask;
      std::vector<Item> items;
      while (items.size() < count) items.emplace_back(shared | (random.next() & mask), items.size());
      std::vector<Item> expected = items;
      std::ranges::sort(expected);
      radix_sort(items, &Item::first);
      EXPECT_EQ(items, expected) << mask;
    }
  }
}

}  // namespace
}  // namespace varde::storage
