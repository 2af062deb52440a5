// Collections from before conversions were fixed get theirs.
#include <gtest/gtest.h>

#include "sim/backup.h"
#include "sim/rolling_upgrade.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

Backup backup_of(Stage& stage) { return **stage.cluster.run(take_backup(stage.cluster)); }

// How many collections have a conversion, and how many of those hold a recipe.
std::pair<int, int> conversions_in(const Backup& backup) {
  std::pair counts{0, 0};
  for (const Collection& collection : backup.manifest.collections) {
    counts.first += collection.conversion ? 1 : 0;
    counts.second += collection.conversion && collection.conversion->is_well_formed() ? 1 : 0;
  }
  return counts;
}

TEST(Conversions, AreFixedByAnUpgradeAndByARestore) {
  std::optional<Backup> old;
  {
    Stage stage({.nodes = 3, .release = kOldRelease});
    for (const char* name : {"pipes", "valves"}) {
      const std::string body = fmt::format(R"({{"id":"{}","storageCrs":"EPSG:25833"}})", name);
      ASSERT_EQ(stage.ask(1, check::post("/collections", body)).status, 201);
    }
    for (const NodeId id : {1, 2, 3}) {
      old = backup_of(stage);
      EXPECT_EQ(conversions_in(*old), std::pair(0, 0));
      SimNode& node = stage.cluster.node(id);
      node.retire();
      ASSERT_TRUE(stage.world.run_until([&] { return !node.up(); }, 1min));
      node.install(kNewRelease);
      node.start();
      stage.world.run_for(5s);
    }
    EXPECT_EQ(conversions_in(backup_of(stage)), std::pair(2, 1));
  }
  World world(2);
  Cluster restored(world, {});
  ASSERT_TRUE(restore_into(restored, *old));
  EXPECT_EQ(conversions_in(**restored.run(take_backup(restored))), std::pair(2, 1));
}

}  // namespace
}  // namespace varde::sim
