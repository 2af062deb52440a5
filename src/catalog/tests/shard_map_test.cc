#include "catalog/routing/shard_map.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "base/random.h"

namespace varde {
namespace {

constexpr HostId kA = host_id(1, 0), kB = host_id(2, 0);

TEST(ShardMap, AnOldClaimServesTheKeysThatNoNewerOneCovers) {
  ShardMap map;
  map.learn({.id = 1, .keys = {0, 100}, .epoch = 1});
  map.learn({.id = 7, .keys = {50, 100}, .epoch = 2});
  EXPECT_EQ(map.at(49).shard.id, 1);
  EXPECT_EQ(map.at(49).keys, (KeyRange{0, 50}));
  EXPECT_FALSE(map.at(49).whole());
  EXPECT_EQ(map.at(50).shard.id, 7);
  EXPECT_EQ(map.at(100).shard.epoch, 0);
}

TEST(ShardMap, AMergeRemovesTheNeighbour) {
  ShardMap map;
  map.learn({.id = 1, .keys = {0, 50}, .epoch = 2});
  map.learn({.id = 7, .keys = {50, 100}, .epoch = 2});
  map.learn({.id = 1, .keys = {0, 100}, .epoch = 3});
  EXPECT_FALSE(map.learn({.id = 7, .keys = {50, 100}, .epoch = 2, .term = 9, .leader = kA}));
  ASSERT_EQ(map.shards().size(), 1);
  EXPECT_EQ(map.at(99).keys, (KeyRange{0, 100}));
}

TEST(ShardMap, ALeaderOfAnOlderMembershipNeverWins) {
  const ShardInfo present{1, {0, 100}, 1, 5, {kA, kB}, 2, kA}, revived{1, {0, 100}, 1, 4, {kB}, 30, kB};
  for (const auto& [first, second] : {std::pair(present, revived), std::pair(revived, present)}) {
    ShardMap map;
    map.learn(first);
    map.learn(second);
    EXPECT_EQ(map.at(0).shard.leader, kA);
    EXPECT_EQ(map.at(0).shard.replicas.size(), 2);
    EXPECT_FALSE(map.learn({1, {0, 100}, 1, 5, {kA, kB}, 4, kNoHost}));
    EXPECT_TRUE(map.learn({1, {0, 100}, 1, 5, {kA, kB}, 3, kB}));
    EXPECT_EQ(map.at(0).shard.leader, kB);
  }
}

TEST(ShardMap, ReadersOutlastTheLeadersClaimsAndPassToTheUpperPartOfASplit) {
  ShardMap map;
  map.learn({.id = 1, .keys = {0, 100}, .epoch = 1, .readers = {kB}, .readers_version = 5});
  EXPECT_FALSE(map.learn({.id = 1, .keys = {0, 100}, .epoch = 1, .readers = {kA}, .readers_version = 4}));
  map.learn({.id = 1, .keys = {0, 50}, .epoch = 2, .term = 2, .leader = kA});
  map.learn({.id = 7, .keys = {50, 100}, .epoch = 2});
  EXPECT_TRUE(map.at(0).shard.is_read_by(kB));
  EXPECT_TRUE(map.at(50).shard.is_read_by(kB));
  map.learn({.id = 7, .keys = {50, 100}, .epoch = 2, .readers_version = 6});
  map.learn({.id = 7, .keys = {50, 100}, .epoch = 2, .term = 2, .leader = kA});
  EXPECT_FALSE(map.at(50).shard.is_read_by(kB));
}

// Returns every claim that a random series of splits, merges and elections makes.
std::vector<ShardInfo> evolve(std::vector<ShardInfo>& shards, Random& random) {
  std::vector<ShardInfo> claims = shards;
  for (GroupId id = 2; id < 40; ++id) {
    const auto shard = shards.begin() + static_cast<ptrdiff_t>(random.below(shards.size()));
    const KeyRange keys = shard->keys;
    if (random.chance(0.3) && shard + 1 != shards.end()) {
      shard->keys.end = shard[1].keys.end;
      shard->epoch = std::max(shard->epoch, shard[1].epoch) + 1;
      claims.push_back(*shard);
      shards.erase(shard + 1);
    } else if (random.chance(0.7) && keys.end - keys.begin > 1) {
      ++shard->epoch;
      ShardInfo right = *shard;
      right.id = id;
      shard->keys.end = right.keys.begin = keys.begin + 1 + random.below(keys.end - keys.begin - 1);
      claims.insert(claims.end(), {*shard, right});
      shards.insert(shard + 1, right);
    } else {
      shard->leader = host_id(static_cast<NodeId>(++shard->term), 0);
      claims.push_back(*shard);
    }
  }
  return claims;
}

TEST(ShardMap, TheOrderOfClaimsDoesNotMatter) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    Random random(seed);
    std::vector<ShardInfo> truth{{1, {0, kEndKey}, 1, 1, {kA}, 1, kA}};
    std::vector<ShardInfo> claims = evolve(truth, random);
    for (size_t i = claims.size(); i > 1; --i) std::swap(claims[i - 1], claims[random.below(i)]);
    ShardMap map;
    for (const ShardInfo& claim : claims) map.learn(claim);
    ASSERT_EQ(encode(map.shards()), encode(truth)) << "seed " << seed;
    ASSERT_EQ(map.cells().size(), truth.size());
    for (const ShardInfo& claim : claims) ASSERT_FALSE(map.is_news(claim));
  }
}

}  // namespace
}  // namespace varde
