// When the catalogue's leader has reason to plan again.
#include "catalog/leader/census.h"

#include <gtest/gtest.h>

namespace varde::catalog {
namespace {

class CensusOfManyShards : public testing::Test {
 protected:
  CensusOfManyShards() {
    Heartbeat all;
    for (GroupId id = 1; id <= 5000; ++id)
      all.shards.push_back({{.info = {.id = id, .epoch = 1, .leader = kHost}}});
    census_.hear(kHost, all, now_);
    shard_ = all.shards.front();
  }
  bool asks_for_a_plan() { return census_.hear(kHost, {.shards = {shard_}, .host = host_}, now_ += 500ms); }

  static constexpr HostId kHost = host_id(1, 0);
  Census census_;
  Instant now_;
  HostReport host_;
  LedShard shard_;
};

TEST_F(CensusOfManyShards, AsksForAPlanOnlyNowAndThenWhileFiguresDrift) {
  int plans = 0;
  for (int beat = 0; beat < 40; ++beat) {
    shard_.report.bytes += 100;
    plans += asks_for_a_plan() ? 1 : 0;
  }
  EXPECT_EQ(plans, 4);
}

TEST_F(CensusOfManyShards, AsksAtOnceWhenALoadLeapsOrAShardMoves) {
  shard_.report.load = 0.015;
  EXPECT_FALSE(asks_for_a_plan());
  shard_.report.load = 0.03;
  EXPECT_TRUE(asks_for_a_plan());
  host_.busy = 0.3;
  EXPECT_TRUE(asks_for_a_plan());
  shard_.has_learners = true;
  EXPECT_TRUE(asks_for_a_plan());
  ++shard_.report.info.term;
  EXPECT_TRUE(asks_for_a_plan());
  EXPECT_FALSE(asks_for_a_plan());
}

TEST_F(CensusOfManyShards, SuspectsAHostThatWasReplacedInItsSilenceUntilItIsHeard) {
  const auto elect = [&](HostId leader) {
    shard_.report.info.leader = leader;
    ++shard_.report.info.term;
    census_.hear(leader, {.shards = {shard_}}, now_);
    return census_.hosts().at(kHost).deposed;
  };
  EXPECT_FALSE(elect(host_id(2, 0)));
  elect(kHost);
  census_.pass_time({}, 1s, kNoHost);
  EXPECT_TRUE(elect(host_id(2, 0)));
  EXPECT_FALSE(elect(kHost));
}

// Its leader died just after the split that made it.
TEST(Census, CountsWaitingReplicasOfAShardThatWasNeverReported) {
  constexpr HostId kHost = host_id(1, 0);
  constexpr GroupId kUnreported = 9;
  CatalogState state;
  state.nodes[1] = {.id = 1};
  ShardMap map;
  map.learn({.id = 1, .keys = {0, 200}, .epoch = 1});
  map.learn({.id = 8, .keys = {0, 100}, .epoch = 2});
  Census census;
  census.hear(kHost, {.edition = 1, .waiting = {kUnreported}}, Instant());
  EXPECT_EQ(describe_cluster(state, map, census).nodes.at(0).waiting, 1);
}

}  // namespace
}  // namespace varde::catalog
