#include "sim/backup.h"

#include <gmock/gmock.h>

#include "sim/stage.h"

namespace varde::sim {
namespace {

TEST(Backup, IsRestoredToAClusterWhoseClockIsBehind) {
  Stage stage;
  stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 24h; });
  ASSERT_EQ(stage.commit(1, {river()}).status, 200);
  const Result<Backup> backup = stage.cluster.run(take_backup(stage.cluster)).value();
  ASSERT_TRUE(backup);

  check::History history;
  restore_and_inspect(*backup, 1, {}, history);
  ASSERT_EQ(history.restores.size(), 1) << history.complaints.at(0).detail;
  EXPECT_THAT(history.restores[0].reads.at(0).answer, testing::SizeIs(1));
}

}  // namespace
}  // namespace varde::sim
