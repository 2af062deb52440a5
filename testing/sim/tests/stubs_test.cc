// Thousands of features that are whole only at their homes, a slow network away.
#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::SizeIs;

constexpr size_t kRivers = 3000;

class Stubs : public testing::Test {
 protected:
  // Every river but one in the middle has a = 1.
  void flood() {
    std::vector rivers(kRivers, river());
    rivers[kRivers / 2].item.fields[0] = 7;
    ASSERT_EQ(stage_.commit(1, rivers).status, 200);
    stage_.world.network.latency = 5ms;
    // Ask a node that leads no shard of theirs.
    for (int32_t index = 0; index < kTowns; ++index) strangers_.erase(stage_.shard_of(index).leader);
  }
  NodeId stranger() { return *strangers_.begin(); }

  Stage stage_{{.nodes = 6, .settings = {.copy_bytes = 0}}};
  std::set<NodeId> strangers_{1, 2, 3, 4, 5, 6};
};

TEST_F(Stubs, ASearchFetchesThemTogether) {
  flood();
  EXPECT_THAT(stage_.search(stranger(), town(4)).document.features, SizeIs(kRivers));
}

TEST_F(Stubs, ASmallPagePassesQuicklyOverThoseThatDoNotMatch) {
  flood();
  const std::string target = check::items_target({.area = town(4)}, 1) + "&filter=a%3D7";
  Answered page = stage_.ask(stranger(), check::get(target));
  ASSERT_THAT(page.document.features, SizeIs(1)) << page.body;
  if (page.document.next.empty()) return;
  page = stage_.ask(stranger(), check::get(page.document.next));
  EXPECT_EQ(page.status, 200);
  EXPECT_THAT(page.document.features, SizeIs(0));
}

TEST_F(Stubs, AListOfConflictsJudgesThemTogether) {
  const std::string root = stage_.open_workspace();
  ASSERT_EQ(stage_.ask(1, check::get(root + check::items_target({.area = town(4)}, 10))).status, 200);
  flood();
  EXPECT_THAT(stage_.ask(stranger(), check::get(root + "/conflicts?limit=10000")).document.conflicts,
              SizeIs(kRivers));
}

}  // namespace
}  // namespace varde::sim
