// A node returns after shards have split and merged without it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

class MissedMerges : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Seeds, MissedMerges, testing::Range(1, 6));

TEST_P(MissedMerges, AmongThreadsSetNothingAside) {
  Stage stage({.lanes = 4, .settings = {.recent_window = 1min, .repair_after = 24h}}, GetParam());
  const uint64_t replicas = stage.cluster.node(1).replicas();
  stage.cluster.node(1).crash(Crash::power);
  stage.world.run_for(3min);
  ASSERT_EQ(stage.cluster.shards(2).size(), 2);
  ASSERT_EQ(stage.ask(2, split_request({key_at({town(2).west, town(2).south})})).status, 204);
  for (const NodeId id : {2, 3}) stage.cluster.node(id).crash(Crash::power);
  for (const NodeId id : {1, 2, 3}) stage.cluster.node(id).start();
  stage.world.run_for(1min);
  EXPECT_LT(stage.cluster.node(1).replicas(), replicas);
  EXPECT_THAT(stage.ask(2, check::get("/cluster")).body, Not(HasSubstr("set aside")));
}

// Each shard of a chain begets the next, and all but the last merge back. Then another node is lost.
int status_after_a_chain(int32_t splits, Key slivers = 0) {
  Stage stage({.settings = {.shard_features = 400, .recent_window = 1min, .repair_after = 24h}});
  const check::Area last = town(kTowns - 1);
  stage.world.run_for(3min);
  EXPECT_EQ(stage.commit(1, std::vector(350, house_in(last))).status, 200);
  const size_t shards = stage.cluster.shards(1).size();
  stage.cluster.node(3).pause(true);
  stage.world.run_for(3s);
  const Key first = key_at({last.west - 16 * (splits - 1), last.south});
  for (Key before = slivers; before > 0; --before)
    EXPECT_EQ(stage.ask(1, split_request({first - before})).status, 204);
  for (int32_t before = splits - 1; before >= 0; --before)
    stage.split_at(last.west - 16 * before, last.south);
  stage.world.run_for(3min);
  EXPECT_EQ(stage.cluster.shards(1).size(), shards + 1);
  stage.cluster.node(2).crash(Crash::process);
  stage.cluster.node(3).pause(false);
  stage.world.run_for(30s);
  const int status = stage.search(1, last).status;
  stage.cluster.node(2).start();
  stage.world.run_for(30s);
  EXPECT_EQ(stage.search(1, last).document.features.size(), 350);
  return status;
}

TEST(MissedChain, GoesOnWithTwoNodes) {
  for (const int32_t splits : {2, 3, 4}) EXPECT_EQ(status_after_a_chain(splits), 200) << splits << " splits";
}

TEST(MissedChain, OfTwoHundredGoesOnToo) { EXPECT_EQ(status_after_a_chain(2, /*slivers=*/200), 200); }

// An answer tells of 256 tombstones at most.
TEST(OpenMissedChain, OfThreeHundredGoesOnToo) {
  const int status = status_after_a_chain(2, /*slivers=*/300);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(status, 200), "503");
}

}  // namespace
}  // namespace varde::sim
