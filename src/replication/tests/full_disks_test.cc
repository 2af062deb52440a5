// A third replica that is short of disk stops neither its group nor its own recovery.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/env/disk_watch.h"
#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

using sim::Crash;

TEST(FullDisk, OfAThirdDoesNotKeepASecondFromRejoining) {
  for (const Crash how : {Crash::process, Crash::power}) {
    Cluster cluster;
    ASSERT_TRUE(cluster.write());
    cluster.crash(3);
    for (int i = 0; i < 200; ++i) ASSERT_TRUE(cluster.write(kGroup, 2000));
    cluster.disk(3).faults.capacity = cluster.disk(3).used_bytes() + 50'000;
    cluster.start(3);
    cluster.world.run_for(3s);
    ASSERT_TRUE(cluster.write());
    cluster.crash(2, how);
    cluster.start(2);
    cluster.world.run_for(8s);
    EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
    EXPECT_EQ(cluster.replicas(3).stats().snapshots_installed, 0);
  }
}

TEST(FullDisk, OfAFollowerKeepsRoomToDeleteTheReplica) {
  // A sixteenth of the reserve must be more than one message.
  Cluster cluster(3, 3, 1, {.memory_bytes = 256 << 20, .reserve_bytes = 20 << 20});
  ASSERT_TRUE(cluster.write());
  cluster.disk(3).faults.capacity = 22 << 20;
  for (int i = 0; i < 600; ++i) ASSERT_TRUE(cluster.write(kGroup, 40'000));
  cluster.world.run_for(2s);
  EXPECT_THAT(cluster.replicas(3).trouble(), testing::Not(testing::HasSubstr("cannot write")));
  EXPECT_GT(cluster.disk(3).free_bytes(), 0);
  ASSERT_TRUE(cluster.finish(cluster.replicas(1).find(kGroup)->reconfigure({host(1), host(2)})));
  EXPECT_TRUE(cluster.world.run_until([&] { return cluster.replicas(3).find(kGroup) == nullptr; }, 10s));
}

TEST(FullDisk, OfAFollowerBesideADeadOneRefusesWritesWhileReadsStillHaveRoom) {
  constexpr uint64_t kReserve = 20 << 20;
  Cluster cluster(3, 3, 1, {.memory_bytes = 256 << 20, .reserve_bytes = kReserve});
  for (const NodeId node : {1, 2, 3}) cluster.rpc(node).learn_format(kFormat);
  ASSERT_EQ(cluster.await_leader(), 1);
  cluster.disk(3).faults.capacity = cluster.disk(3).used_bytes() + kReserve / 2;
  cluster.crash(2);
  cluster.world.run_for(1s);
  Status written = Done{};
  int taken = 0;
  for (; written && taken < 1000; ++taken) written = cluster.write(kGroup, 40'000);
  EXPECT_GT(taken, 50);
  ASSERT_TRUE(written.is(Errc::disk_full));
  EXPECT_THAT(written.error().detail, testing::HasSubstr("node 3"));
  EXPECT_TRUE(cluster.finish(cluster.replicas(1).find(kGroup)->propose(encode(cluster.command()), true)));

  cluster.start(2);
  cluster.world.run_for(3s);
  EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
  cluster.crash(2);
  cluster.world.run_for(2s);
  EXPECT_TRUE(cluster.write().is(Errc::disk_full));
  cluster.disk(3).faults = {};
  cluster.world.run_for(1s);
  EXPECT_TRUE(cluster.write()) << cluster.describe(kGroup);
}

TEST(FullDisk, OfBothFollowersStillTakesSmallEntries) {
  Cluster cluster(3, 3, 1, {.memory_bytes = 256 << 20, .reserve_bytes = 256 << 20});
  ASSERT_TRUE(cluster.write());
  for (const NodeId id : {2, 3})
    cluster.disk(id).faults.capacity = cluster.disk(id).used_bytes() + (12 << 20);
  cluster.world.run_for(2s);
  EXPECT_TRUE(cluster.write().is(Errc::disk_full));
  Group& group = *cluster.replicas(cluster.leader()).find(kGroup);
  EXPECT_TRUE(cluster.finish(group.propose(encode(cluster.command()), /*urgent=*/true)))
      << cluster.describe(kGroup);
}

TEST(FullDisks, KeepRaisingTheirCeilingsAndRememberThem) {
  for (const sim::Crash how : {sim::Crash::power, sim::Crash::process}) {
    Cluster cluster;
    for (const NodeId node : {1, 2, 3}) cluster.rpc(node).learn_format(kFormat);
    ASSERT_TRUE(cluster.write());
    cluster.world.run_for(1s);
    for (const NodeId node : {1, 2, 3}) cluster.disk(node).faults.capacity = 1;
    const NodeId leader = cluster.leader();
    Timestamp read_at{};
    sim::SimDisk::Image image;
    for (int second = 0; second < 300; ++second) {
      read_at = cluster.rpc(leader).clock().now();
      const auto covered = [&] { return !cluster.machine(leader)->group().await_ceiling(read_at); };
      ASSERT_TRUE(cluster.world.run_until(covered, 1s)) << second;
      cluster.world.run_for(1s);
      if (second == 250) image = cluster.disk(leader).image();
    }
    cluster.crash(leader, how);
    // Its log is the same, so only the note can tell.
    if (how == sim::Crash::process) cluster.disk(leader).restore(image);
    cluster.env(leader).wall_clock_error = -1h;
    cluster.start(leader);
    EXPECT_GT(cluster.rpc(leader).clock().now() + ClusterClock::kFurthestCeiling, read_at);
  }
}

constexpr size_t kBulky = 200'000;

TEST(FullDisk, OfAFollowerIsNotSentTheSameEntriesWithoutEnd) {
  Cluster cluster(3, 3, 1, {.memory_bytes = 256 << 20, .reserve_bytes = 64 << 20});
  ASSERT_EQ(cluster.await_leader(), 1);
  cluster.disk(3).faults.capacity = cluster.disk(3).used_bytes() + (1 << 20);
  cluster.world.run_for(1s);
  for (int i = 0; i < 10; ++i) ASSERT_TRUE(cluster.write(kGroup, kBulky));
  cluster.world.run_for(2s);
  uint64_t sent = 0;
  cluster.world.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) { sent += message.size(); };
  cluster.world.run_for(3s);
  cluster.world.watch = nullptr;
  EXPECT_LT(sent, 10 * kBulky);
  cluster.disk(3).faults = {};
  EXPECT_TRUE(cluster.catches_up(3));
}

void write_more_than_fits_in_memory(Cluster& cluster) {
  for (size_t bytes = 0; bytes < (40 << 20); bytes += kBulky) {
    std::ignore = cluster.write(kGroup, kBulky);
    cluster.world.run_for(100ms);
  }
}

// All that `meanwhile` does happens within one sync of a data file of node 1.
void hang_a_sync(Cluster& cluster, std::function<void()> meanwhile) {
  cluster.disk(1).within_data_sync = std::move(meanwhile);
  ASSERT_TRUE((*cluster.files(1).create())->file->sync());
  ASSERT_FALSE(cluster.disk(1).within_data_sync);
}

TEST(BadDisk, ALeaderThatCannotSaveDataFilesHandsOverAndSaysSo) {
  Cluster cluster(3, 3, 1, {.memory_bytes = 16 << 20, .reserve_bytes = 64 << 20});
  ASSERT_TRUE(cluster.write());
  ASSERT_EQ(cluster.leader(), 1);
  cluster.disk(1).faults.data_unsyncable = true;
  write_more_than_fits_in_memory(cluster);
  cluster.world.run_for(5s);
  EXPECT_NE(cluster.leader(), 1);
  EXPECT_TRUE(cluster.write(kGroup, kBulky));
  EXPECT_THAT(cluster.replicas(1).trouble(), testing::HasSubstr("cannot write its data files"));
  cluster.disk(1).faults = {};
  EXPECT_TRUE(cluster.catches_up(1));
  cluster.world.run_for(5s);
  EXPECT_EQ(cluster.replicas(1).trouble(), "");
}

TEST(BadDisk, ALeaderWhoseCheckpointsFailSlowlyHandsOverAndSaysSo) {
  Cluster cluster(3, 3, 1, {.memory_bytes = 16 << 20, .reserve_bytes = 64 << 20});
  ASSERT_TRUE(cluster.write());
  ASSERT_EQ(cluster.leader(), 1);
  cluster.disk(1).faults.data_unsyncable = true;
  cluster.oracle.delays_of_checkpoints[host(1)] = 20s;
  write_more_than_fits_in_memory(cluster);
  cluster.world.run_for(30s);
  for (int second = 0; second < 60; ++second, cluster.world.run_for(1s)) {
    ASSERT_THAT(cluster.replicas(1).trouble(), testing::HasSubstr("cannot write its data files"));
    ASSERT_NE(cluster.leader(), 1);
  }
  EXPECT_TRUE(cluster.write(kGroup, kBulky));
}

TEST(BadDisk, ALeaderWhoseSyncOfADataFileHangsHandsOverAndSaysSo) {
  Cluster cluster(3, 3, 1, {.memory_bytes = 16 << 20, .reserve_bytes = 64 << 20});
  ASSERT_TRUE(cluster.write());
  cluster.oracle.delays_of_checkpoints[host(1)] = 5min;
  write_more_than_fits_in_memory(cluster);
  const auto expect_to_be_only_slow = [&] {
    EXPECT_EQ(cluster.leader(), 1);
    EXPECT_TRUE(cluster.write(kGroup, kBulky).is(Errc::overloaded));
    EXPECT_EQ(cluster.replicas(1).trouble(), "");
  };
  for (int syncs = 0; syncs < 5; ++syncs) {
    hang_a_sync(cluster, [&] {
      cluster.world.run_for(10s);
      expect_to_be_only_slow();
    });
  }
  hang_a_sync(cluster, [&] {
    cluster.world.run_for(20s);
    EXPECT_NE(cluster.leader(), 1);
    EXPECT_TRUE(cluster.write(kGroup, kBulky));
    EXPECT_THAT(cluster.replicas(1).trouble(), testing::HasSubstr("does not respond"));
  });
  cluster.world.run_for(1s);
  EXPECT_EQ(cluster.replicas(1).trouble(), "");
}

TEST(BadDisk, ASoleReplicaGoesOnWhileASyncOfADataFileHangs) {
  Cluster cluster(1, 1, 1, {.memory_bytes = 16 << 20, .reserve_bytes = 64 << 20});
  ASSERT_TRUE(cluster.write());
  cluster.oracle.delays_of_checkpoints[host(1)] = 2min;
  write_more_than_fits_in_memory(cluster);
  hang_a_sync(cluster, [&] {
    cluster.world.run_for(30s);
    EXPECT_THAT(cluster.replicas(1).trouble(), testing::HasSubstr("does not respond"));
    EXPECT_TRUE(cluster.write());
  });
  cluster.world.run_for(2min);
  EXPECT_TRUE(cluster.write(kGroup, kBulky));
}

TEST(BadDisk, ALeaderWhoseReadHangsSaysSoAndHandsOverIfItCan) {
  for (const NodeId nodes : {3, 1}) {
    Cluster cluster(nodes, nodes);
    ASSERT_TRUE(cluster.write());
    const FileHandle data = *cluster.files(1).create();
    ASSERT_TRUE(data->file->write(0, "x"));
    cluster.disk(1).within_data_read = [&] {
      cluster.world.run_for(10s);
      EXPECT_EQ(cluster.leader(), 1);
      EXPECT_EQ(cluster.replicas(1).trouble(), "");
      cluster.world.run_for(10s);
      EXPECT_EQ(cluster.leader() == 1, nodes == 1);
      EXPECT_THAT(cluster.replicas(1).trouble(), testing::HasSubstr("does not respond"));
      EXPECT_TRUE(cluster.write());
    };
    char byte = 0;
    ASSERT_TRUE(data->reads->during(1, [&] { return data->file->read(0, &byte, 1); }));
    ASSERT_FALSE(cluster.disk(1).within_data_read);
    cluster.world.run_for(1s);
    EXPECT_EQ(cluster.replicas(1).trouble(), "");
  }
}

TEST(BadDisk, AReadForASnapshotThatHangsIsNoticed) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  cluster.crash(3);
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(cluster.write(kGroup, 2000));
  cluster.world.run_for(1s);
  bool has_hung = false;
  for (const NodeId node : {1, 2})
    cluster.disk(node).within_data_read = [&, node] {
      has_hung |= cluster.files(node).hangs_after(1min).read;
    };
  cluster.start(3);
  ASSERT_TRUE(cluster.catches_up(3));
  ASSERT_GT(cluster.replicas(3).stats().snapshots_installed, 0);
  EXPECT_TRUE(has_hung);
}

TEST(OpenBadDisk, ALeaderWhoseEveryReadTakesTwelveSecondsHandsOver) {
  Cluster cluster;
  ASSERT_TRUE(cluster.write());
  ASSERT_EQ(cluster.leader(), 1);
  const FileHandle data = *cluster.files(1).create();
  ASSERT_TRUE(data->file->write(0, "x"));
  for (int reads = 0; reads < 10; ++reads) {
    cluster.disk(1).within_data_read = [&] { cluster.world.run_for(12s); };
    char byte = 0;
    ASSERT_TRUE(data->reads->during(1, [&] { return data->file->read(0, &byte, 1); }));
    ASSERT_FALSE(cluster.disk(1).within_data_read);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(cluster.leader(), 1), "");
}

TEST(BadDisk, OfOneFollowerStopsNoLargeCommand) {
  for (const sim::DiskFaults faults : {sim::DiskFaults{.sync_failure = 1}, {.capacity = 1 << 20}}) {
    Cluster cluster(3, 3, 1, {.memory_bytes = 16 << 20, .reserve_bytes = 64 << 20});
    ASSERT_TRUE(cluster.write());
    ASSERT_EQ(cluster.leader(), 1);
    cluster.disk(3).faults = faults;
    ASSERT_TRUE(cluster.write(kGroup, kBulky));
    cluster.world.run_for(3s);
    for (int i = 0; i < 30; ++i) {
      const Status written = cluster.write(kGroup, kBulky);
      ASSERT_TRUE(written) << written.error().detail;
      cluster.world.run_for(100ms);
    }
    cluster.disk(3).faults = {};
    EXPECT_TRUE(cluster.catches_up(3));
  }
}

}  // namespace
}  // namespace varde::replica::test
