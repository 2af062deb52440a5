#include "sim/archive.h"

#include <gmock/gmock.h>

#include "api/read/binary.h"
#include "coordinator/archive/chain.h"
#include "sim/backup.h"
#include "sim/narrow.h"

namespace varde::sim {
namespace {

class NarrowArchive : public Narrow {
 protected:
  NarrowArchive() : Narrow({.settings = {.recent_window = 2s}}) {
    for (const char* name : {"check-buildings", "check-parcels"})
      EXPECT_EQ(stage_.ask(1, check::post("/collections", fmt::format(R"({{"id":"{}"}})", name))).status,
                201);
  }

  void start(ArchivePlan plan = {}) {
    ASSERT_TRUE(stage_.cluster.run(start_archive(stage_.cluster, plan)).value());
    ASSERT_THAT(await_archive(stage_.cluster, history_), testing::SizeIs(1));
  }

  // Returns when it was there.
  Timestamp build_and_raze() {
    EXPECT_EQ(commit(1, {river()}), 200);
    const check::Transaction built = history_.transactions.back();
    EXPECT_EQ(commit(1, {{check::Write::Op::erase, built.writes[0].ref}}), 200);
    return built.at;
  }

  SimObjects& objects_ = *stage_.world.objects;
};

TEST_F(NarrowArchive, GetsWhatEndedWhileItsDestinationWasDown) {
  start();
  objects_.failures = 1;
  const Timestamp standing = build_and_raze();
  stage_.world.run_for(3min);
  EXPECT_THAT(await_archive(stage_.cluster, history_), testing::SizeIs(1));
  restore_and_inspect(objects_, standing, 1, {}, history_);
  EXPECT_THAT(history_.restores, testing::SizeIs(1));
}

TEST_F(NarrowArchive, LeavesAGapRatherThanFillADisk) {
  start();
  objects_.failures = 1;
  const Timestamp standing = build_and_raze();
  stage_.world.run_for(10s);
  stage_.cluster.node(2).for_each_env([](SimEnv& env) { env.disk().faults.capacity /= 3; });
  stage_.world.run_for(10s);
  const std::vector<TimeSpan> spans = await_archive(stage_.cluster, history_);
  ASSERT_THAT(spans, testing::SizeIs(2));
  EXPECT_TRUE(
      archive::plan_restore(objects_, *archive::list_links(objects_), standing).is(Errc::history_gone));
  for (const TimeSpan span : spans) restore_and_inspect(objects_, span.until, 1, {}, history_);
}

// Its step is longer than the recent window, so it holds versions back without being stuck.
TEST_F(NarrowArchive, LeavesNoGapForADiskWhileItCanWrite) {
  start({.step = 1min});
  stage_.world.run_for(2s);
  const Timestamp standing = build_and_raze();
  stage_.world.run_for(20s);
  stage_.cluster.node(2).for_each_env([](SimEnv& env) { env.disk().faults.capacity /= 3; });
  stage_.world.run_for(20s);
  ASSERT_THAT(await_archive(stage_.cluster, history_), testing::SizeIs(1));
  restore_and_inspect(objects_, standing, 1, {}, history_);
}

TEST_F(NarrowArchive, AGapIsExcusedOnlyByACauseAtItsOwnTime) {
  const LinkWatch links(stage_.world);
  start({.hold = 5s});
  stage_.world.run_for(10s);
  const Duration down = stage_.world.now();
  objects_.failures = 1;
  stage_.world.run_for(20s);
  build_and_raze();
  const std::vector<TimeSpan> spans = await_archive(stage_.cluster, history_);
  EXPECT_THAT(links.needless_gaps(spans, {.hold = 5s}, {}), testing::IsEmpty());
  EXPECT_THAT(links.needless_gaps(spans, {.hold = 30s}, {}), testing::SizeIs(1));
  EXPECT_THAT(links.needless_gaps(spans, {}, {{down + 5s, down + 6s}}), testing::IsEmpty());
  EXPECT_THAT(links.needless_gaps(spans, {}, {{0s, down - 5s}, {down + 30s}}), testing::SizeIs(1));
}

TEST_F(NarrowArchive, AnIdleMapAddsNoPartsAndItsLinksMerge) {
  build_and_raze();
  start({.step = 100ms});
  const Timestamp began = await_archive(stage_.cluster, history_).back().until;
  stage_.world.run_for(5min);
  const std::set<TimeSpan> links = *archive::list_links(objects_);
  EXPECT_LT(objects_.contents.size(), 100);  // Of 3,000 steps.
  for (const TimeSpan span : links)
    EXPECT_TRUE(span.until <= began || archive::read_link(objects_, span)->parts.empty());
  restore_and_inspect(objects_, began + 4min, 1, {}, history_);
}

// With the usual recent window, the catalogue ticks less often than that.
TEST(ArchiveHold, OfSecondsLeavesNoGapWhileLinksArrive) {
  Stage stage;
  ASSERT_TRUE(stage.cluster.run(start_archive(stage.cluster, {.step = 1s, .hold = 2s})).value());
  stage.world.run_for(1min);
  EXPECT_THAT(await_archive(stage.cluster, check::History{}), testing::SizeIs(1));
}

// The others fail now and then, so parts are dealt to it. It leads nothing, so nobody suspects it.
TEST(ArchiveParts, ThatAreLostOnTheirWayDoNotPassForSlow) {
  Stage stage;
  ASSERT_TRUE(stage.cluster.run(start_archive(stage.cluster, {.step = 1s})).value());
  ASSERT_THAT(await_archive(stage.cluster, check::History{}), testing::SizeIs(1));
  stage.cluster.add_node();
  stage.world.run_for(30ms);
  stage.world.isolate(4);
  stage.world.objects->failures = 0.4;
  for (int second = 0; second < 100; ++second) {
    stage.commit(1, {river()});  // A link without changes has no parts.
    stage.world.run_for(1s);
  }
  stage.world.heal();
  stage.world.objects->failures = 0;
  const auto reach = [&] { return archive::list_links(*stage.world.objects)->rbegin()->until; };
  const Timestamp before = reach();
  stage.world.run_for(20s);
  EXPECT_GT(reach(), before);
}

TEST(RestoreInstalments, BringPinsAfterTheBeginning) {
  Stage source;
  EXPECT_EQ(source.ask(1, check::post("/snapshots", "{}")).status, 201);
  Manifest manifest = source.cluster.run(take_backup(source.cluster)).value()->manifest;
  const Manifest some{.id = manifest.id, .at = manifest.at, .pins = std::exchange(manifest.pins, {})};
  World world(2);
  Cluster target(world, {});
  world.run_for(3s);
  const auto send = [&](const char* method, std::string_view step, const Manifest& body) {
    return target
        .call(1, {method, fmt::format("/cluster/restores/{:016x}{}", body.id, step), {}, binary::write(body)})
        ->status;
  };
  EXPECT_EQ(send("POST", "/instalments", some), 409);
  EXPECT_EQ(send("PUT", "", manifest), 204);
  for (int tries = 0; tries < 2; ++tries) EXPECT_EQ(send("POST", "/instalments", some), 204);
  EXPECT_EQ(send("POST", "/finish", manifest), 204);
  EXPECT_THAT(target.call(1, check::get("/snapshots"))->body,
              testing::HasSubstr(fmt::format("{:016x}", some.pins.at(0).owner)));
}

TEST(ArchiveChain, ADeposedArchiversLinkLeadsNowhereAndHidesNothing) {
  const auto link = [](uint64_t since, uint64_t until) {
    return TimeSpan{Timestamp{since}, Timestamp{until}};
  };
  const std::set links{link(0, 10), link(10, 20), link(10, 25), link(20, 30), link(40, 50), link(0, 50)};
  EXPECT_THAT(archive::restorable_in(links), testing::ElementsAre(link(10, 30), link(50, 50)));
  EXPECT_THAT(archive::chains_to(links, Timestamp{27}).at(0),
              testing::ElementsAre(link(0, 10), link(10, 20), link(20, 30)));
  EXPECT_THAT(archive::chains_to(links, Timestamp{45}), testing::IsEmpty());
}

}  // namespace
}  // namespace varde::sim
