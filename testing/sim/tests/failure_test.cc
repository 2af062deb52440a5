// What users see when machines and disks fail. Times are simulated, so their limits are exact.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/leaps.h"
#include "sim/stage.h"

namespace varde::sim {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::SizeIs;

NodeId after(NodeId node, NodeId nodes = 3) { return node % nodes + 1; }
SimDisk& disk_of(Stage& stage, NodeId node) { return stage.world.host(host_id(node, 0)).disk(); }

class LeaderDeath : public testing::TestWithParam<Crash> {};

TEST_P(LeaderDeath, ItsShardsServeAgainSoonAndOthersDoNotNotice) {
  Duration longest{};
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Stage stage({.nodes = 5}, seed);
    const std::vector<ShardState> shards = stage.cluster.shards(1);
    const NodeId dead = shards[0].leader, observer = after(dead, 5);
    stage.time_until_writable(observer, kValley);
    stage.cluster.node(dead).crash(GetParam());
    const Duration died = stage.world.now();
    for (int32_t index = 1; index < kTowns; ++index) {
      if (shards[index].leader != dead)
        EXPECT_LT(stage.time_until_writable(observer, town(index)), 20ms) << seed;
    }
    stage.time_until_writable(observer, town(0));
    longest = std::max(longest, stage.world.now() - died);
  }
  EXPECT_LT(longest, 1500ms);
  fmt::print("the longest of 50 outages lasted {:.3f} s\n", longest / 1.0s);
}

Task<> keep_writing(Stage& stage, NodeId through, Duration& last, Duration& longest_gap) {
  for (;;) {
    HttpRequest request = check::post("/transactions", check::transaction_body({}, {house_in(town(0))}));
    const Result<HttpResponse> reply = co_await stage.cluster.send(through - 1, std::move(request), 10s);
    const Duration now = stage.world.now();
    if (reply && reply->status == 200) longest_gap = std::max(longest_gap, now - std::exchange(last, now));
    co_await stage.cluster.sleep(10ms);
  }
}

// Most nodes of a large cluster do not watch the leader, and must learn of its successor by asking.
TEST_P(LeaderDeath, WritesUnderWayThroughADistantNodeGoOnSoon) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage stage({.nodes = 24, .zones = 3}, seed);
    stage.world.network = {.latency = 500us, .jitter = 8ms};
    const NodeId dead = stage.shard_of(0).leader;
    Duration last = stage.world.now(), longest_gap{};
    Scope writer;
    writer.spawn(keep_writing(stage, after(dead + 11, 24), last, longest_gap));
    stage.world.run_for(stage.world.random().between(Duration(1s), Duration(2s)));
    stage.cluster.node(dead).crash(GetParam());
    stage.world.run_for(3s);
    EXPECT_LT(std::max(longest_gap, stage.world.now() - last), 1260ms) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Crashes, LeaderDeath, testing::Values(Crash::process, Crash::power));

// Saturated hosts bear a longer silence, so that a flood costs no leader.
TEST(OpenLeaderDeath, AmongSaturatedNodesIsAsShort) {
  Stage stage;
  stage.for_each_env([](SimEnv& env) { env.looks_busy = true; });
  stage.world.run_for(3s);
  const NodeId dead = stage.shard_of(0).leader;
  stage.cluster.node(dead).crash(Crash::power);
  const Duration outage = stage.time_until_writable(after(dead), town(0));
  ASSERT_LT(outage, 6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(outage, 1500ms), "outage");
}

// A machine that boots again resets each connection only when it is next used.
TEST(Failover, IsNotDelayedWhenOneFollowerNoticesFirst) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Stage stage({}, seed);
    const NodeId dead = stage.shard_of(0).leader, first = after(seed % 2 == 0 ? dead : after(dead));
    Duration last = stage.world.now(), longest_gap{};
    Scope writer;
    writer.spawn(keep_writing(stage, after(dead), last, longest_gap));
    stage.world.run_for(stage.world.random().between(Duration(1s), Duration(2s)));
    stage.cluster.node(dead).crash(Crash::power);
    stage.world.run_for(stage.world.random().between(Duration(0s), Duration(600ms)));
    stage.world.close_connection(host_id(dead, 0), host_id(first, 0));
    stage.world.run_for(4s);
    EXPECT_LT(std::max(longest_gap, stage.world.now() - last), 1260ms) << seed;
  }
}

TEST(PlannedStop, LeavesNoGapInService) {
  Stage stage;
  const NodeId leaving = stage.shard_of(0).leader;
  stage.cluster.node(leaving).retire();
  for (int round = 0; round < 300; ++round) {
    const Duration began = stage.world.now();
    ASSERT_EQ(stage.commit(after(leaving), {house_in(town(0))}).status, 200);
    ASSERT_LT(stage.world.now() - began, 200ms);
    stage.world.run_for(20ms);
  }
  EXPECT_FALSE(stage.cluster.node(leaving).up());
}

TEST(NoMajority, TheShardRefusesWhileOthersCarryOnWithoutTheCatalogue) {
  Stage stage({.nodes = 6});
  stage.world.run_for(20s);
  const std::vector<ShardState> shards = stage.cluster.shards(6);
  // Nodes 1 to 3 founded the catalogue.
  for (const NodeId node : {1, 2}) stage.cluster.node(node).crash(Crash::power);
  stage.world.run_for(2s);
  std::set<bool> kinds;
  for (int32_t index = 0; index < kTowns; ++index) {
    const bool has_majority =
        std::ranges::count_if(shards[index].replicas, [](NodeId node) { return node > 2; }) >= 2;
    kinds.insert(has_majority);
    const Duration began = stage.world.now();
    const Answered reply = stage.commit(6, {house_in(town(index))});
    EXPECT_LE(stage.world.now() - began, 10s);
    if (has_majority) {
      EXPECT_EQ(reply.status, 200) << reply.body;
    } else {
      EXPECT_THAT(reply.status, AnyOf(503, 504));
      EXPECT_THAT(reply.body, HasSubstr(std::to_string(shards[index].id)));
    }
  }
  EXPECT_THAT(kinds, SizeIs(2)) << "the placement did not give both cases";
}

// One clock takes the cluster's time ahead, and is put right while all the nodes are off. The shard returns
// before the catalogue, which alone remembers that time.
TEST(Cursor, OfASearchJustAfterEveryNodeRestartedIsGood) {
  for (const Duration ahead_for : {3s, 30s}) {  // The horizon is about to leap, or has done so.
    SCOPED_TRACE(ahead_for / 1s);
    Stage stage({.nodes = 6, .settings = {.recent_window = 5s}});
    stage.world.run_for(2min);  // Until shards have stopped merging, which would record the time.
    const std::vector<NodeId> replicas = stage.shard_of(0).replicas;
    NodeId late = 1;  // Nodes 1 to 3 founded the catalogue.
    while (std::ranges::count(replicas, late) > 0) ++late;
    ASSERT_LE(late, 3) << "the placement put the shard with the catalogue";
    ASSERT_EQ(stage.commit(1, std::vector(20, house_in(town(0)))).status, 200);
    stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 1h; });
    stage.world.run_for(ahead_for);
    for (NodeId node = 1; node <= 6; ++node) stage.cluster.node(node).crash(Crash::power);
    stage.for_each_env([](SimEnv& env) { env.wall_clock_error = 0h; });
    for (NodeId node = 1; node <= 6; ++node) {
      stage.world.after(node == late ? 400ms : 0ms, [&, node] { stage.cluster.node(node).start(); });
    }

    Answered page = stage.ask(replicas[0], check::get(check::items_target({.area = town(0)}, 1)));
    for (int pages = 1; pages < 20; ++pages) {
      ASSERT_EQ(page.status, 200) << page.body;
      stage.world.run_for(1s);
      page = stage.ask(replicas[0], check::get(page.document.next));
    }
    EXPECT_THAT(page.document.features, SizeIs(1));
  }
}

// Projected coordinates lie in the last shard, far from the bbox. Only its replicas hear its leader's fast
// clock.
TEST(Bbox, OfAPinOrAWorkspaceDoesNotHideACommitToAProjectedCollection) {
  for (const std::string kind : {"/snapshots", "/workspaces"}) {
    SCOPED_TRACE(kind);
    Stage stage({.nodes = 9});
    const std::string wells = R"({"id":"wells","storageCrs":"http://www.opengis.net/def/crs/EPSG/0/25833"})";
    ASSERT_EQ(stage.ask(1, check::post("/collections", wells)).status, 201);
    stage.world.run_for(10s);
    const ShardState far = stage.shard_of(kTowns - 1);
    const auto hears = [&](NodeId node) { return node <= 3 || std::ranges::count(far.replicas, node) > 0; };
    int32_t index = 0;
    while (index < kTowns && hears(stage.shard_of(index).leader)) ++index;
    ASSERT_LT(index, kTowns) << "the placement has no leader apart from the last shard and the catalogue";
    const NodeId near = stage.shard_of(index).leader;

    set_both_clocks(stage.world.host(host_id(far.leader, 0)), 1h);
    const std::string well = R"({"type":"Feature","geometry":{"type":"Point","coordinates":[15,60]}})";
    const Answered made = stage.ask(far.leader, check::post("/collections/wells/items", well));
    ASSERT_EQ(made.status, 201) << made.body;
    const std::string body =
        fmt::format(R"({{{}"bbox":[{}]}})", kind == "/workspaces" ? R"("name":"w",)" : "",
                    check::format_bbox(town(index)));
    const check::Document opened = stage.ask(near, check::post(kind, body)).document;
    EXPECT_GE(opened.base ? opened.base : opened.snapshot, made.document.commit.value());
  }
}

enum class Loss : uint8_t { empty, old, corrupt };
class LostData : public testing::TestWithParam<Loss> {};

TEST_P(LostData, TheShardWaitsForTheOnlyCopyOfACommit) {
  Stage stage;
  const NodeId leader = stage.shard_of(0).leader, forgetful = after(leader), behind = after(forgetful);
  const SimDisk::Image before = disk_of(stage, forgetful).image();
  stage.world.isolate(behind);
  stage.world.run_for(2s);
  for (int round = 0; round < 20; ++round) ASSERT_EQ(stage.commit(leader, {house_in(town(0))}).status, 200);

  for (const NodeId node : {forgetful, leader}) stage.cluster.node(node).crash(Crash::process);
  if (GetParam() == Loss::corrupt) {
    for (const auto& [name, contents] : disk_of(stage, forgetful).image()) {
      for (int flips = 0; flips < 20; ++flips) disk_of(stage, forgetful).corrupt(name);
    }
  } else {
    disk_of(stage, forgetful).restore(GetParam() == Loss::old ? before : SimDisk::Image{});
  }
  stage.world.heal();
  stage.cluster.node(forgetful).start();
  stage.world.run_for(5s);
  for (const NodeId node : {forgetful, behind}) EXPECT_EQ(stage.search(node, town(0)).status, 503);

  stage.cluster.node(leader).start();
  EXPECT_LT(stage.time_until_writable(forgetful, town(1)), 10s);
  // The repaired replica is a real one: the shard now outlives the former leader.
  stage.world.run_for(10s);
  stage.cluster.node(leader).crash(Crash::power);
  EXPECT_THAT(stage.search(forgetful, town(0)).document.features, SizeIs(20));
}

INSTANTIATE_TEST_SUITE_P(Disks, LostData, testing::Values(Loss::empty, Loss::old, Loss::corrupt));

TEST(Restart, WritesResumeWhenOneOfTwoCrashedNodesReturns) {
  for (const NodeId survivor : {1, 2, 3}) {
    Stage stage;
    ASSERT_EQ(stage.commit(1, {river()}).status, 200);
    for (const NodeId node : {after(survivor), after(after(survivor))})
      stage.cluster.node(node).crash(Crash::process);
    stage.world.run_for(3s);
    stage.cluster.node(after(survivor)).start();
    EXPECT_LT(stage.time_until_writable(survivor, kValley), 10s);
    EXPECT_THAT(stage.search(survivor, kValley).document.features, SizeIs(2));
  }
}

TEST(Restart, EverythingReturnsByItselfAfterAPowerCut) {
  for (const uint32_t nodes : {1, 3, 5}) {
    Stage stage({.nodes = nodes, .lanes = 2});
    ASSERT_EQ(stage.commit(1, {river()}).status, 200);
    for (NodeId node = 1; node <= nodes; ++node) stage.cluster.node(node).crash(Crash::power);
    for (NodeId node = 1; node <= nodes; ++node) stage.cluster.node(node).start();
    EXPECT_LT(stage.time_until_writable(1, kValley), 10s);
    EXPECT_THAT(stage.search(nodes, kValley).document.features, SizeIs(2));
  }
}

TEST(BadDisk, AFailedSyncIsNeverAcknowledged) {
  Stage stage;
  stage.for_each_env([](SimEnv& env) { env.disk().faults.sync_failure = 1; });
  EXPECT_NE(stage.commit(1, {house_in(town(0))}).status, 200);
  stage.for_each_env([](SimEnv& env) { env.disk().faults = {}; });
  EXPECT_LT(stage.time_until_writable(1, town(1)), 10s);
  for (const NodeId node : {1, 2, 3}) stage.cluster.node(node).crash(Crash::power);
  for (const NodeId node : {1, 2, 3}) stage.cluster.node(node).start();
  EXPECT_THAT(stage.search(1, town(1)).document.features, SizeIs(1));
}

// The restart reads a checkpoint's record from the page cache, and the power cut then takes that record away.
TEST(BadDisk, ARestartKeepsTheFilesOfACheckpointUntilTheNextIsDurable) {
  const std::vector<check::Write> houses(100, house_in(town(0)));
  for (uint64_t seed = 1; seed <= 15; ++seed) {
    Stage stage({.nodes = 1, .memory_bytes = 128 << 10}, seed);
    SimNode& node = stage.cluster.node(1);
    SimEnv& env = stage.world.host(host_id(1, 0));
    for (size_t round = 1; round <= 30; ++round) {
      ASSERT_EQ(stage.commit(1, houses).status, 200) << seed;
      env.disk().faults.sync_failure = 0.3;
      stage.world.run_for(env.random().between(0ms, 1500ms));
      node.crash(Crash::process);
      env.disk().faults.sync_failure = 1;
      node.start();
      stage.world.run_for(10ms);
      node.crash(Crash::power);
      env.disk().faults = {};
      node.start();
      stage.world.run_for(3s);
      ASSERT_EQ(stage.search(1, town(0)).document.features.size(), round * houses.size()) << seed;
    }
  }
}

TEST(BadDisk, AFullOneRefusesWritesUntilSpaceReturns) {
  Stage stage;
  stage.for_each_env([](SimEnv& env) { env.disk().faults.capacity = env.disk().used_bytes() + 10'000; });
  stage.world.run_for(2s);
  const Answered refusal = stage.commit(1, {house_in(town(0))});
  EXPECT_THAT(refusal.status, AnyOf(429, 503)) << refusal.body;
  EXPECT_THAT(refusal.body, HasSubstr("disk"));
  stage.for_each_env([](SimEnv& env) { env.disk().faults = {}; });
  EXPECT_LT(stage.time_until_writable(1, town(0)), 10s);
  EXPECT_THAT(stage.search(1, town(0)).document.features, SizeIs(1));
}

TEST(BadDisk, FullOnesStopNoSearchOfSeveralShards) {
  struct Case {
    std::vector<NodeId> full;
    NodeId dead = 0;
  };
  for (const auto& [full, dead] : {Case{{2, 3}}, Case{{1, 2}}, Case{{1, 2, 3}}, Case{{2}, 3}}) {
    Stage stage;
    ASSERT_EQ(stage.commit(1, {house_in(town(0))}).status, 200);
    if (dead != 0) {
      stage.cluster.node(dead).crash(Crash::power);
      stage.world.run_for(5s);
    }
    for (const NodeId node : full)
      stage.cluster.node(node).for_each_env([](SimEnv& env) { env.disk().faults.capacity = 1; });
    for (int round = 0; round < 3; ++round) {
      stage.world.run_for(1min);
      const Answered found = stage.search(1, kValley);
      ASSERT_EQ(found.status, 200) << testing::PrintToString(full) << round << found.body;
      EXPECT_THAT(found.document.features, SizeIs(1));
    }
  }
}

// An operator who sees nothing waiting may take the next disk away.
TEST(BadDisk, TheCataloguesReplicaIsAmongThoseThatWaitForRepair) {
  Stage stage;
  SimNode& node = stage.cluster.node(3);
  node.crash(Crash::power);
  node.replace_disks();
  node.for_each_env([](SimEnv& env) { env.stick_disk(true); });
  node.start();
  stage.world.run_for(5s);
  const auto survey = [&] { return stage.cluster.run(stage.cluster.survey(1, 1s)).value().value(); };
  EXPECT_EQ(survey().waiting, survey().shards.size() + 1);
  node.for_each_env([](SimEnv& env) { env.stick_disk(false); });
  stage.world.run_for(10s);
  EXPECT_EQ(survey().waiting, 0);
}

// A blank replica is made when a candidate calls, and dropped when nobody has called for a while.
TEST(BadDisk, AReplicaThatAnEmptyOneLacksWaitsThoughNobodyCallsIt) {
  Stage stage({.nodes = 6, .settings = {.repair_after = 1h}});
  const auto survey = [&](NodeId node) {
    return stage.cluster.run(stage.cluster.survey(node, 1s)).value().value();
  };
  const Survey before = survey(1);
  const auto off_catalogue = [&](NodeId node) { return !before.catalogue.contains(node); };
  const auto shard = std::ranges::find_if(before.shards, [&](const ShardState& each) {
    return std::ranges::count_if(each.replicas, off_catalogue) >= 2;
  });
  ASSERT_NE(shard, before.shards.end());
  std::vector<NodeId> team = shard->replicas;
  std::ranges::partition(team, off_catalogue);
  const NodeId replaced = team[0], absent = team[1], candidate = team[2];
  stage.cluster.node(replaced).crash(Crash::power);
  stage.cluster.node(replaced).replace_disks();
  stage.cluster.node(absent).crash(Crash::power);
  stage.cluster.node(replaced).start();
  stage.world.run_for(5s);
  const uint64_t waiting = survey(replaced).waiting;
  ASSERT_GT(waiting, 0);
  stage.cluster.node(candidate).crash(Crash::power);
  stage.world.run_for(20s);
  EXPECT_EQ(survey(replaced).waiting, waiting);
}

TEST(BadDisk, ALeaderWithAStuckOneIsReplaced) {
  Stage stage;
  const NodeId leader = stage.shard_of(0).leader;
  stage.world.host(host_id(leader, 0)).stick_disk(true);
  EXPECT_LT(stage.time_until_writable(after(leader), town(0)), 10s);
}

TEST(BadDisk, ACorruptBlockIsNeverServedAndIsRepaired) {
  Stage stage({.memory_bytes = 128 << 10});
  const std::vector<check::Write> houses(100, house_in(town(0)));
  for (int round = 0; round < 20; ++round) {
    ASSERT_EQ(stage.commit(1, houses).status, 200);
    stage.world.run_for(1s);
  }
  stage.world.run_for(5s);
  const Answered before = stage.search(1, town(0));
  // There are three copies, so each must have been repaired before the last rounds can pass.
  for (int round = 0; round < 6; ++round) {
    SimDisk& disk = disk_of(stage, stage.shard_of(0).leader);
    for (const auto& [name, contents] : disk.image()) {
      for (int flips = 0; flips < 50 && name.ends_with(".data"); ++flips) disk.corrupt(name);
    }
    const Answered now = stage.search(1, town(0));
    ASSERT_TRUE(now.document.features == before.document.features) << round << ": " << now.status;
    stage.world.run_for(10s);
  }
}

}  // namespace
}  // namespace varde::sim
