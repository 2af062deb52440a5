// Collections from before conversions were fixed get theirs.
#include <gtest/gtest.h>

#include "sim/backup.h"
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

TEST(Conversions, AreFixedByARestore) {
  std::optional<Backup> old;
  {
    Stage stage;
    for (const char* name : {"pipes", "valves"}) {
      const std::string body = fmt::format(R"({{"id":"{}","storageCrs":"EPSG:25833"}})", name);
      ASSERT_EQ(stage.ask(1, check::post("/collections", body)).status, 201);
    }
    old = backup_of(stage);
    for (Collection& collection : old->manifest.collections) collection.conversion.reset();
  }
  World world(2);
  Cluster restored(world, {});
  ASSERT_TRUE(restore_into(restored, *old));
  EXPECT_EQ(conversions_in(**restored.run(take_backup(restored))), std::pair(2, 1));
}

}  // namespace
}  // namespace varde::sim
