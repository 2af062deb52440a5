#include <gmock/gmock.h>

#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

using sim::Crash;
using testing::ElementsAre;
using testing::HasSubstr;

void fill(Cluster& cluster, int commands, GroupId group = kGroup) {
  for (int i = 0; i < commands; ++i) ASSERT_TRUE(cluster.write(group, 2000));
}

std::string data_file(sim::SimDisk& disk) {
  const Result<std::vector<std::string>> names = disk.list();
  return *std::ranges::find_if(*names, [](const std::string& name) { return name.ends_with(".data"); });
}

TEST(Replicas, ASingleReplicaSurvivesPowerLoss) {
  Cluster cluster(1, 1);
  fill(cluster, 100);
  cluster.crash(1, Crash::power);
  cluster.start(1);
  ASSERT_TRUE(cluster.write());
  EXPECT_EQ(cluster.machine(1)->values.size(), 101);
}

TEST(Replicas, IdleGroupsSendNothingAndWriteNothing) {
  Cluster cluster;
  for (GroupId child = 100; child < 150; ++child) ASSERT_TRUE(cluster.write(kGroup, 0, child));
  cluster.world.run_for(2s);
  const uint64_t syncs = cluster.replicas(1).stats().log_syncs;
  int messages = 0;
  cluster.world.watch = [&](HostId, HostId, BytesView) { ++messages; };
  cluster.world.run_for(10s);
  EXPECT_EQ(messages, 6 * 40);  // One ping each way between each pair, four times a second.
  EXPECT_EQ(cluster.replicas(1).stats().log_syncs, syncs);
}

TEST(Replicas, AWriteCostsTwoSyncsAndALazyOneAlmostNone) {
  Cluster cluster(3, 3, 1, {});
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(2s);
  const auto syncs = [&] {
    uint64_t total = 0;
    for (const NodeId node : {1, 2, 3}) total += cluster.replicas(node).stats().log_syncs;
    return total;
  };
  uint64_t before = syncs();
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(cluster.write());
  EXPECT_LE(syncs() - before, 203);
  before = syncs();

  Group& group = *cluster.replicas(1).find(kGroup);
  for (int i = 0; i < 99; ++i) {
    group.propose_lazily(encode(cluster.command()));
    cluster.world.run_for(1ms);
  }
  EXPECT_TRUE(cluster.finish(group.propose_lazily(encode(cluster.command())), 1s));
  EXPECT_LE(syncs() - before, 12);
}

TEST(Replicas, ABusyHostGathersProposalsUnlessSomebodyWaits) {
  Cluster cluster(3, 3, 1, {});
  ASSERT_TRUE(cluster.write());
  cluster.env(1).looks_busy = true;
  cluster.world.run_for(2s);
  Group& group = *cluster.replicas(1).find(kGroup);
  const auto syncs_for_writes = [&](bool hurried) {
    const uint64_t before = cluster.replicas(1).stats().log_syncs;
    for (int i = 0; i < 80; ++i) {
      group.propose(encode(cluster.command()));
      if (hurried) group.hurry();
      cluster.world.run_for(2ms);
    }
    EXPECT_TRUE(cluster.finish(group.propose(encode(cluster.command())), 15ms));
    return cluster.replicas(1).stats().log_syncs - before;
  };
  EXPECT_LE(syncs_for_writes(false), 23);
  EXPECT_GE(syncs_for_writes(true), 60);
}

TEST(Replicas, RoundsAreRarerStillOnlyIfTheyAreSlowAndTheMachineIsBusy) {
  const auto syncs_for_writes = [](Duration send_delay, bool busy, Duration apart = 4ms) {
    Cluster cluster(3, 3, 1, {});
    EXPECT_TRUE(cluster.write());
    cluster.env(1).send_delay = send_delay;
    cluster.world.run_for(3s);
    cluster.env(1).looks_busy = busy;
    const auto write_for = [&](Duration time) {
      for (; time > 0ns; time -= apart) {
        cluster.replicas(1).find(kGroup)->propose(encode(cluster.command()));
        cluster.world.run_for(apart);
      }
      return cluster.replicas(1).stats().log_syncs;
    };
    const uint64_t before = write_for(2s);
    return write_for(1s) - before;
  };
  EXPECT_LE(syncs_for_writes(4ms, true), 45);
  EXPECT_GE(syncs_for_writes(0ms, true, 2ms), 120);
  EXPECT_GE(syncs_for_writes(4ms, false, 2ms), 400);
  EXPECT_GE(syncs_for_writes(4ms, true, 1ms), 90);
}

TEST(Replicas, ThoseWhoWaitForARoundLeaveWithIt) {
  Cluster cluster(3, 3, 1, {});
  ASSERT_TRUE(cluster.write());
  Group& group = *cluster.replicas(1).find(kGroup);
  EXPECT_FALSE(group.next_round());
  cluster.env(1).looks_busy = true;
  cluster.world.run_for(2s);
  const uint64_t before = cluster.replicas(1).stats().log_syncs;
  std::vector<Duration> waits;
  const auto write = [&]() -> Task<> {
    const Duration began = cluster.world.now();
    if (const auto round = group.next_round()) co_await *round;
    EXPECT_TRUE(co_await group.propose(encode(cluster.command())));
    waits.push_back(cluster.world.now() - began);
  };
  Scope writers;
  for (int i = 0; i < 80; ++i) {
    writers.spawn(write());
    group.hurry();  // As for a search. Those who wait are not in its way, and stay.
    cluster.world.run_for(2ms);
  }
  cluster.world.run_for(15ms);
  EXPECT_THAT(waits, testing::AllOf(testing::SizeIs(80), testing::Each(testing::Le(15ms))));
  EXPECT_LE(cluster.replicas(1).stats().log_syncs - before, 23);
}

TEST(Replicas, OneGroupsSlowFollowerIsAvoidedByAll) {
  for (const NodeId slow : {2, 3}) {
    Cluster cluster(3, 3, 1, {});
    ASSERT_TRUE(cluster.write(kGroup, 0, 100));
    cluster.world.run_for(2s);
    cluster.env(slow).pause(true);
    ASSERT_TRUE(cluster.write());
    EXPECT_TRUE(cluster.finish(cluster.replicas(1).find(100)->propose(encode(cluster.command())), 7ms))
        << slow;
  }
}

TEST(Replicas, ConfirmAsksOneFollowerAndFailsWhenCutOff) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1100ms);
  int messages = 0;
  cluster.world.watch = [&](HostId, HostId, BytesView) { ++messages; };
  Group& group = *cluster.replicas(1).find(kGroup);
  group.confirm();
  EXPECT_TRUE(cluster.finish(group.confirm()));
  EXPECT_EQ(messages, 2);
  cluster.world.isolate(1);
  EXPECT_TRUE(cluster.finish(group.confirm()).is(Errc::moved));
  EXPECT_THAT(group.trouble(), HasSubstr("cannot reach node 2, node 3"));
}

TEST(Replicas, ConfirmSucceedsThoughThoseAskedAreRemoved) {
  for (Duration delay = 0us; delay < 20ms; delay += 50us) {
    Cluster cluster;
    ASSERT_TRUE(cluster.write());
    Group& group = *cluster.replicas(1).find(kGroup);
    group.reconfigure({host(1)});
    cluster.world.run_for(delay);
    ASSERT_TRUE(cluster.finish(group.confirm(), 500ms)) << delay / 1us;
  }
}

TEST(Replicas, ADeadLeadersLateMessagesDoNotKeepItsFollowers) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    Cluster cluster(3, 3, seed);
    ASSERT_TRUE(cluster.write());
    cluster.world.network.straggle = 0.5;
    cluster.machine(1)->write(cluster.command(), Future<Status>(cluster.env(1)));
    cluster.world.run_for(1ms);
    cluster.world.network.straggle = 0;
    cluster.world.cut(2, 3);  // So that no new term makes them stale.
    cluster.crash(1);
    cluster.world.run_for(200ms);
    cluster.world.heal();
    EXPECT_NE(cluster.await_leader(), 0) << seed << "\n" << cluster.describe(kGroup);
  }
}

TEST(Replicas, ADeadLeaderIsReplacedInTime) {
  for (uint64_t seed = 0; seed < 50; ++seed) {
    for (const auto& [how, limit] : {std::pair(Crash::process, 20ms), std::pair(Crash::power, 1050ms)}) {
      Cluster cluster(3, 3, seed);
      ASSERT_TRUE(cluster.write());
      cluster.world.run_for(cluster.world.random().between(1s, 2s));
      cluster.crash(1, how);
      EXPECT_NE(cluster.await_leader(kGroup, limit), 0) << seed;
    }
  }
}

TEST(Replicas, FollowersShareADeadLeadersGroupsThoughTheirLogsAreAlike) {
  Cluster cluster;
  for (const NodeId node : {1, 2, 3}) cluster.rpc(node).learn_format(kFormat);
  for (GroupId child = 100; child < 200; ++child) ASSERT_TRUE(cluster.write(kGroup, 0, child));
  cluster.world.run_for(2s);
  cluster.crash(1);
  std::map<NodeId, int> inherited;
  for (GroupId child = 100; child < 200; ++child) ++inherited[cluster.await_leader(child)];
  EXPECT_NEAR(inherited[2], 50, 15);
  EXPECT_NEAR(inherited[3], 50, 15);
}

TEST(Replicas, APausedFollowerDeposesNobody) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  const uint64_t term = cluster.replicas(1).find(kGroup)->term();
  cluster.env(3).pause(true);
  cluster.world.run_for(5s);
  cluster.env(3).pause(false);
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.leader(), 1);
  EXPECT_EQ(cluster.replicas(1).find(kGroup)->term(), term);
}

TEST(Replicas, AStallOfOneHostOrOfAllCausesNoElection) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  const uint64_t term = cluster.replicas(1).find(kGroup)->term();
  for (int round = 0; round < 50; ++round) {
    const bool all = round % 2 == 0;
    cluster.world.run_for(cluster.world.random().between(500ms, 1s));
    for (const NodeId node : {1, 2, 3}) cluster.env(node).pause(all || node == 1);
    cluster.world.run_for(all ? 5s : 700ms);
    for (const NodeId node : {1, 2, 3}) cluster.env(node).pause(false);
  }
  EXPECT_EQ(cluster.replicas(1).find(kGroup)->term(), term);
}

TEST(Replicas, LogsStayBoundedAndALateFollowerGetsASnapshot) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.crash(3);
  fill(cluster, 1000);
  EXPECT_LT(cluster.replicas(1).stats().log_bytes, 2 * Cluster::small_limits().log_bytes);
  EXPECT_LT(cluster.replicas(1).stats().log_memory_bytes, Cluster::small_limits().memory_bytes / 2);
  cluster.start(3);
  EXPECT_TRUE(cluster.catches_up(3));
  EXPECT_EQ(cluster.replicas(3).stats().snapshots_installed, 1);
}

TEST(Replicas, CommandsLargerThanEveryBudgetCommitOneAtATime) {
  Cluster cluster;
  for (int committed = 0, tries = 0; committed < 3; cluster.world.run_for(100ms)) {
    const Status status = cluster.write(kGroup, 12 << 20);
    ASSERT_TRUE(status || status.is(Errc::overloaded));
    ASSERT_LT(++tries, 30);
    committed += status ? 1 : 0;
  }
  cluster.world.run_for(2s);
  for (const NodeId node : {1, 2, 3}) {
    EXPECT_TRUE(cluster.catches_up(node));
    EXPECT_LT(cluster.replicas(node).stats().log_memory_bytes, Cluster::small_limits().memory_bytes);
    EXPECT_LT(cluster.replicas(node).stats().log_bytes, 1 << 20);
  }
}

TEST(Replicas, AChildLeadsAtOnceAndSurvivesPowerLossBeforeItsCheckpoint) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write(kGroup, 0, 8));
  EXPECT_EQ(cluster.await_leader(8, 4ms), 1);
  ASSERT_TRUE(cluster.write(8));
  for (const NodeId node : {1, 2, 3}) cluster.crash(node, Crash::power);
  for (const NodeId node : {1, 2, 3}) cluster.start(node);
  ASSERT_TRUE(cluster.write(8));
  for (const NodeId node : {1, 2, 3}) {
    EXPECT_TRUE(cluster.catches_up(node, 8));
    EXPECT_EQ(cluster.replicas(node).stats().snapshots_installed, 0);
  }
  EXPECT_EQ(cluster.oracle.applied[8].size(), 2);
}

TEST(Replicas, AGroupMovesAwayAndBack) {
  Cluster cluster(1, 4);
  fill(cluster, 50);
  const auto move = [&](const std::vector<HostId>& voters) {
    Status status = Error{Errc::moved};
    while (status.is(Errc::moved) && cluster.await_leader() != 0) {
      status = cluster.finish(cluster.replicas(cluster.leader()).find(kGroup)->reconfigure(voters));
    }
    return status;
  };
  ASSERT_TRUE(move({host(2), host(3), host(4)}));
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.replicas(1).find(kGroup), nullptr);
  ASSERT_TRUE(move({host(1)}));
  EXPECT_TRUE(cluster.catches_up(1));
  EXPECT_THAT(cluster.replicas(1).find(kGroup)->members().voters, ElementsAre(host(1)));
}

TEST(Replicas, AReplicaThatMissedItsRemovalOrADissolutionGoes) {
  Cluster cluster(3, 4);
  ASSERT_TRUE(cluster.write(kGroup, 0, 8));
  ASSERT_TRUE(cluster.write(8));
  cluster.world.run_for(2s);
  cluster.crash(3);
  ASSERT_TRUE(cluster.finish(cluster.replicas(1).find(kGroup)->reconfigure({host(1), host(2), host(4)})));
  cluster.replicas(1).find(8)->dissolve();
  cluster.world.run_for(1s);
  cluster.start(3);
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.replicas(3).stats().replicas, 0);
  EXPECT_EQ(cluster.replicas(2).find(8), nullptr);
}

// As in a bulk load into one node with several threads: lone replicas fork and move before their first
// checkpoints are written, and often return to a host that has not yet deleted them.
TEST(Replicas, LoneReplicasSurviveForksAndMovesThatOutrunTheirCheckpoints) {
  for (uint64_t seed = 1; seed <= 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Cluster cluster(1, 3, seed);
    cluster.oracle.longest_checkpoint = 1s;
    Random& random = cluster.world.random();
    GroupId newest = kGroup;
    for (int step = 0; step < 100; ++step) {
      cluster.world.run_for(random.between(0ms, 100ms));
      const GroupId id = kGroup + random.below(newest - kGroup + 1);
      const NodeId leader = cluster.leader(id);
      if (leader == 0) continue;
      if (random.chance(0.6)) {
        cluster.replicas(leader).find(id)->reconfigure({host(1 + random.below(3))});
      } else {
        const GroupId child = random.chance(0.3) ? ++newest : 0;
        cluster.machine(leader, id)->write(cluster.command(0, child), Future<Status>(cluster.env(leader)));
      }
    }
    cluster.world.run_for(30s);
    for (const auto& [id, history] : std::map(cluster.oracle.applied))
      EXPECT_TRUE(cluster.write(id)) << "group " << id << "\n" << cluster.describe(id);
  }
}

TEST(Replicas, RetiringHandsOverWithoutLosingAWrite) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  const Future<Status> done(cluster.env(1));
  cluster.machine(1)->write(cluster.command(), done);
  Scope scope;
  scope.spawn(cluster.replicas(1).retire());
  ASSERT_TRUE(cluster.world.run_until([&] { return scope.size() == 0; }, 50ms));
  EXPECT_TRUE(cluster.finish(done));
  EXPECT_GT(cluster.await_leader(kGroup, 10ms), 1);
}

TEST(Disk, ALeaderWhoseDiskSticksOrFailsStepsDown) {
  for (const bool stuck : {true, false}) {
    Cluster cluster;
    ASSERT_TRUE(cluster.write());
    cluster.env(1).stick_disk(stuck);
    cluster.disk(1).faults.sync_failure = stuck ? 0 : 1;
    ASSERT_TRUE(cluster.write());
    cluster.world.run_for(3s);
    EXPECT_GT(cluster.leader(), 1);
    EXPECT_NE(cluster.replicas(1).trouble(), "");
  }
}

TEST(Disk, AFailedSyncIsNotAcknowledged) {
  Cluster cluster(1, 1);
  ASSERT_TRUE(cluster.write());
  cluster.disk(1).faults.sync_failure = 1;
  EXPECT_FALSE(cluster.write());
  cluster.disk(1).faults.sync_failure = 0;
  cluster.world.run_for(1s);
  ASSERT_TRUE(cluster.write());
  cluster.crash(1, Crash::power);
  cluster.start(1);
  EXPECT_TRUE(cluster.catches_up(1));
}

TEST(Disk, ANearlyFullDiskTakesOnlyUrgentWritesUntilSpaceReturns) {
  Cluster cluster(1, 1);
  ASSERT_TRUE(cluster.write());
  cluster.disk(1).faults.capacity = cluster.disk(1).used_bytes() + 32'000;
  cluster.world.run_for(1s);
  EXPECT_TRUE(cluster.write().is(Errc::disk_full));
  EXPECT_TRUE(cluster.finish(cluster.replicas(1).find(kGroup)->propose(encode(cluster.command()), true)));
  cluster.disk(1).faults = {};
  cluster.world.run_for(1s);
  EXPECT_TRUE(cluster.write());
}

TEST(Damage, ALeaderIsRepairedFromAPeer) {
  Cluster cluster;
  fill(cluster, 10);
  cluster.replicas(1).find(kGroup)->report_damage("a bad block");
  cluster.world.run_for(1ms);
  EXPECT_EQ(cluster.machine(1), nullptr);
  EXPECT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(1));
}

// The follower must serve a snapshot that includes the last write, though nobody told it of the commit.
TEST(Damage, ALeaderIsRepairedFromItsOnlyLiveFollower) {
  Cluster cluster;
  fill(cluster, 1);
  cluster.crash(3);
  fill(cluster, 1);
  cluster.world.cut(1, 2);
  cluster.replicas(1).find(kGroup)->report_damage("a bad block");
  cluster.world.run_for(3s);
  cluster.world.heal();
  EXPECT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(1));
}

TEST(Damage, ASnapshotDoesNotSpreadIt) {
  Cluster cluster(3, 4);
  fill(cluster, 10);
  cluster.replicas(1).find(kGroup)->request_checkpoint();
  cluster.world.run_for(1s);
  cluster.replicas(1).find(kGroup)->reconfigure({host(1), host(2), host(3), host(4)});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.replicas(1).stats().snapshots_sent > 0; }));
  const Result<std::vector<std::string>> names = cluster.disk(1).list();
  for (const std::string& name : *names) {
    if (name.ends_with(".data")) cluster.disk(1).corrupt(name);
  }
  EXPECT_TRUE(cluster.catches_up(4));
  EXPECT_TRUE(cluster.catches_up(1));
  EXPECT_EQ(cluster.replicas(1).stats().damaged, 1);
  EXPECT_EQ(cluster.replicas(4).stats().damaged, 0);
}

TEST(Damage, AFileThatNobodyReadsIsRepairedToo) {
  Cluster cluster;
  fill(cluster, 10);
  cluster.replicas(3).find(kGroup)->request_checkpoint();
  cluster.world.run_for(1s);
  ASSERT_TRUE(cluster.disk(3).corrupt(data_file(cluster.disk(3))));
  cluster.world.run_for(1min);
  EXPECT_EQ(cluster.replicas(3).stats().damaged, 1);
  EXPECT_TRUE(cluster.catches_up(3));
}

TEST(Damage, AnOnlyReplicaStaysDownAndSaysWhy) {
  Cluster cluster(1, 1);
  fill(cluster, 100);
  cluster.world.run_for(1s);
  cluster.crash(1);
  ASSERT_TRUE(cluster.disk(1).corrupt(data_file(cluster.disk(1))));
  cluster.start(1);
  EXPECT_EQ(cluster.await_leader(), 0);
  EXPECT_THAT(cluster.replicas(1).find(kGroup)->trouble(), HasSubstr("no other replica"));
}

// Node 3 falls behind, nodes 1 and 2 commit and crash, and node 2 comes back with the image from before.
void lose_a_commit_on_node_2(Cluster& cluster, bool wipe) {
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  const sim::SimDisk::Image image = wipe ? sim::SimDisk::Image{} : cluster.disk(2).image();
  cluster.world.cut(1, 3);
  ASSERT_TRUE(cluster.write());
  cluster.crash(1);
  cluster.crash(2);
  cluster.world.heal();
  cluster.disk(2).restore(image);
  cluster.start(2);
}

TEST(RestartRule, AnOldOrEmptyDiskWaitsRatherThanLoseACommit) {
  for (const bool wipe : {false, true}) {
    Cluster cluster;
    lose_a_commit_on_node_2(cluster, wipe);
    EXPECT_EQ(cluster.await_leader(kGroup, 30s), 0);
    EXPECT_NE(cluster.replicas(2).find(kGroup)->trouble(), "");
    cluster.start(1);
    ASSERT_TRUE(cluster.write());
    EXPECT_TRUE(cluster.catches_up(2));
    EXPECT_EQ(cluster.machine(2)->values.size(), 3);
  }
}

// While a shard moves between threads, one machine holds several of its voters. Here that is 4 and 5, which
// joined after the last checkpoints of the others, and without which nothing can be committed.
TEST(RestartRule, VotersThatJoinedLatelyAndLostTheirDisksAreRepaired) {
  Cluster cluster(3, 5);
  ASSERT_TRUE(cluster.write());
  std::vector voters{host(1), host(2), host(3), host(4), host(5)};
  ASSERT_TRUE(cluster.finish(cluster.replicas(1).find(kGroup)->reconfigure(voters)));
  ASSERT_TRUE(cluster.finish(cluster.replicas(1).find(kGroup)->hand_over(host(2))));
  ASSERT_EQ(cluster.await_leader(), 2);
  std::erase(voters, host(1));
  ASSERT_TRUE(cluster.finish(cluster.replicas(2).find(kGroup)->reconfigure(voters)));
  cluster.world.run_for(1s);

  for (const NodeId node : {2, 3, 4, 5}) cluster.crash(node, Crash::power);
  for (const NodeId node : {4, 5}) cluster.disk(node).restore({});
  for (const NodeId node : {2, 3, 4, 5}) cluster.start(node);
  ASSERT_TRUE(cluster.write()) << cluster.describe(kGroup);
  for (const NodeId node : {2, 3, 4, 5}) EXPECT_TRUE(cluster.catches_up(node));
}

TEST(RestartRule, TheOperatorCanAcceptTheLoss) {
  Cluster cluster;
  lose_a_commit_on_node_2(cluster, false);
  cluster.world.run_for(5s);
  EXPECT_THAT(cluster.replicas(2).find(kGroup)->trouble(), HasSubstr("has lost data: waiting for node 1"));
  EXPECT_THAT(cluster.overrule(2).error().detail, HasSubstr("start node 1 first"));
  EXPECT_EQ(cluster.await_leader(), 0);
  cluster.replace(1);
  cluster.oracle.applied[kGroup].pop_back();
  EXPECT_EQ(*cluster.overrule(2), 1);
  ASSERT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(1));
}

TEST(RestartRule, TwoEmptyDisksOfThreeNeedTheOperator) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  for (const NodeId node : {1, 2}) {
    cluster.crash(node);
    cluster.disk(node).restore({});
  }
  for (const NodeId node : {1, 2}) cluster.start(node);
  EXPECT_EQ(cluster.await_leader(kGroup, 30s), 0);
  EXPECT_THAT(cluster.replicas(1).find(kGroup)->trouble(), HasSubstr("has lost data"));
  EXPECT_EQ(*cluster.overrule(1), 1);
  ASSERT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(2));
}

TEST(RestartRule, OneOfTwoThatCrashedReturnsAndWritesResume) {
  for (const NodeId survivor : {1, 3}) {
    Cluster cluster;
    ASSERT_TRUE(cluster.write());
    cluster.world.run_for(1s);
    ASSERT_TRUE(cluster.write());
    cluster.crash(4 - survivor);
    for (int again = 0; again < 2; ++again) {
      cluster.crash(2);
      cluster.world.run_for(20s);
      cluster.start(2);
      EXPECT_TRUE(cluster.write());
      cluster.world.run_for(1s);
    }
  }
}

TEST(RestartRule, ASlowRecoveryDoesNotVoidTheNote) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  cluster.crash(1);
  cluster.crash(2);
  cluster.world.run_for(1s);
  cluster.start(2);
  cluster.env(2).pause(true);
  cluster.world.run_for(10s);
  cluster.env(2).pause(false);
  EXPECT_TRUE(cluster.write());
}

// What the survivor saw decides nothing: only the note does.
TEST(RestartRule, ANodeResumesBesideASurvivorThatWasAwayOnlyIfItsNoteIsThere) {
  for (const bool paused : {false, true}) {
    for (const bool rebooted : {false, true}) {
      Cluster cluster;
      ASSERT_TRUE(cluster.write());
      cluster.world.run_for(1s);
      if (paused) cluster.env(3).pause(true);
      cluster.world.run_for(2s);
      cluster.crash(1);
      cluster.crash(2);
      cluster.world.run_for(1s);
      if (!paused) cluster.world.isolate(3);
      cluster.world.run_for(5s);
      cluster.world.heal();
      cluster.env(3).pause(false);
      if (rebooted) cluster.env(2).forget_note();
      cluster.start(2);
      EXPECT_EQ(cluster.await_leader() == 0, rebooted) << paused;
    }
  }
}

// Node 3 hears the same in both histories, and node 2 returns with the same disk. So it must wait in both.
TEST(RestartRule, PowerLossOnTwoLooksLikeARollbackBehindAPartition) {
  for (const bool partition : {false, true}) {
    Cluster cluster;
    ASSERT_TRUE(cluster.write());
    cluster.world.run_for(2s);
    const sim::SimDisk::Image image = cluster.disk(2).image();
    cluster.world.isolate(3);
    if (partition) fill(cluster, 20);
    for (const NodeId node : {1, 2}) cluster.crash(node, Crash::power);
    cluster.disk(2).restore(image);
    cluster.world.run_for(5s);
    cluster.world.heal();
    cluster.start(2);
    EXPECT_EQ(cluster.await_leader(kGroup, 30s), 0) << partition;
    cluster.start(1);
    ASSERT_TRUE(cluster.write());
    EXPECT_TRUE(cluster.catches_up(3));
    EXPECT_EQ(cluster.machine(3)->values.size(), partition ? 22 : 2);
  }
}

TEST(RestartRule, EverythingReturnsAfterAPowerCutEvenWithOneEmptyDisk) {
  Cluster cluster;
  fill(cluster, 20);
  for (const NodeId node : {1, 2, 3}) cluster.crash(node, Crash::power);
  cluster.disk(1).restore({});
  for (const NodeId node : {1, 2, 3}) cluster.start(node);
  EXPECT_TRUE(cluster.replicas(1).disk_was_empty());
  ASSERT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(1));
  EXPECT_EQ(cluster.machine(1)->values.size(), 21);
}

}  // namespace
}  // namespace varde::replica::test
