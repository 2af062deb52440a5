#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

// A host that is 70% busy has no time for dearer searches and for folding too.
TEST(OpenUnfoldedLanding, MakesNoSearchDearer) {
  Stage stage({.nodes = 1});
  const std::vector<std::string> ids = stage.commit(1, std::vector(500, house_in(town(0)))).document.ids;
  std::vector<check::Write> writes;
  writes.reserve(ids.size());
  for (const std::string& id : ids)
    writes.push_back({check::Write::Op::update, {check::Layer::roads, id}, {{}, {7}}, /*parts=*/1});
  const std::string root = stage.open_workspace();
  ASSERT_EQ(stage.ask(1, check::post(root + "/transactions", check::transaction_body({}, writes))).status,
            200);
  const auto effort_of_a_search = [&] {
    const Duration before = effort.total;
    EXPECT_EQ(stage.search(1, town(0)).document.features.size(), ids.size());
    return (effort.total - before) / 1ns;
  };
  const int64_t usual = effort_of_a_search();
  stage.world.routine_duties_wait = 1000h;
  ASSERT_EQ(stage.ask(1, check::post(root + "/commit")).status, 200);
  const int64_t unfolded = effort_of_a_search();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(unfolded, usual * 101 / 100), "");
}

}  // namespace
}  // namespace varde::sim
