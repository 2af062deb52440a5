#include "runtime/http/lane_loads.h"

#include <gtest/gtest.h>

namespace varde {
namespace {

TEST(LaneLoads, KeepsWorkFromALaneThatIsBusyAndClearlyBusier) {
  std::array<Metrics, 3> lanes;
  const std::array<const Metrics*, 3> all{lanes.data(), &lanes[1], &lanes[2]};
  Instant now;
  LaneLoads loads(all, lanes[1], now);
  const auto pass_a_second = [&](std::array<Duration, 3> work) {
    for (size_t lane = 0; lane < lanes.size(); ++lane) lanes[lane].turns.record(work[lane]);
    loads.update(now += 1s);
    return std::pair(loads.is_busy(), loads.lanes_with_room());
  };
  using Seen = std::pair<bool, uint64_t>;
  EXPECT_EQ(loads.lanes_with_room(), 0b101);
  EXPECT_EQ(pass_a_second({450ms, 10ms, 600ms}), Seen(false, 0b001));
  EXPECT_EQ(pass_a_second({950ms, 700ms, 800ms}), Seen(true, 0b100));
  EXPECT_EQ(pass_a_second({990ms, 950ms, 990ms}), Seen(true, 0b101));
  EXPECT_EQ(pass_a_second({}), Seen(false, 0b101));
}

}  // namespace
}  // namespace varde
