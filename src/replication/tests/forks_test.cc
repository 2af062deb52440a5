// Until a child has a majority of its own, its parent's log is part of what makes it durable.
#include <gmock/gmock.h>

#include "replication/group/replica.h"
#include "replication/protocol.h"
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

void end_doubts(Cluster& cluster, NodeId node) {
  cluster.replicas(node).for_each([](Group& group, Machine*) { dynamic_cast<Replica&>(group).trust(); });
}

constexpr GroupId kChild = 8;

// With more than the logs keep.
void fill(Cluster& cluster) {
  for (int i = 0; i < 200 && cluster.write(kGroup, 2000); ++i) continue;
}

void leave_node_3_far_behind(Cluster& cluster) {
  ASSERT_TRUE(cluster.write());
  cluster.world.isolate(3);
  fill(cluster);
}

void expect_both_to_outlive_the_disk_of_node_1(Cluster& cluster) {
  cluster.crash(1);
  cluster.disk(1).restore({});
  cluster.world.heal();
  cluster.world.run_for(5s);
  cluster.start(1);
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
  EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
}

TEST(Forks, AreNotSkippedByASnapshotOfTheParent) {
  for (const bool restarts : {false, true}) {
    SCOPED_TRACE(restarts);
    Cluster cluster;
    leave_node_3_far_behind(cluster);
    ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
    cluster.world.isolate(2);  // It has helped to commit the fork, and has not heard so.
    cluster.world.run_for(100ms);
    ASSERT_EQ(cluster.machine(2, kChild), nullptr);
    if (restarts) {
      cluster.crash(1);
      cluster.start(1);
      end_doubts(cluster, 1);
    }
    cluster.replicas(1).find(kGroup)->request_checkpoint();
    cluster.world.run_for(100ms);
    cluster.world.heal();
    cluster.world.isolate(2);
    fill(cluster);
    expect_both_to_outlive_the_disk_of_node_1(cluster);
  }
}

TEST(Forks, AreNotDeletedWithAVoterThatLeavesTheParent) {
  for (Duration delay = 0us; delay < 10ms && !HasFailure(); delay += 100us) {
    SCOPED_TRACE(delay / 1us);
    Cluster cluster(3, 4);
    leave_node_3_far_behind(cluster);
    Group& parent = *cluster.replicas(1).find(kGroup);
    parent.reconfigure({host(1), host(3), host(4)});
    cluster.world.run_for(delay);
    cluster.env(2).pause(true);  // So that one answer may commit both the fork and the promotion of node 4.
    cluster.machine(1)->write(cluster.command(0, kChild), Future<Status>(cluster.env(1)));
    cluster.world.run_for(200ms);
    cluster.env(2).pause(false);
    cluster.world.run_for(100ms);
    fill(cluster);
    ASSERT_FALSE(parent.members().has(host(2)));
    expect_both_to_outlive_the_disk_of_node_1(cluster);
  }
}

TEST(Forks, AreCommittedByAMajorityOfTheChildsVoters) {
  for (Duration delay = 0us; delay < 5ms && !HasFailure(); delay += 100us) {
    Cluster cluster(4, 4);
    ASSERT_TRUE(cluster.write());
    cluster.world.isolate(3);
    cluster.machine(1)->write(cluster.command(0, kChild), Future<Status>(cluster.env(1)));
    cluster.world.run_for(delay);
    cluster.replicas(1).find(kGroup)->reconfigure({host(1), host(3), host(4)});
    EXPECT_TRUE(cluster.write(kChild)) << delay / 1us << "\n" << cluster.describe(kChild);
  }
}

TEST(Forks, OutliveDamageToTheOnlyChildSoFar) {
  Cluster cluster;
  leave_node_3_far_behind(cluster);
  ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
  cluster.world.isolate(2);
  cluster.world.run_for(100ms);
  cluster.replicas(1).find(kChild)->report_damage("a bad block");
  cluster.replicas(1).find(kGroup)->request_checkpoint();
  cluster.world.run_for(2s);
  cluster.world.heal();
  cluster.world.isolate(2);
  fill(cluster);
  cluster.world.heal();
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
}

TEST(Forks, ThatANodeMissedGoOnWhenAnotherDies) {
  for (const NodeId dead : {1, 2}) {
    for (const Duration delay : {0ms, 600ms}) {
      SCOPED_TRACE(fmt::format("node {} after {} ms", dead, delay / 1ms));
      Cluster cluster;
      leave_node_3_far_behind(cluster);
      ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
      cluster.world.run_for(delay);
      if (delay > 0ms) fill(cluster);
      cluster.crash(dead);
      cluster.world.heal();
      cluster.world.run_for(5s);
      EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
      EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
    }
  }
}

TEST(Forks, ThatANodeMissedGoOnThoughTheirParentIsDissolved) {
  Cluster cluster;
  leave_node_3_far_behind(cluster);
  ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
  cluster.world.run_for(1s);
  cluster.replicas(cluster.leader(kGroup)).find(kGroup)->dissolve();
  cluster.world.run_for(1s);
  for (const NodeId node : {1, 2}) cluster.crash(node);
  for (const NodeId node : {1, 2}) cluster.start(node);
  ASSERT_TRUE(cluster.write(kChild));
  cluster.crash(1);
  cluster.world.heal();
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
}

TEST(Forks, ThatANodeMissedGoOnThoughItsProcessHasRestarted) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  cluster.crash(3);
  ASSERT_TRUE(cluster.write());
  const raft::Index missed{cluster.replicas(cluster.leader(kGroup)).find(kGroup)->applied_index()};
  cluster.start(3);
  cluster.world.run_for(3s);  // A barrier ends its doubt of the parent.
  cluster.rpc(1).send(host(3), Forks{kGroup, {{missed, kChild}}});
  cluster.world.run_for(100ms);
  const Group* child = cluster.replicas(3).find(kChild);
  ASSERT_NE(child, nullptr);
  EXPECT_EQ(child->trouble(), "waiting for a snapshot from a peer");
}

TEST(Forks, ThatANodeMissedGoOnThoughItsTellerHasRestarted) {
  Cluster cluster;
  leave_node_3_far_behind(cluster);
  ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
  cluster.world.run_for(1s);
  fill(cluster);
  for (const NodeId node : {1, 2}) cluster.crash(node);
  for (const NodeId node : {1, 2}) cluster.start(node);
  ASSERT_TRUE(cluster.write(kChild));
  cluster.crash(1);
  cluster.world.heal();
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
}

TEST(Forks, ThatANodeMissedInAChainGoOnToo) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Cluster cluster(3, 3, seed);
    leave_node_3_far_behind(cluster);
    for (GroupId parent = kGroup; parent < kGroup + 4; ++parent)
      ASSERT_TRUE(cluster.write(parent, 0, parent + 1));
    cluster.world.run_for(Duration(1ms) * (seed % 5) * (seed % 5));
    cluster.crash(1 + seed % 2);
    cluster.world.heal();
    cluster.world.run_for(20s);
    for (GroupId id = kGroup; id <= kGroup + 4; ++id)
      EXPECT_TRUE(cluster.write(id)) << seed << "\n" << cluster.describe(id);
  }
}

TEST(Forks, ThatANodeMissedGoOnThoughTheParentHasLeftIt) {
  Cluster cluster(3, 4);
  leave_node_3_far_behind(cluster);
  ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
  cluster.world.run_for(1s);
  cluster.world.heal();
  for (const NodeId node : {1, 2, 4}) cluster.world.cut(3, node);
  ASSERT_TRUE(cluster.finish(cluster.replicas(1).find(kGroup)->reconfigure({host(1), host(2), host(4)})));
  cluster.world.run_for(100ms);
  ASSERT_EQ(cluster.replicas(3).find(kGroup), nullptr);
  cluster.crash(1);
  cluster.world.heal();
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
}

TEST(Forks, ThatANodeMissedGoOnThoughTheParentHasLeftItsTellerToo) {
  Cluster cluster(3, 5);
  leave_node_3_far_behind(cluster);
  ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
  cluster.world.run_for(1s);
  for (int tries = 0; tries < 5 && cluster.replicas(2).find(kGroup) != nullptr; ++tries) {
    cluster.replicas(cluster.await_leader()).find(kGroup)->reconfigure({host(1), host(4), host(5)});
    cluster.world.run_for(2s);
  }
  ASSERT_EQ(cluster.replicas(2).find(kGroup), nullptr);
  cluster.crash(1);
  cluster.world.heal();
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
}

TEST(Forks, ThatANodeReachesAfterItHasCopiedTheChildGoOn) {
  Cluster cluster(3, 3, 1, {});
  ASSERT_TRUE(cluster.write());
  cluster.world.isolate(3);
  ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
  cluster.world.run_for(2s);
  ASSERT_TRUE(cluster.finish(cluster.replicas(1).find(kChild)->hand_over(host(2))));
  cluster.world.heal();
  cluster.world.cut(1, 3);
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.machine(3, kChild) != nullptr; }, 10s));
  cluster.crash(2);
  cluster.world.heal();
  cluster.world.run_for(10s);
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
}

TEST(Forks, ThatANodeMissedInAChainGoOnThoughABarrierHasEndedOneDoubt) {
  constexpr GroupId kGrandchild = kChild + 1;
  Cluster cluster(3, 4);
  cluster.crash(4);
  for (const NodeId node : {1, 2}) cluster.replicas(node).found(kChild, {host(1), host(2), host(3)}, {});
  cluster.replicas(1).found(kGrandchild, {host(1), host(3), host(4)}, {});
  ASSERT_TRUE(cluster.write(kChild));
  cluster.world.run_for(3s);
  cluster.rpc(1).send(host(3), Forks{kChild, {{raft::Index{1}, kGrandchild}}});
  ASSERT_EQ(cluster.await_leader(kGrandchild, 3s), 0);
  cluster.rpc(1).send(host(3), Forks{kGroup, {{raft::Index{1000}, kChild}}});
  EXPECT_TRUE(cluster.write(kGrandchild)) << cluster.describe(kGrandchild);
}

TEST(Forks, ThatARolledBackNodeMayHaveKnownStayInDoubt) {
  Cluster cluster(3, 4);
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  const sim::SimDisk::Image before = cluster.disk(3).image();
  ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
  // With a newer membership, node 3 is told of the fork as soon as it inquires.
  Group& parent = *cluster.replicas(1).find(kGroup);
  ASSERT_TRUE(cluster.finish(parent.reconfigure({host(1), host(2), host(3), host(4)})));
  ASSERT_TRUE(cluster.finish(parent.reconfigure({host(1), host(2), host(3)})));
  cluster.world.run_for(2s);
  cluster.world.isolate(2);
  ASSERT_TRUE(cluster.write(kChild));  // On nodes 1 and 3 alone.
  cluster.crash(3);
  cluster.crash(1);
  cluster.disk(3).restore(before);
  cluster.start(3);
  cluster.world.heal();
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.leader(kChild), 0);
}

// What node 3 says of its replica of the child, once it has been told of a fork that it has not reached.
std::string trouble_after_news_of_a_fork(Cluster& cluster) {
  cluster.rpc(1).send(host(3), Forks{kGroup, {{raft::Index{1000}, kChild}}});
  cluster.world.run_for(100ms);
  const Group* child = cluster.replicas(3).find(kChild);
  return child != nullptr ? child->trouble() : "it has none";
}

constexpr GroupId kGrandchild = kChild + 1;

// Node 3 hears that the middle group is dissolved before it hears where that came from.
void bury_the_child(Cluster& cluster) {
  const auto tell = [&](const auto& message) {
    cluster.rpc(1).send(host(3), message);
    cluster.world.run_for(100ms);
  };
  tell(RaftMessage{kChild, 1, {raft::Term{1}, raft::RequestVote{true, 1, raft::kGenesis}}});
  tell(Forks{kChild, {{raft::Index{5}, kGrandchild}}});
  tell(Roster{kChild, {.version = kDissolved}});
}

std::string trouble_of_the_grandchild(Cluster& cluster) {
  const Group* grandchild = cluster.replicas(3).find(kGrandchild);
  return grandchild != nullptr ? grandchild->trouble() : "it has none";
}

std::string trouble_of_a_grandchild_beyond_a_tombstone(Cluster& cluster) {
  bury_the_child(cluster);
  EXPECT_EQ(trouble_after_news_of_a_fork(cluster), "it has none");
  return trouble_of_the_grandchild(cluster);
}

TEST(Forks, InTheLogVouchForTheHeirsOfABuriedChildUnlessTheDiskMayBeOld) {
  for (const bool reboots : {false, true}) {
    Cluster cluster;
    ASSERT_TRUE(cluster.write());
    bury_the_child(cluster);
    cluster.world.isolate(3);
    ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
    if (reboots) {
      cluster.crash(3, sim::Crash::power);
      cluster.start(3);
    }
    cluster.world.heal();
    ASSERT_TRUE(cluster.catches_up(3));
    cluster.world.run_for(3s);
    ASSERT_EQ(cluster.replicas(3).find(kGroup)->trouble(), "");
    EXPECT_EQ(trouble_of_the_grandchild(cluster),
              reboots ? "it has none" : "waiting for a snapshot from a peer");
  }
}

void expect_vouching_only_once(std::string (*trouble_after_news)(Cluster&)) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  EXPECT_EQ(trouble_after_news(cluster), "waiting for a snapshot from a peer");
  cluster.world.run_for(1s);
  cluster.crash(3);
  cluster.start(3);
  end_doubts(cluster, 3);
  EXPECT_EQ(trouble_after_news(cluster), "it has none");
}

TEST(Forks, VouchForAGrandchildThoughItsParentIsDissolvedButOnlyOnce) {
  expect_vouching_only_once(trouble_of_a_grandchild_beyond_a_tombstone);
}

// Each parent's snapshot waits for its child, which waits for node 3 to hear of it.
TEST(Forks, ThatANodeMissedInManyGroupsGoOnSoonWhenAnotherDies) {
  constexpr GroupId kGroups = 12, kFirst = 100;
  Cluster cluster;
  for (GroupId id = kFirst; id < kFirst + kGroups; ++id) ASSERT_TRUE(cluster.write(kGroup, 0, id));
  cluster.world.run_for(2s);
  cluster.world.isolate(3);
  for (int i = 0; i < 600; ++i) std::ignore = cluster.write(kFirst + i % kGroups, 2000);
  for (GroupId id = kFirst; id < kFirst + kGroups; ++id)
    std::ignore = cluster.replicas(1).find(id)->propose_fork(encode(cluster.command(0, id + kGroups)));
  ASSERT_TRUE(
      cluster.world.run_until([&] { return cluster.machine(1, kFirst + 2 * kGroups - 1) != nullptr; }, 1s));
  cluster.crash(1);
  cluster.world.heal();
  const Duration began = cluster.world.now();
  for (GroupId id = kFirst; id < kFirst + 2 * kGroups; ++id)
    ASSERT_TRUE(cluster.write(id)) << cluster.describe(id);
  EXPECT_LT((cluster.world.now() - began) / 1ms, 3000);
}

TEST(Forks, VouchForAChildOnlyOnce) { expect_vouching_only_once(trouble_after_news_of_a_fork); }

// The others could commit a barrier at once, before node 3 knows whether node 5 speaks against its note.
TEST(Forks, ThatARestartedProcessMissedAreVouchedForThoughAVoterIsSlowToSpeak) {
  for (const auto& [how, silence] : {std::pair{sim::Crash::process, 200ms},
                                     {sim::Crash::process, 800ms},
                                     {sim::Crash::process, 2000ms},
                                     {sim::Crash::power, 200ms}}) {
    Cluster cluster(5, 5);
    ASSERT_TRUE(cluster.write());
    cluster.world.run_for(1s);
    cluster.crash(3, how);
    for (int i = 0; i < 20; ++i) ASSERT_TRUE(cluster.write());
    cluster.world.cut(3, 5);
    cluster.world.cut(5, 3);
    cluster.start(3);
    cluster.world.run_for(silence);
    cluster.world.heal();
    cluster.world.run_for(3s);
    ASSERT_EQ(cluster.replicas(3).find(kGroup)->trouble(), "");
    cluster.rpc(1).send(host(3), Forks{kGroup, {{raft::Index{15}, kChild}}});
    cluster.world.run_for(100ms);
    EXPECT_EQ(cluster.replicas(3).find(kChild) != nullptr, how == sim::Crash::process) << silence.count();
  }
}

// Node 3 hears of a child that it cannot yet copy. It restarts, and then the child needs its vote.
void restart_before_copying_the_child(Cluster& cluster, sim::Crash how) {
  for (const NodeId node : {1, 2, 3}) cluster.rpc(node).learn_format(kFormat);
  ASSERT_TRUE(cluster.write());
  ASSERT_EQ(trouble_after_news_of_a_fork(cluster), "waiting for a snapshot from a peer");
  fill(cluster);
  cluster.world.run_for(1s);
  cluster.crash(3, how);
  cluster.start(3);
  cluster.world.run_for(3s);
  cluster.crash(2);
  cluster.replicas(1).found(kChild, {host(1), host(2), host(3)}, {});
}

TEST(Forks, ThatANodeHasHeardOfGoOnThoughItsProcessRestartsBeforeItCopiesTheChild) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(restart_before_copying_the_child(cluster, sim::Crash::process));
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
}

TEST(Forks, ThatANodeHasHeardOfAreInDoubtAfterItsReboot) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(restart_before_copying_the_child(cluster, sim::Crash::power));
  EXPECT_EQ(cluster.await_leader(kChild, 30s), 0);
}

TEST(Forks, DoNotVouchAgainForAChildThatARolledBackDiskHasAsBlank) {
  Cluster cluster;
  for (const NodeId node : {1, 2, 3}) cluster.rpc(node).learn_format(kFormat);
  ASSERT_TRUE(cluster.write());
  ASSERT_EQ(trouble_after_news_of_a_fork(cluster), "waiting for a snapshot from a peer");
  cluster.world.run_for(1s);
  const sim::SimDisk::Image blank = cluster.disk(3).image();
  for (const NodeId node : {1, 2}) cluster.replicas(node).found(kChild, {host(1), host(2), host(3)}, {});
  ASSERT_TRUE(cluster.write(kChild));
  cluster.world.run_for(2s);
  cluster.world.isolate(2);
  ASSERT_TRUE(cluster.write(kChild));  // On nodes 1 and 3 alone.
  cluster.crash(1);
  cluster.crash(3);
  cluster.disk(3).restore(blank);
  for (int life = 0; life < 2; ++life) {  // The second matches its note.
    cluster.start(3);
    cluster.world.heal();
    EXPECT_EQ(cluster.await_leader(kChild, 15s), 0);
    cluster.crash(3);
  }
}

TEST(Forks, VouchForAChildHoweverLongItsPeersAreAway) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  ASSERT_EQ(trouble_after_news_of_a_fork(cluster), "waiting for a snapshot from a peer");
  cluster.crash(2);
  cluster.world.run_for(30s);
  cluster.replicas(1).found(kChild, {host(1), host(2), host(3)}, {});
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
}

TEST(Forks, DoNotVouchForAChildThatTheDiskKnew) {
  Cluster cluster(3, 4);
  cluster.crash(4);
  cluster.replicas(3).found(kChild, {host(3), host(4)}, {});
  cluster.world.run_for(1s);
  cluster.crash(3, sim::Crash::power);
  cluster.start(3);
  cluster.world.run_for(3s);
  EXPECT_THAT(trouble_after_news_of_a_fork(cluster), testing::HasSubstr("may have been rolled back"));
}

TEST(Forks, CommitThoughOnlyACheckpointOfTheParentWouldMakeRoom) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  ASSERT_TRUE(cluster.write(kGroup, 2 * Cluster::small_limits().memory_bytes, kChild));
  cluster.world.run_for(5s);
  EXPECT_TRUE(cluster.write(kChild)) << cluster.describe(kChild);
}

TEST(Forks, DoNotHoldUpARestartedParentOnceTheyHaveCommitted) {
  Cluster cluster(3, 3, 1, {});
  ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
  ASSERT_TRUE(cluster.write(kChild));
  cluster.world.run_for(2s);
  for (const NodeId node : {1, 2, 3}) cluster.crash(node);
  cluster.start(1);
  cluster.replicas(1).find(kGroup)->request_checkpoint();
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.replicas(1).stats().checkpoints, 1);
}

}  // namespace
}  // namespace varde::replica::test
