#include "catalog/placement/reader_plan.h"

#include <gmock/gmock.h>

namespace varde::catalog::placement {
namespace {

constexpr size_t kVillage = 16;

// A village of four by four shards, then a city.
class ReaderPlan : public testing::Test {
 protected:
  void make(NodeId hosts) {
    for (NodeId node = 1; node <= hosts; ++node) cluster_.hosts.push_back({host_id(node, 0)});
    Random random(1);
    for (GroupId id = 0; id < 256; ++id) {
      ShardInfo info{.id = id + 3, .keys = {id << 40, (id + 1) << 40}, .epoch = 1};
      const uint64_t first = random.below(hosts);
      for (uint64_t i = 0; i < 3; ++i) info.replicas.push_back(host_id(1 + (first + i) % hosts, 0));
      info.leader = info.replicas.front();
      cluster_.shards.push_back(
          {info, id < kVillage ? 100'000U : 1'000'000U, id < kVillage ? 1.0 / kVillage : 1.0 / 240});
    }
  }
  size_t replan() {
    const std::vector<ShardInfo> changed = plan_readers(cluster_);
    for (const ShardInfo& info : changed) (cluster_.shards[info.id - 3].info = info).readers_version = 1;
    return changed.size();
  }
  std::vector<HostId>& readers(size_t index) { return cluster_.shards[index].info.readers; }
  size_t count() {
    size_t count = 0;
    for (const auto& shard : cluster_.shards) count += shard.info.readers.size();
    return count;
  }

  ReaderCluster cluster_{.most = 9, .allowance = 10'000};
};

TEST_F(ReaderPlan, GivesAVillageAFifthOfTheHostsAndACityNoReaders) {
  make(1000);
  EXPECT_EQ(replan(), kVillage);
  std::set<HostId> hosts;
  for (size_t index = 0; index < kVillage; ++index) {
    const ShardInfo& info = cluster_.shards[index].info;
    std::set<HostId> own(info.readers.begin(), info.readers.end());
    own.insert(info.replicas.begin(), info.replicas.end());
    EXPECT_EQ(own.size(), 12);
    for (const HostId reader : info.readers) EXPECT_NEAR(node_of(reader), node_of(info.leader), 33);
    hosts.merge(own);
  }
  EXPECT_GE(hosts.size(), 160);
  EXPECT_EQ(replan(), 0);
}

TEST_F(ReaderPlan, GivesASmallClusterOnlyThoseThatItAsksFor) {
  make(60);
  cluster_.shards[0].share = 1;
  EXPECT_EQ(replan(), 0);
  cluster_.fewest = 1;
  replan();
  EXPECT_EQ(count(), 256);
}

TEST_F(ReaderPlan, KeepsToItsAllowanceAndToTheRoomOfOneMap) {
  make(1000);
  for (auto& shard : cluster_.shards) shard = {shard.info, 1000, 1};
  cluster_.allowance = 100;
  replan();
  EXPECT_EQ(count(), 100);
  while (replan() > 0) {
  }
  EXPECT_EQ(count(), 256);
}

TEST_F(ReaderPlan, IgnoresSmallChangesOfAShareAndOnesThatAreUnknown) {
  make(450);
  replan();
  *cluster_.shards[0].share *= 0.85;
  cluster_.shards[1].share.reset();
  EXPECT_EQ(replan(), 0);
  cluster_.shards[0].share = 0;
  EXPECT_EQ(replan(), 1);
  EXPECT_THAT(readers(0), testing::IsEmpty());
}

TEST_F(ReaderPlan, ReplacesOneThatLeavesOrHasComeToVote) {
  make(450);
  replan();
  const size_t before = count();
  const HostId leaver = readers(0)[0], voter = readers(1)[0];
  cluster_.hosts[node_of(leaver) - 1].keeps = false;
  cluster_.shards[1].info.replicas.back() = voter;
  replan();
  EXPECT_THAT(readers(0), testing::Not(testing::Contains(leaver)));
  EXPECT_THAT(readers(1), testing::Not(testing::Contains(voter)));
  EXPECT_EQ(count(), before);
}

TEST_F(ReaderPlan, PutsReadersOfAdjoiningShardsTogetherWhereTheirLeadersShareACircle) {
  make(450);
  cluster_.shards.resize(2);
  cluster_.shards[1].info.leader = cluster_.shards[0].info.leader;
  cluster_.fewest = cluster_.most = 2;
  replan();
  EXPECT_THAT(readers(1), testing::UnorderedElementsAreArray(readers(0)));
}

}  // namespace
}  // namespace varde::catalog::placement
