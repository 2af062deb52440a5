#include "coordinator/archive/restore_plan.h"

#include <gtest/gtest.h>

#include "shard/protocol/overlay.h"
#include "simenv/objects.h"

namespace varde::archive {
namespace {

TEST(RestoredPart, AVoucherServesOnlyItsOwnBytesSelectionAndCluster) {
  constexpr Timestamp kWritten{100}, kTaken{200};
  sim::SimObjects objects;
  const Bytes sound = *make_feature(Geometry::point({1, 2}), "{}"), forged = sound + "x";
  PartOrder order{.span = {kNever, kTaken}, .selection = {kTaken, {1}}};
  const auto part_with = [&](BytesView first) {
    const std::vector<LayerVersion> versions{{live_layer(1), kWritten, kForever, first},
                                             {live_layer(2), kWritten, kForever, forged}};
    return *write_part(objects, order.span, encode(versions));
  };
  order.part = part_with(sound);
  order.voucher = select(objects, order, "secret")->report.voucher;
  EXPECT_EQ(select(objects, order, "secret")->report.counts, (Counts{{1, 1}}));
  EXPECT_NE(select(objects, order, "another")->report.voucher, order.voucher);

  PartOrder wider = order;
  wider.selection.collections.insert(2);
  EXPECT_TRUE(select(objects, wider, "secret").is(Errc::invalid));
  order.part = part_with(forged);
  EXPECT_TRUE(select(objects, order, "secret").is(Errc::invalid));
}

}  // namespace
}  // namespace varde::archive
