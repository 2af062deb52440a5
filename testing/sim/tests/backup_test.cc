#include "sim/backup.h"

#include <gmock/gmock.h>

#include "api/read/binary.h"
#include "sim/leaps.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

TEST(Backup, IsRestoredToAClusterWhoseClockIsBehind) {
  Stage stage;
  stage.for_each_env([](SimEnv& env) { set_both_clocks(env, 24h); });
  ASSERT_EQ(stage.commit(1, {river()}).status, 200);
  const Result<Backup> backup = stage.cluster.run(take_backup(stage.cluster)).value();
  ASSERT_TRUE(backup);

  check::History history;
  restore_and_inspect(*backup, 1, {}, history);
  ASSERT_EQ(history.restores.size(), 1) << history.complaints.at(0).detail;
  EXPECT_THAT(history.restores[0].reads.at(0).answer, testing::SizeIs(1));
}

TEST(Backup, IsRestoredAlthoughAClockWasOnceYearsAhead) {
  Stage stage;
  stage.for_each_env([](SimEnv& env) { set_both_clocks(env, 2 * 365 * 24h); });
  ASSERT_EQ(stage.commit(1, {river()}).status, 200);
  stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 0s; });
  stage.world.run_for(5s);
  const Backup backup = *stage.cluster.run(take_backup(stage.cluster)).value();

  check::History history;
  restore_and_inspect(backup, 1, {}, history);
  EXPECT_EQ(history.restores.size(), 1) << history.complaints.at(0).detail;
}

TEST(Backup, ARestoreLeapsOverTheTimesThatItsSourceHasReachedSince) {
  Stage source;
  Manifest manifest = source.cluster.run(take_backup(source.cluster)).value()->manifest;
  manifest.lead = 30 * 24h;  // So it is a month old, and its cluster a month ahead.

  World world(2);
  Cluster cluster(world, {});
  world.run_for(3s);
  const std::string path = fmt::format("/cluster/restores/{:016x}", manifest.id);
  ASSERT_EQ(cluster.call(1, {"PUT", path, {}, binary::write(manifest)})->status, 204);
  ASSERT_EQ(cluster.call(1, {"POST", path + "/finish", {}, binary::write(manifest)})->status, 204);
  EXPECT_GT(cluster.run(take_backup(cluster)).value()->manifest.at, manifest.at + manifest.lead);
}

TEST(Backup, ARestoreThroughANodeWithASlowClockLeapsByDaysOnly) {
  Stage source;
  const Manifest manifest = source.cluster.run(take_backup(source.cluster)).value()->manifest;
  World world(2);
  Cluster cluster(world, {.nodes = 3});
  world.run_for(3s);
  cluster.node(1).for_each_env([](SimEnv& env) { env.wall_clock_error = -20 * 365 * 24h; });
  const std::string path = fmt::format("/cluster/restores/{:016x}", manifest.id);
  ASSERT_EQ(cluster.call(1, {"PUT", path, {}, binary::write(manifest)})->status, 204);
  ASSERT_EQ(cluster.call(1, {"POST", path + "/finish", {}, binary::write(manifest)})->status, 204);
  world.run_for(3s);
  EXPECT_LT(cluster.run(take_backup(cluster)).value()->manifest.at, manifest.at + 10 * 24h);
}

// The standby has run beside its source since before the backup.
class RestoredDates : public testing::Test {
 protected:
  RestoredDates() { world_.run_for(5s); }

  void set_clock(NodeId node, Duration error) {
    standby_.node(node).for_each_env([&](SimEnv& env) { env.wall_clock_error = error; });
  }
  void expect_to_stay_after_a_restore_at(NodeId node) {
    Stage source;
    source.world.run_for(1min);
    const Manifest manifest = source.cluster.run(take_backup(source.cluster)).value()->manifest;
    world_.run_for(2min);
    const std::string path = fmt::format("/cluster/restores/{:016x}", manifest.id);
    ASSERT_EQ(standby_.call(node, {"PUT", path, {}, binary::write(manifest)})->status, 204);
    ASSERT_EQ(standby_.call(node, {"POST", path + "/finish", {}, binary::write(manifest)})->status, 204);
    set_clock(node, 0s);
    world_.run_for(20s);
    const LongHistory restored = standby_.run(take_backup(standby_)).value()->manifest.history;
    EXPECT_EQ(*restored.time_of(manifest.taken(), kLatest),
              *manifest.history.time_of(manifest.taken(), kLatest));
  }

  World world_{2};
  Cluster standby_{world_, {.nodes = 5}};
};

TEST_F(RestoredDates, OweNothingToALeapOfTheStandby) {
  standby_.node(1).for_each_env([](SimEnv& env) { set_both_clocks(env, 10s); });
  world_.run_for(2s);
  set_clock(1, 0s);
  expect_to_stay_after_a_restore_at(1);
}

TEST_F(RestoredDates, OweNothingToTheClockOfTheNodeThatWasAsked) {
  const std::set<NodeId> catalogue = standby_.run(standby_.survey(1, 10s)).value()->catalogue;
  NodeId slow = 1;
  while (catalogue.contains(slow)) ++slow;
  set_clock(slow, -1h);
  expect_to_stay_after_a_restore_at(slow);
}

TEST(Backup, IsSoundAfterClocksWereOverACenturyApart) {
  Stage stage;
  for (const int years : {90, -20, 91, 0}) {
    stage.for_each_env([&](SimEnv& env) { env.wall_clock_error = years * 365 * 24h; });
    stage.world.run_for(3s);
  }
  EXPECT_TRUE(check_times(stage.cluster.run(take_backup(stage.cluster)).value()->manifest));
}

// An override of the catalogue can lose a base's pin. So does a restore that is not given it.
TEST(Backup, NamesAWorkspaceWithoutItsBaseUntilThatIsDiscarded) {
  Stage source;
  const std::string workspace = source.open_workspace();
  Backup backup = *source.cluster.run(take_backup(source.cluster)).value();
  backup.manifest.pins.clear();
  World world(2);
  Cluster cluster(world, {.settings = {.recent_window = 2s}});
  world.run_for(3s);
  const std::string path = fmt::format("/cluster/restores/{:016x}", backup.manifest.id);
  ASSERT_EQ(cluster.call(1, {"PUT", path, {}, binary::write(backup.manifest)})->status, 204);
  for (const BytesView page : backup.pages)
    ASSERT_EQ(cluster.call(1, {"POST", path + "/pages", {}, binary::write(page)})->status, 204);
  ASSERT_EQ(cluster.call(1, {"POST", path + "/finish", {}, binary::write(backup.manifest)})->status, 204);
  world.run_for(10s);

  const Result<Backup> refused = cluster.run(take_backup(cluster)).value();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().detail,
              testing::AllOf(testing::HasSubstr(R"("status":409)"),
                             testing::HasSubstr(workspace.substr(workspace.rfind('/') + 1))));
  ASSERT_EQ(cluster.call(1, {"DELETE", workspace})->status, 204);
  EXPECT_TRUE(cluster.run(take_backup(cluster)).value());
}

TEST(Backup, APageThatAFrozenNodeSendsLateBringsNoDeletedFeatureBack) {
  Stage source;
  const Answered stored = source.commit(1, {house_in(town(0))});
  const Backup backup = *source.cluster.run(take_backup(source.cluster)).value();

  World world(2);
  Cluster cluster(world, {.settings = {.recent_window = 2s}});
  world.run_for(3s);
  const std::string path = fmt::format("/cluster/restores/{:016x}", backup.manifest.id);
  const auto send_pages = [&](NodeId node) {
    for (const BytesView page : backup.pages)
      std::ignore = cluster.call(node, {"POST", path + "/pages", {}, binary::write(page)});
  };
  ASSERT_EQ(cluster.call(1, {"PUT", path, {}, binary::write(backup.manifest)})->status, 204);
  world.run_for(2s);
  const NodeId late = cluster.shards(1).front().leader % 3 + 1, other = late % 3 + 1;
  world.isolate(late);
  world.run_for(5s);
  send_pages(other);
  ASSERT_EQ(cluster.call(other, {"POST", path + "/finish", {}, binary::write(backup.manifest)})->status, 204);
  const std::string items = "/collections/" + backup.manifest.collections.at(0).name + "/items";
  const std::string house = items + "/" + stored.document.ids.at(0);
  ASSERT_EQ(cluster.call(other, {"DELETE", house})->status, 204);
  world.run_for(60s);

  // It hears nothing, but is heard.
  world.heal();
  for (NodeId node = 1; node <= 3; ++node) {
    if (node != late) world.cut(node, late);
  }
  send_pages(late);
  EXPECT_EQ(cluster.call(other, check::get(house))->status, 404);
}

}  // namespace
}  // namespace varde::sim
