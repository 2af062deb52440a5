// An expected failure for each check::OpenStep: its side show is played alone, until the checker objects.
#include "check/open_steps.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "check/side_show.h"
#include "sim/cluster.h"

namespace varde::sim {
namespace {

using namespace check;

std::string first_objection(OpenStep step,
                            const std::function<std::unique_ptr<SideShow>(Gateway&, WorkloadOptions)>& make) {
  constexpr uint64_t kSeeds = 400;  // Several times what any of them needs.
  for (uint64_t seed = 1; seed <= kSeeds; ++seed) {
    World world(seed);
    Cluster cluster(world, {.nodes = 1});
    world.run_for(2s);
    const auto show = make(cluster, {.seed = seed, .think_time = 20ms, .open_steps = {step}});
    show->start();
    world.run_for(10s);
    const std::vector<check::Violation> violations = cluster.run(show->finish()).value();
    if (!violations.empty()) return fmt::format("seed {}: {}", seed, violations.front().detail);
  }
  return "";
}

TEST(OpenSteps, AFilesMineKeepsTheTiesOfStretchesThatWereMoved) {
  const std::string objection = first_objection(OpenStep::adjustments, make_network);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(objection, ""), "mine");
}

TEST(OpenSteps, ACoEditorsSyncFollowsTheGroundOfItsWorkspace) {
  const std::string objection = first_objection(OpenStep::co_editors, make_network);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(objection, ""), "co-editor");
}

TEST(OpenSteps, MineGivesOneMapByEveryWayAfterAnyChain) {
  const std::string objection = first_objection(OpenStep::mine_by_two_ways, make_rehearsals);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(objection, ""), "invariant 6");
}

TEST(OpenSteps, ASyncsMineBringsBackALineWithItsUuidAndItsSigns) {
  const std::string objection = first_objection(OpenStep::returns_by_sync, make_signage);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(objection, ""), "seed");
}

TEST(OpenSteps, MineAfterAPartingOfTheSameEndNeedsAToken) {
  const std::string objection = first_objection(OpenStep::parted_ends, [](Gateway& gateway, auto options) {
    return make_joints(gateway, std::move(options), /*joins_freely=*/true);
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(objection, ""), "is torn");
}

}  // namespace
}  // namespace varde::sim
