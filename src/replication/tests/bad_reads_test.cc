// An error is neither absence nor damage.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

using sim::Crash;
using testing::HasSubstr;

std::vector<std::string> files_of(sim::SimDisk& disk, std::string_view suffix) {
  std::vector<std::string> names = *disk.list();
  std::erase_if(names, [&](const std::string& name) { return !name.ends_with(suffix); });
  return names;
}

class OnlyReplica : public testing::Test {
 protected:
  OnlyReplica() {
    for (int i = 0; i < 100; ++i) EXPECT_TRUE(cluster_.write(kGroup, 2000));
    cluster_.world.run_for(1s);
    EXPECT_TRUE(disk_.sync());
    cluster_.crash(1, Crash::power);
  }

  void expect_whole() {
    cluster_.start(1);
    EXPECT_TRUE(cluster_.write());
    EXPECT_TRUE(cluster_.catches_up(1));
  }

  Cluster cluster_{1, 1};
  sim::SimDisk& disk_ = cluster_.disk(1);
};

TEST_F(OnlyReplica, SurvivesTheFailureOfEachReadOfAStart) {
  uint64_t refusals = 0;
  for (uint64_t reads = 0;; ++reads) {
    const std::vector<std::string> before = *disk_.list();
    disk_.faults.reads_before_failure = reads;
    const Status started = cluster_.try_to_start(1);
    if (std::exchange(disk_.faults.reads_before_failure, {})) break;
    if (started) {
      ASSERT_TRUE(cluster_.write()) << reads;
    } else {
      ++refusals;
      EXPECT_THAT(started.error().detail, HasSubstr("read failed"));
      cluster_.world.run_for(1s);
      EXPECT_EQ(*disk_.list(), before);
    }
    cluster_.crash(1);
    if (started) expect_whole();
    if (started) cluster_.crash(1);
  }
  EXPECT_GT(refusals, 10);
  cluster_.crash(1);
  expect_whole();
}

TEST_F(OnlyReplica, RefusesToStartWithoutALogFileThatItNeeds) {
  const sim::SimDisk::Image image = disk_.image();
  const std::vector<std::string> logs = files_of(disk_, ".log");
  ASSERT_GT(logs.size(), 3);
  for (const std::string& log : logs) {
    for (const bool emptied : {false, true}) {
      ASSERT_TRUE(disk_.remove(log));
      if (emptied) ASSERT_TRUE(disk_.create(log));
      const std::vector<std::string> before = *disk_.list();
      const Status started = cluster_.try_to_start(1);
      ASSERT_FALSE(started) << log;
      EXPECT_THAT(started.error().detail, HasSubstr("put them back"));
      cluster_.world.run_for(1s);
      EXPECT_EQ(*disk_.list(), before);
      cluster_.crash(1);
      disk_.restore(image);
    }
  }
  expect_whole();
}

TEST_F(OnlyReplica, KeepsFilesThatNoRecordNamesUntilItsLossIsAccepted) {
  ASSERT_TRUE(disk_.create("00000000000000ff.data"));
  const std::vector<std::string> logs = files_of(disk_, ".log");
  ASSERT_TRUE((*disk_.open(logs.at(logs.size() - 2)))->write(0, Bytes(100, '?')));
  for (int start = 0; start < 3; ++start) {
    cluster_.start(1);
    EXPECT_EQ(cluster_.await_leader(), 0);
    cluster_.crash(1);
    EXPECT_TRUE(*disk_.has("00000000000000ff.data"));
  }
}

TEST(BadBlock, AtTheEndOfTheLogIsNoTornWrite) {
  constexpr uint64_t kBlock = 4096;
  for (const Crash how : {Crash::process, Crash::power}) {
    for (const bool capped : {false, true}) {
      Cluster cluster(1, 1, 1, {.reserve_bytes = 0});
      for (int i = 0; i < 20; ++i) ASSERT_TRUE(cluster.write(kGroup, 400));
      const std::shared_ptr<File> log = *cluster.disk(1).open(files_of(cluster.disk(1), ".log").back());
      Bytes bytes(log->size(), '\0');
      ASSERT_TRUE(log->read(0, bytes.data(), bytes.size()));
      if (capped) cluster.world.run_for(1s);
      cluster.crash(1, how);
      const uint64_t block = bytes.rfind("xxxxxxxx") / kBlock * kBlock;
      ASSERT_TRUE((*cluster.disk(1).open(files_of(cluster.disk(1), ".log").back()))
                      ->write(block, Bytes(kBlock, '?')));
      cluster.start(1);
      EXPECT_EQ(cluster.await_leader(), 0);
      EXPECT_THAT(cluster.replicas(1).find(kGroup)->trouble(), HasSubstr("has lost data"));
    }
  }
}

// The power fails at any moment of a lone voter's work, and the block that was written last is spoilt.
TEST(BadBlock, ThatATornWriteLeavesCostsNoCommitAndNoWait) {
  constexpr uint64_t kBlock = 4096;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Cluster cluster(1, 1, seed, {.reserve_bytes = 0});
    for (int i = 0; i < 5; ++i) ASSERT_TRUE(cluster.write(kGroup, 400));
    for (int i = 0; i < 3; ++i) {
      cluster.machine(1)->write(cluster.command(400), Future<Status>(cluster.env(1)));
      cluster.world.run_for(cluster.world.random().between(0ms, 2ms));
    }
    cluster.crash(1, Crash::power);
    const std::shared_ptr<File> log = *cluster.disk(1).open(files_of(cluster.disk(1), ".log").back());
    Bytes bytes(log->size(), '\0');
    ASSERT_TRUE(log->read(0, bytes.data(), bytes.size()));
    ASSERT_TRUE(log->write(bytes.find_last_not_of('\0') / kBlock * kBlock, Bytes(kBlock, '?')));
    cluster.start(1);
    ASSERT_EQ(cluster.await_leader(), 1) << seed;
    EXPECT_GE(cluster.machine(1)->values.size(), cluster.oracle.acknowledged[kGroup]) << seed;
  }
}

void fail_reads_for_a_while(Cluster& cluster, NodeId nodes, GroupId group) {
  for (NodeId node = 1; node <= nodes; ++node) {
    cluster.disk(node).faults.data_unreadable = true;
    cluster.replicas(node).find(group)->report_damage("read failed");
  }
  cluster.world.run_for(5s);
  for (NodeId node = 1; node <= nodes; ++node) cluster.disk(node).faults = {};
}

TEST(FailedReads, OnEveryReplicaAreTriedAgain) {
  for (const NodeId nodes : {1, 3}) {
    Cluster cluster(nodes, nodes);
    for (int i = 0; i < 100; ++i) ASSERT_TRUE(cluster.write(kGroup, 2000));
    cluster.world.run_for(1s);
    fail_reads_for_a_while(cluster, nodes, kGroup);
    EXPECT_EQ(cluster.leader(), 0);
    ASSERT_TRUE(cluster.write()) << cluster.describe(kGroup);
    for (NodeId node = 1; node <= nodes; ++node) EXPECT_TRUE(cluster.catches_up(node));
  }
}

// Its entries since its checkpoint are only in the log, and its files may yet be read again.
TEST(FailedReads, OfAnOnlyReplicaLetTheLogBeTruncated) {
  constexpr GroupId kChild = 8;
  for (const bool restarts : {false, true}) {
    Cluster cluster(1, 1);
    ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
    for (int i = 0; i < 100; ++i) ASSERT_TRUE(cluster.write(kGroup, 2000));
    cluster.disk(1).faults.data_unreadable = true;
    cluster.replicas(1).find(kGroup)->report_damage("read failed");
    for (int round = 0; round < 4; ++round) {
      for (int i = 0; i < 500; ++i) ASSERT_TRUE(cluster.write(kChild, 2000));
      cluster.world.run_for(3s);
      EXPECT_LT(cluster.replicas(1).stats().log_bytes, 4 * Cluster::small_limits().log_bytes);
    }
    if (restarts) cluster.crash(1, sim::Crash::power);
    cluster.disk(1).faults = {};
    if (restarts) cluster.start(1);
    cluster.world.run_for(5s);
    ASSERT_TRUE(cluster.write()) << cluster.describe(kGroup);
    EXPECT_TRUE(cluster.catches_up(1));
  }
}

TEST(FailedReads, InAChildWithoutACheckpointMakeItsParentForkAgain) {
  constexpr GroupId kChild = 8;
  Cluster cluster(1, 1);
  cluster.oracle.longest_checkpoint = 1h;
  ASSERT_TRUE(cluster.write(kGroup, 0, kChild));
  for (int i = 0; i < 3; ++i) ASSERT_TRUE(cluster.write(kChild));
  cluster.oracle.longest_checkpoint = 0s;
  cluster.replicas(1).find(kGroup)->request_checkpoint();
  fail_reads_for_a_while(cluster, 1, kChild);
  for (const GroupId group : {kGroup, kChild}) {
    ASSERT_TRUE(cluster.write(group)) << cluster.describe(group);
    EXPECT_TRUE(cluster.catches_up(1, group));
  }
}

// The note came back with the image, but a peer has seen a later life.
TEST(RestartRule, ADiskThatAPeerKnowsToBeOldIsNotTrustedOnItsNote) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  cluster.crash(3);
  const sim::SimDisk::Image image = cluster.disk(3).image();
  const std::vector<char> note(cluster.env(3).note().begin(), cluster.env(3).note().end());
  cluster.start(3);
  cluster.world.run_for(1s);
  ASSERT_TRUE(cluster.write());
  cluster.world.run_for(1s);
  cluster.world.isolate(2);
  cluster.world.run_for(2s);
  ASSERT_TRUE(cluster.write());
  for (const NodeId node : {1, 3}) cluster.crash(node);
  cluster.disk(3).restore(image);
  std::ranges::copy(note, cluster.env(3).note().begin());
  cluster.world.heal();
  cluster.start(3);
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.await_leader(), 0);
  cluster.start(1);
  ASSERT_TRUE(cluster.write());
  EXPECT_TRUE(cluster.catches_up(3));
}

}  // namespace
}  // namespace varde::replica::test
