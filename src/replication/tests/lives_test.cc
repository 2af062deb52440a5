// Old, copied and replaced disks. The oracle fails a test in which any replica applies another history.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "replication/protocol.h"
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

using sim::Crash;
using testing::HasSubstr;
using testing::IsEmpty;

void move_to(Cluster& cluster, const std::vector<HostId>& voters) {
  for (int attempt = 0; attempt < 5; ++attempt) {
    const NodeId leader = cluster.await_leader();
    ASSERT_NE(leader, 0);
    if (cluster.finish(cluster.replicas(leader).find(kGroup)->reconfigure(voters))) return;
  }
  FAIL() << cluster.describe(kGroup);
}

// Node 1 and the newest disk of node 2 hold a commit that node 3 lacks. Until node 1 is back, nobody may
// lead.
void expect_to_wait_for_node_1(Cluster& cluster) {
  const size_t commits = cluster.oracle.acknowledged[kGroup];
  EXPECT_EQ(cluster.await_leader(kGroup, 30s), 0);
  EXPECT_THAT(cluster.replicas(2).find(kGroup)->trouble(), HasSubstr("waiting for node 1"));
  cluster.start(1);
  ASSERT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(3));
  EXPECT_EQ(cluster.machine(3)->values.size(), commits + 1);
}

// Leaves nodes 1 and 2 down, and node 2 with an image from just before their last commit.
void roll_back_behind_a_firewall(Cluster& cluster) {
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  cluster.world.isolate(3);
  for (const NodeId node : {1, 2}) cluster.world.reset_connections(host(node));
  ASSERT_TRUE(cluster.write());
  const sim::SimDisk::Image image = cluster.disk(2).image();
  ASSERT_TRUE(cluster.write());
  cluster.crash(1);
  cluster.crash(2);
  cluster.disk(2).restore(image);
  cluster.world.heal();
}

TEST(Note, DoesNotMatchAnImageThatLacksOneCommit) {
  Cluster cluster;
  roll_back_behind_a_firewall(cluster);
  cluster.start(2);
  expect_to_wait_for_node_1(cluster);
}

TEST(Note, DoesNotLaunderAnOldImageThatStartsAndCrashes) {
  Cluster cluster;
  roll_back_behind_a_firewall(cluster);
  for (int again = 0; again < 3; ++again) {
    cluster.start(2);
    cluster.world.run_for(2s);
    cluster.crash(2);
  }
  cluster.start(2);
  expect_to_wait_for_node_1(cluster);
}

TEST(Note, LetsTwoOfThreeResumeAfterAllCrashedHoweverOftenTheyCrashAgain) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  for (const NodeId node : {1, 2, 3}) cluster.crash(node);
  for (Duration life = 0us; life < 4ms; life += 100us) {
    cluster.start(2);
    cluster.world.run_for(life);
    cluster.crash(2);
  }
  for (const NodeId node : {2, 3}) cluster.start(node);
  EXPECT_TRUE(cluster.write());
}

// Node 2 moves to another machine, with a copy of its disk or an empty one. Later the first machine, which
// was never rebooted, is started again: its disk matches its note.
TEST(Note, IsVoidOnceTheNodeHasRunElsewhere) {
  for (const bool copied : {false, true}) {
    Cluster cluster;
    ASSERT_TRUE(cluster.write());
    cluster.world.run_for(1s);
    cluster.crash(2);
    const sim::SimDisk::Image image = cluster.disk(2).image();
    const std::vector<char> note(cluster.env(2).note().begin(), cluster.env(2).note().end());
    cluster.env(2).forget_note();
    copied ? cluster.start(2) : cluster.replace(2);
    ASSERT_TRUE(cluster.world.run_until(
        [&] { return cluster.machine(2) != nullptr && cluster.replicas(2).waiting().empty(); }));
    cluster.crash(3);
    ASSERT_TRUE(cluster.write());
    cluster.crash(1);
    cluster.crash(2);
    cluster.disk(2).restore(image);
    std::ranges::copy(note, cluster.env(2).note().begin());
    for (const NodeId node : {2, 3}) cluster.start(node);
    expect_to_wait_for_node_1(cluster);
  }
}

TEST(Disks, BlankSuccessorsOfFormerVotersDoNotReviveAGroup) {
  Cluster cluster(3, 6);
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  cluster.crash(1);
  move_to(cluster, {host(4), host(5), host(6)});
  ASSERT_TRUE(cluster.write());
  for (const NodeId node : {2, 3}) {
    cluster.replace(node);
    cluster.world.run_for(5s);
  }
  cluster.start(1);
  EXPECT_FALSE(
      cluster.world.run_until([&] { return cluster.machine(1) && cluster.machine(1)->leading; }, 30s));
  EXPECT_TRUE(cluster.write());
}

TEST(Disks, ANewOneIsNotAccusedOfLackingWhatItsPredecessorHad) {
  Cluster cluster;
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  // Without the witness, the new disk gets a state, and stays in doubt.
  const NodeId replaced = cluster.leader() % 3 + 1, witness = replaced % 3 + 1;
  cluster.world.isolate(witness);
  cluster.replace(replaced);
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.machine(replaced) != nullptr; }));
  cluster.world.run_for(200ms);
  cluster.crash(replaced, Crash::power);
  cluster.world.heal();
  cluster.start(replaced);
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.replicas(replaced).warning(), "");
}

TEST(Disks, OneThatWasReplacedAndRepairedIsNoSecondLoss) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  for (const NodeId replaced : {1, 2, 3, 1}) {
    for (const NodeId node : {1, 2, 3}) cluster.crash(node, Crash::power);
    for (const NodeId node : {1, 2, 3}) node == replaced ? cluster.replace(node) : cluster.start(node);
    ASSERT_TRUE(cluster.write()) << replaced;
    ASSERT_TRUE(cluster.catches_up(replaced));
    cluster.world.run_for(2s);
    EXPECT_THAT(cluster.replicas(replaced).waiting(), IsEmpty());
  }
}

TEST(Disks, TwoThatWereReplacedWaitForTheOperatorThoughEveryNodeRestarted) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  for (const NodeId node : {1, 2, 3}) cluster.crash(node, Crash::power);
  for (const NodeId node : {1, 2}) cluster.replace(node);
  cluster.start(3);
  EXPECT_EQ(cluster.await_leader(kGroup, 30s), 0);
  EXPECT_THAT(cluster.replicas(1).find(kGroup)->trouble(), HasSubstr("has lost data"));
  EXPECT_EQ(*cluster.overrule(1), 1);
  EXPECT_TRUE(cluster.write());
}

// Node 3 is a sound voter without a state, as after a missed fork. Its vote is the only other record of the
// term.
TEST(Disks, ATermIsNotLedAgainAfterARollbackThoughItsOnlyOtherVoterWasBlank) {
  constexpr GroupId kChild = 8;
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  for (const NodeId node : {1, 2}) cluster.replicas(node).found(kChild, {host(2), host(1), host(3)}, {});
  cluster.world.isolate(1);
  cluster.world.isolate(2);
  cluster.world.run_for(500ms);
  const sim::SimDisk::Image image = cluster.disk(1).image();
  cluster.crash(2);
  cluster.world.heal();
  cluster.rpc(1).send(host(3), Forks{kGroup, {{raft::Index{1000}, kChild}}});
  const auto led = [&] { return cluster.replicas(1).find(kChild)->leader() != kNoHost; };
  ASSERT_TRUE(cluster.world.run_until(led, 10s));
  const uint64_t term = cluster.replicas(1).find(kChild)->term();
  cluster.crash(1);
  cluster.disk(1).restore(image);
  cluster.world.run_for(30s);
  ASSERT_EQ(cluster.replicas(3).find(kChild), nullptr);
  for (const NodeId node : {1, 2}) cluster.start(node);
  ASSERT_TRUE(cluster.world.run_until(led, 10s));
  EXPECT_GT(cluster.replicas(1).find(kChild)->term(), term);
}

void restart_old_disks_twice(bool third_hears_the_first_start) {
  Cluster cluster;
  for (const NodeId node : {1, 2, 3}) cluster.rpc(node).learn_format(kFormat);
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  const std::array images{cluster.disk(1).image(), cluster.disk(2).image()};
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  cluster.world.isolate(3);
  ASSERT_TRUE(cluster.write());
  for (const NodeId node : {1, 2}) {
    cluster.crash(node, Crash::power);
    cluster.disk(node).restore(images.at(node - 1));
  }
  if (third_hears_the_first_start) {
    cluster.world.heal();
    for (const NodeId node : {1, 2}) cluster.world.cut(3, node);
  }
  for (const NodeId node : {1, 2}) cluster.start(node);
  cluster.world.run_for(1s);
  for (const NodeId node : {1, 2}) {
    cluster.crash(node);
    cluster.start(node);
  }
  cluster.world.heal();
  EXPECT_EQ(cluster.await_leader(kGroup, 30s), 0);
  EXPECT_THAT(cluster.replicas(1).find(kGroup)->trouble(), HasSubstr("has lost data"));
}

TEST(Disks, ThatAreOldAreStillFoundOutAfterASecondRestart) {
  for (const bool heard : {false, true}) restart_old_disks_twice(heard);
}

TEST(Disks, AreNotAccusedForAnIncarnationThatNeverReachedThem) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.crash(3, Crash::power);
  for (const double sync_failure : {0, 1, 0}) {
    for (const NodeId node : {1, 2}) cluster.crash(node, Crash::power);
    for (const NodeId node : {1, 2}) {
      cluster.disk(node).faults.sync_failure = sync_failure;
      cluster.start(node);
    }
    if (sync_failure > 0) cluster.start(3);
    cluster.world.run_for(1500ms);
  }
  EXPECT_NE(cluster.await_leader(kGroup, 30s), 0) << cluster.describe(kGroup);
}

// Two nodes are replaced. After a power cut the old disks, whose logs are longer, start before the new ones.
void start_the_replaced_disks_first(Cluster& cluster, uint64_t precedence) {
  for (int i = 0; i < 300; ++i) ASSERT_TRUE(cluster.write());
  std::map<NodeId, sim::SimDisk::Image> old, present;
  for (const NodeId node : {1, 2}) {
    cluster.crash(node, Crash::power);
    old[node] = cluster.disk(node).image();
    cluster.precedences[node] = precedence;
    cluster.replace(node);
    cluster.world.run_for(5s);
    ASSERT_THAT(cluster.replicas(node).waiting(), IsEmpty());
  }
  for (const NodeId node : {1, 2, 3}) cluster.crash(node, Crash::power);
  cluster.start(3);
  for (const NodeId node : {1, 2}) {
    present[node] = cluster.disk(node).image();
    cluster.disk(node).restore(old[node]);
    cluster.precedences[node] = 0;
    cluster.start(node);
  }
  ASSERT_EQ(cluster.await_leader(kGroup, 5s), 0);
  for (const NodeId node : {1, 2}) cluster.crash(node, Crash::power);
  for (const NodeId node : {1, 2}) {
    cluster.disk(node).restore(present[node]);
    cluster.precedences[node] = precedence;
    cluster.start(node);
  }
}

TEST(Disks, AreNotAccusedOfLackingWhatThoseThatTheyReplacedHave) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(start_the_replaced_disks_first(cluster, 7));
  EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
}

// Two nodes have moved. After a power cut the folders that they left start first, and write for a while.
TEST(Disks, AreNotAccusedOfLackingWhatTheirStaleCopiesWroteInDoubt) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  std::map<NodeId, sim::SimDisk::Image> other;
  for (const NodeId node : {1, 2}) other[node] = cluster.disk(node).image();
  ASSERT_TRUE(cluster.write());
  for (const NodeId node : {1, 2, 3}) cluster.crash(node, Crash::power);
  const auto boot_the_other_copy = [&](NodeId node) {
    cluster.disk(node).restore(std::exchange(other[node], cluster.disk(node).image()));
    cluster.start(node);
  };
  cluster.start(3);
  for (const NodeId node : {1, 2}) {
    boot_the_other_copy(node);
    // Each new incarnation of a peer takes a batch.
    for (uint64_t incarnation = 1; incarnation <= 20; ++incarnation) {
      Rpc stranger(cluster.env(4), host(4));
      stranger.send(host(node), Ping{.self = {.life = {incarnation, incarnation},
                                              .incarnation = {incarnation, incarnation}},
                                     .watching = true});
      cluster.world.run_for(100ms);
      cluster.env(4).crash(Crash::process);
      cluster.env(4).restart();
    }
    cluster.crash(node, Crash::power);
  }
  for (const NodeId node : {1, 2}) boot_the_other_copy(node);
  EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
}

TEST(OpenDisks, AreNotAccusedOfLackingWhatOlderOnesOfTheSamePrecedenceHave) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(start_the_replaced_disks_first(cluster, 0));
  const bool written = static_cast<bool>(cluster.write());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(written), "written");
}

// Node 1 is told of a later incarnation of node 3, as by a twin that has since gone elsewhere.
TEST(Disks, TheOlderTwinCountsForNothingUntilItHasCaughtUpAgain) {
  Cluster cluster;
  for (const NodeId node : {1, 2, 3}) cluster.rpc(node).learn_format(kFormat);
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  cluster.world.isolate(2);
  cluster.rpc(3).send(
      host(1), Ping{.self = {.life = {9, 9}, .incarnation = {9, 9}}, .watching = true, .hears_you = true});
  cluster.world.run_for(1ms);
  EXPECT_FALSE(cluster.write());
  cluster.world.heal();
  cluster.world.run_for(5s);
  ASSERT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(3));
}

// Returns an image of node 1 from when it was the only voter, and leaves it down.
sim::SimDisk::Image grow_from_one(Cluster& cluster) {
  EXPECT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  sim::SimDisk::Image image = cluster.disk(1).image();
  move_to(cluster, {host(1), host(2), host(3)});
  EXPECT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  cluster.crash(1);
  return image;
}

TEST(LoneVoter, WaitsForCompanyIfItsNoteSaysThatItHadSome) {
  Cluster cluster(1, 3);
  cluster.disk(1).restore(grow_from_one(cluster));
  cluster.world.isolate(1);
  cluster.start(1);
  cluster.world.run_for(30s);
  EXPECT_FALSE(cluster.machine(1)->leading);
  EXPECT_THAT(cluster.replicas(1).find(kGroup)->trouble(), HasSubstr("before the cluster grew"));
  cluster.world.heal();
  ASSERT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(1));
}

TEST(LoneVoter, ThatKnowsOfNobodyIsFoundByItsPeersBeforeItGoesOn) {
  Cluster cluster(1, 3);
  cluster.disk(1).restore(grow_from_one(cluster));
  cluster.env(1).forget_note();
  cluster.start(1);
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.replicas(1).divergence(), "");
  ASSERT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(1));
}

// The case that replication/README.md shows to be undecidable.
TEST(LoneVoter, ThatWentOnFromAnOldDiskStopsWhenItMeetsItsPeersAndKeepsItsWrites) {
  Cluster cluster(1, 3);
  cluster.disk(1).restore(grow_from_one(cluster));
  const std::vector<uint64_t> real = cluster.oracle.applied[kGroup];
  cluster.env(1).forget_note();
  cluster.world.isolate(1);
  cluster.world.run_for(5s);
  cluster.oracle = {.applied = {{kGroup, {real.front()}}}};
  cluster.start(1);
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.machine(1)->leading; }));
  const Future<Status> done(cluster.env(1));
  cluster.machine(1)->write(cluster.command(), done);
  ASSERT_TRUE(cluster.finish(done));
  const std::vector<uint64_t> diverged = cluster.machine(1)->values;

  cluster.world.heal();
  cluster.world.run_for(10s);
  EXPECT_THAT(cluster.replicas(1).divergence(), HasSubstr("old copy of its disk"));
  EXPECT_EQ(cluster.machine(1)->values, diverged);
  for (const NodeId node : {2, 3}) EXPECT_EQ(cluster.machine(node)->values, real);
  EXPECT_TRUE(cluster.disk(1).open("diverged"));
}

}  // namespace
}  // namespace varde::replica::test
