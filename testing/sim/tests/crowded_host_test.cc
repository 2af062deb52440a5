// Background work on a host that has no time to spare, and the memory of one whose map is on the disk.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using check::Write;

constexpr check::Parts kFirstField = 1, kSecondField = 2;
constexpr check::Area kWest{0, 0, 2, 2}, kMiddle{3, 3, 4, 4}, kEast{5, 5, 6, 6};  // Of one town.

Write patch(const std::string& id, check::Parts parts, uint64_t value, const check::Area& to = kEast) {
  return {
      Write::Op::update, {check::Layer::roads, id}, {house_in(to).item.shape, {value, value, value}}, parts};
}

std::vector<std::string> build(Stage& stage, size_t houses, const check::Area& area) {
  std::vector<std::string> ids;
  while (ids.size() < houses) {
    const Answered built = stage.commit(1, std::vector(std::min<size_t>(houses, 50), house_in(area)));
    VARDE_CHECK(built.status == 200 || built.status == 429);
    std::ranges::copy(built.document.ids, std::back_inserter(ids));
    stage.world.run_for(50ms);
  }
  return ids;
}

// Nothing is folded but what requests need.
class UnfoldedLanding : public testing::Test {
 protected:
  std::string workspace_with(const std::vector<Write>& writes) {
    std::string root = stage_.open_workspace();
    EXPECT_LT(stage_.ask(1, check::post(root + "/transactions", check::transaction_body({}, writes))).status,
              300);
    return root;
  }
  Answered land(const std::string& root) {
    stage_.world.routine_duties_wait = 1000h;
    return stage_.ask(1, check::post(root + "/commit"));
  }
  std::string workspace_over(const std::vector<std::string>& ids) {
    std::vector<Write> writes;
    for (const std::string& id : ids) writes.push_back(patch(id, kFirstField, 7));
    return workspace_with(writes);
  }

  Stage stage_;
  const std::vector<std::string> west_ = build(stage_, 1000, kWest), middle_ = build(stage_, 1, kMiddle);
};

TEST_F(UnfoldedLanding, DoesNotHoldUpAWorkspaceBesideIt) {
  const std::string large = workspace_over(west_), small = workspace_over(middle_);
  ASSERT_EQ(land(large).status, 200);
  stage_.world.awaited_duties_wait = 1000h;
  EXPECT_EQ(land(small).status, 200);
}

TEST_F(UnfoldedLanding, IsFoldedForAWorkspaceThatNeedsIt) {
  const std::string large = workspace_over(west_), small = workspace_with({patch(west_[0], kSecondField, 8)});
  ASSERT_EQ(land(large).status, 200);
  EXPECT_EQ(land(small).status, 200);
}

TEST_F(UnfoldedLanding, ClashesWithAnEditOfAFeatureThatHadMovedAway) {
  const std::string small = workspace_over(middle_);
  ASSERT_EQ(stage_.commit(1, {patch(middle_[0], check::kShape, 0)}).status, 200);
  ASSERT_EQ(land(workspace_with({patch(middle_[0], kFirstField, 8)})).status, 200);
  EXPECT_EQ(land(small).status, 409);
}

TEST_F(UnfoldedLanding, MergesWithAnEditOfAFeatureThatHadMovedAway) {
  const std::string small = workspace_over(middle_);
  ASSERT_EQ(stage_.commit(1, {patch(middle_[0], check::kShape, 0)}).status, 200);
  ASSERT_EQ(land(workspace_with({patch(middle_[0], kSecondField, 8)})).status, 200);
  ASSERT_EQ(land(small).status, 200);
  const auto found = stage_.search(1, kEast).document.features;
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found.begin()->second.fields[0], 7);
  EXPECT_EQ(found.begin()->second.fields[1], 8);
}

TEST_F(UnfoldedLanding, IsNamedToWhoeverItHoldsUp) {
  const std::string large = workspace_over(west_), small = workspace_with({patch(west_[0], kSecondField, 8)});
  ASSERT_EQ(land(large).status, 200);
  stage_.world.awaited_duties_wait = 2s;
  const Answered refused = stage_.ask(1, check::post(small + "/commit"));
  EXPECT_EQ(refused.status, 503);
  EXPECT_THAT(refused.body, testing::HasSubstr("still working a large commit"));
}

TEST_F(UnfoldedLanding, ShowsWholeInEveryPage) {
  std::vector<Write> writes;
  for (size_t i = 0; i < 900; ++i)
    writes.push_back(i % 3 == 0 ? Write{Write::Op::erase, {check::Layer::roads, west_[i]}}
                                : patch(west_[i], i % 3 == 1 ? kFirstField : check::kShape, 7));
  ASSERT_EQ(land(workspace_with(writes)).status, 200);
  const auto found = stage_.search(1, kWest).document.features;
  EXPECT_EQ(found.size(), 400);
  EXPECT_EQ(std::ranges::count(found, 7, [](const auto& house) { return house.second.fields[0]; }), 300);
  EXPECT_EQ(stage_.search(1, kEast).document.features.size(), 300);
  const auto first = stage_.ask(1, check::get(check::items_target({.area = kWest}, 5))).document.features;
  EXPECT_THAT(first, testing::ElementsAreArray(found.begin(), found.begin() + 5));
}

// The pause has it begin a checkpoint that nothing waits for.
TEST(CrowdedHost, HurriesACheckpointOnceWritersNeedItsMemory) {
  Stage stage({.nodes = 1, .memory_bytes = 64 << 20});
  stage.world.slice = 20us;
  stage.world.spare_slowness = 5000;
  const auto checkpoints = [&] { return stage.cluster.node(1).checkpoints(); };
  build(stage, 20'000, kWest);
  const uint64_t before = checkpoints();
  stage.world.run_for(8s);
  ASSERT_EQ(checkpoints(), before);
  for (int batch = 0; batch < 1000; ++batch, stage.world.run_for(10ms))
    ASSERT_EQ(stage.commit(1, std::vector(100, house_in(kWest))).status, 200) << batch;
  EXPECT_GT(checkpoints(), before);
}

TEST(ColdMap, StaysWithinItsCacheUnderSteadyFixes) {
  Stage stage({.memory_bytes = 256 << 10});
  const std::vector<std::string> ids = build(stage, 10'000, town(0));
  stage.for_each_env([](SimEnv& env) { env.disk().faults.cache_miss = 1; });
  Random random(1);
  for (uint64_t fix = 0; fix < 1000; ++fix) {
    const size_t one = random.below(ids.size() - 1);
    ASSERT_EQ(
        stage.commit(1, {patch(ids[one], kFirstField, fix), patch(ids[one + 1], kFirstField, fix)}).status,
        200);
  }
  for (const check::Violation& complaint : stage.cluster.complaints()) ADD_FAILURE() << complaint.detail;
}

}  // namespace
}  // namespace varde::sim
