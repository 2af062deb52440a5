#include "shard/state/known_conversions.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

constexpr CollectionId kMarks = 7;
constexpr uint32_t kWithAGrid = 27200;

Query in_a_box(uint32_t epsg, uint32_t storage) {
  return {.collection = kMarks, .foreign_bbox = FramedBox{{}, {.epsg = epsg, .storage = storage}}};
}

TEST(KnownConversions, AReadThatConvertsNeedsItsCollection) {
  CatalogView behind, informed;
  behind.collections["marks"].id = kMarks - 1;  // A predecessor.
  informed.collections["marks"].id = kMarks;
  for (const Query& query : {
           in_a_box(kWgs84, kWithAGrid),
           Query{.collection = kMarks, .near = Nearness{.storage = kWithAGrid}},
           Query{.collection = kMarks, .tracked_area = FramedBox{{}, {.storage = kWithAGrid}}},
       }) {
    EXPECT_FALSE(knows_conversions(behind, query));
    EXPECT_TRUE(knows_conversions(informed, query));
  }
}

TEST(KnownConversions, OtherReadsNeedNoCatalogue) {
  for (const Query& query : {Query{kMarks}, in_a_box(kWithAGrid, kWithAGrid), in_a_box(3857, kWgs84)})
    EXPECT_TRUE(knows_conversions(CatalogView(), query));
}

}  // namespace
}  // namespace varde
