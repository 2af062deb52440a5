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

}  // namespace
}  // namespace varde::replica::test
