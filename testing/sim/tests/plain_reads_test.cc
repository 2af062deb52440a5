// Searches without a token, at a node that has no replica of their shards.
#include "shard/protocol/messages.h"
#include "sim/leaps.h"
#include "sim/narrow.h"

namespace varde::sim {
namespace {

class NarrowPlainRead : public Narrow {
 protected:
  NarrowPlainRead() {
    while (std::ranges::count(shard_.replicas, outsider_) > 0) ++outsider_;
    std::ranges::remove_copy(shard_.replicas, std::back_inserter(followers_), shard_.leader);
    search(outsider_, kValley);  // Raises the ceilings.
  }
  Duration time_to_search(const check::Area& area) {
    const Duration began = world_.now();
    search(outsider_, area);
    return world_.now() - began - 2 * kClientLatency;
  }

  static constexpr check::Area kTwoTowns{0, 0, town(1).east, 6};
  World& world_ = stage_.world;
  ShardState shard_ = stage_.shard_of(0);
  NodeId outsider_ = 1;
  std::vector<NodeId> followers_;
};

TEST_F(NarrowPlainRead, TakesThreeHops) {
  world_.network.latency = 2ms;
  EXPECT_LT(time_to_search(town(0)), 7ms);
}

TEST_F(NarrowPlainRead, TakesNoMoreAcrossTwoShards) {
  world_.network.latency = 2ms;
  EXPECT_LT(time_to_search(kTwoTowns), 7ms);
}

TEST_F(NarrowPlainRead, SoonAvoidsFollowersThatPassNothingOn) {
  for (const NodeId follower : followers_) world_.cut(outsider_, follower);
  for (const Duration most : {10ms, 10ms, 1ms}) EXPECT_LT(time_to_search(town(0)), most);
}

// The follower that passes it on has voted for another.
TEST_F(NarrowPlainRead, IsNotAnsweredByADeposedLeader) {
  for (const NodeId follower : followers_) {
    world_.cut(shard_.leader, follower);
    world_.cut(follower, shard_.leader);
    world_.close_connection(host_id(shard_.leader, 0), host_id(follower, 0));
  }
  for (NodeId node = 1; node <= stage_.cluster.nodes(); ++node) world_.cut(node, outsider_);
  world_.run_for(20ms);
  ASSERT_EQ(commit(followers_[0], {house_in(town(0))}), 200);
  world_.heal();
  EXPECT_EQ(search(outsider_, town(0)).read.answer.size(), 1);
}

TEST_F(NarrowPlainRead, SeesACommitAboveItsNodesClock) {
  world_.isolate(outsider_);
  set_both_clocks(world_.host(host_id(shard_.leader, 0)), 50ms);  // Too little for a leap.
  ASSERT_EQ(commit(shard_.leader, {house_in(town(0))}), 200);
  world_.heal();
  EXPECT_EQ(search(outsider_, kTwoTowns).read.answer.size(), 1);
}

}  // namespace
}  // namespace varde::sim
