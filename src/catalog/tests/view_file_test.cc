#include "catalog/cache/view_file.h"

#include <gtest/gtest.h>

#include "simenv/sim_env.h"
#include "simenv/world.h"

namespace varde::catalog {
namespace {

TEST(ViewFile, ALargeCatalogueIsSavedAtOnceWhenANodeMovesOrLeaves) {
  sim::World world(1);
  sim::SimEnv env(world, host_id(1, 0));
  CatalogState state = founding_state({1, 2, 3}, {}, Bytes(1 << 20, 's'));
  state.nodes[2].peer_address = "here";
  ViewFile file(env, state);
  const auto saved = [&] {
    ++state.view.edition;
    file.save_within(0s);
    world.run_for(1s);
    return **ViewFile(env, state).load();
  };
  const uint64_t first = saved().view.edition;
  EXPECT_EQ(saved().view.edition, first);

  state.nodes[2].peer_address = "there";
  EXPECT_EQ(saved().nodes.at(2).peer_address, "there");
  state.view.barred.nodes.insert(3);
  EXPECT_TRUE(saved().view.barred.nodes.contains(3));
}

}  // namespace
}  // namespace varde::catalog
