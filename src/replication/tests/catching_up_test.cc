// A host that is short of memory drops log entries, but not those that a living follower is about to get.
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

constexpr GroupId kFirstChild = 100, kChildren = 24;

void fork_children(Cluster& cluster) {
  for (GroupId id = kFirstChild; id < kFirstChild + kChildren; ++id) {
    ASSERT_TRUE(cluster.write(kGroup, 0, id));
    ASSERT_TRUE(cluster.write(id));
  }
  cluster.world.run_for(2s);
}

// Each group has too few new entries for a lump, so the follower that is not needed would wait for a slow
// tick.
TEST(CatchingUp, AFollowerThatIsNotNeededTakesNoSnapshotForThat) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(fork_children(cluster));
  for (int round = 0; round < 40; ++round) {
    for (GroupId id = kFirstChild; id < kFirstChild + kChildren; ++id) {
      const Status written = cluster.write(id, 2000);
      ASSERT_TRUE(written || written.is(Errc::overloaded));
    }
  }
  for (const NodeId node : {1, 2, 3}) {
    for (GroupId id = kFirstChild; id < kFirstChild + kChildren; ++id)
      EXPECT_TRUE(cluster.catches_up(node, id));
    EXPECT_EQ(cluster.replicas(node).stats().snapshots_installed, 0);
  }
}

TEST(CatchingUp, AFollowerThatWasAwayTakesOneSnapshotOfEachBusyGroup) {
  Cluster cluster;
  ASSERT_NO_FATAL_FAILURE(fork_children(cluster));
  cluster.crash(3);
  for (int round = 0; round < 60; ++round) {
    if (round == 10) cluster.start(3);
    for (GroupId id = kFirstChild; id < kFirstChild + kChildren; ++id) {
      const Status written = cluster.write(id, 2000);
      ASSERT_TRUE(written || written.is(Errc::overloaded));
    }
  }
  for (GroupId id = kFirstChild; id < kFirstChild + kChildren; ++id) EXPECT_TRUE(cluster.catches_up(3, id));
  EXPECT_GT(cluster.replicas(3).stats().snapshots_installed, 0);
  EXPECT_LE(cluster.replicas(3).stats().snapshots_installed, kChildren);
}

// No log is long, but those that follow the snapshots together fill the leader's memory.
TEST(CatchingUp, WritersWaitOnlyBrieflyForAFollowerThatIsSlowToTakeItsSnapshots) {
  constexpr GroupId kBusyGroups = 4;
  ReplicaOptions options = Cluster::small_limits();
  options.memory_bytes = 32 << 10;
  Cluster cluster(3, 3, 1, options);
  ASSERT_NO_FATAL_FAILURE(fork_children(cluster));
  const auto longest_wait_in = [&](Duration span) {
    Duration written_at = cluster.world.now(), longest{};
    const Duration end = written_at + span;
    for (GroupId turn = 0; cluster.world.now() < end; ++turn, cluster.world.run_for(10ms)) {
      const Status written = cluster.write(kFirstChild + turn % kBusyGroups, 500);
      EXPECT_TRUE(written || written.is(Errc::overloaded));
      longest = std::max(longest, cluster.world.now() - written_at);
      if (written) written_at = cluster.world.now();
    }
    return longest;
  };
  const NodeId slow = cluster.await_leader() % 3 + 1;
  cluster.crash(slow);
  longest_wait_in(5s);
  cluster.start(slow);
  const auto job_time = std::exchange(cluster.env(slow).job_time, 2s);
  EXPECT_LT(longest_wait_in(40s) / 1ms, 3000);
  cluster.env(slow).job_time = job_time;
  for (GroupId id = kFirstChild; id < kFirstChild + kChildren; ++id)
    EXPECT_TRUE(cluster.catches_up(slow, id));
}

}  // namespace
}  // namespace varde::replica::test
