// A cache that differs from the catalogue, whatever the cause, is found out and replaced.
#include <gmock/gmock.h>

#include "catalog/tests/test_cluster.h"

namespace varde::catalog {
namespace {

class Astray : public TestCluster {
 protected:
  static constexpr NodeId kVictim = 4;

  Astray() {
    found(kVictim, {.repair_after = 1h});
    world_.run_for(5s);
    create("roads");
    world_.run_for(3s);
  }

  void create(const std::string& name) {
    ASSERT_TRUE(run(1, catalog(1).create_collection({.name = name, .description = name}, soon(1))));
  }
  // Leaves it down.
  void tamper(FunctionRef<void(CatalogState&)> change) {
    CatalogState state = catalog(kVictim).state();
    crash(kVictim);
    change(state);
    sim::SimEnv& env = world_.host(host_id(kVictim, 0));
    env.restart();
    ViewFile file(env, state);
    file.save_within(0s);
    world_.run_for(1s);
  }
  Status refresh() { return run(kVictim, catalog(kVictim).refresh(soon(kVictim))); }
  void expect_mended() {
    ASSERT_TRUE(refresh());
    world_.run_for(3s);
    ASSERT_TRUE(
        world_.run_until([&] { return catalog(1).view().edition == catalog(kVictim).view().edition; }));
    EXPECT_TRUE(image_of(catalog(kVictim).state()) == image_of(catalog(1).state()));
    EXPECT_EQ(status().nodes.back().trouble, "");
  }
};

TEST_F(Astray, ACacheThatFailsAtACommandIsNotTakenForFresh) {
  tamper([](CatalogState& state) { state.view.collections.at("roads").history = 1h; });
  Collection was = catalog(1).view().collections.at("roads"), wanted = was;
  wanted.needs_approval = true;
  ASSERT_TRUE(run(1, catalog(1).redefine_collection(was, wanted, soon(1))));
  start(kVictim);
  ASSERT_TRUE(refresh());
  EXPECT_TRUE(catalog(kVictim).view().collections.at("roads").needs_approval);
  expect_mended();
}

TEST_F(Astray, ACacheThatIsAheadOnAnotherHistoryStopsAnsweringAndSaysSo) {
  uint64_t edition = 0;
  tamper([&](CatalogState& state) {
    for (int i = 0; i < 500; ++i) ASSERT_TRUE(execute(state, command::SetAccount{"ghost", Account{}}));
    edition = state.view.edition;
  });
  world_.network.latency = 2ms;
  start(kVictim);
  ASSERT_TRUE(world_.run_until([&] { return !catalog(kVictim).has_view(); }, 2s));
  EXPECT_TRUE(within(2s, [](const ClusterStatus& now) {
    return now.nodes.back().trouble.find("fetching the catalogue anew") != std::string::npos;
  }));
  expect_mended();
  EXPECT_GT(catalog(kVictim).view().edition, edition);
}

TEST_F(Astray, CollectionsThatACacheHasMistakenAreMarked) {
  tamper(
      [](CatalogState& state) { ASSERT_TRUE(execute(state, command::CreateCollection{{.name = "wells"}})); });
  for (const char* name : {"pumps", "wells", "trees"}) create(name);
  start(kVictim);
  expect_mended();
  for (const auto& [name, collection] : catalog(1).view().collections)
    EXPECT_EQ(collection.confused, name == "pumps" || name == "wells") << name;
}

}  // namespace
}  // namespace varde::catalog
