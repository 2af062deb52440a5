// A leader reads at a time that no other clock has reached, and then another takes over. Most of these are
// ways in which tests/models/host_ceiling.pml fails when it lacks a rule.
#include "sim/leaps.h"
#include "sim/narrow.h"
#include "sim/rolling_upgrade.h"

namespace varde::sim {
namespace {

class NarrowCeiling : public Narrow {
 protected:
  NarrowCeiling() : Narrow({.nodes = 3, .settings = {.repair_after = 1h}}) {
    const std::string token(find_header(stage_.cluster.call(leader_, search_)->headers, "varde-session"));
    search_.headers = {{"varde-session", token}, {"varde-read", "leader"}};
    world_.run_for(1s);
  }

  // With a token it asks nobody, and 400 ms are always promised.
  bool read_ahead(Duration by = 400ms) {
    set_both_clocks(world_.host(host_id(leader_, 0)), by);
    check::Read read{.call = {.sent = world_.now()}, .query = {.area = town(0)}};
    const Answered reply = stage_.ask(leader_, search_);
    if (reply.status != 200) return false;
    read.call.answered = world_.now();
    read.snapshot = reply.document.snapshot;
    read.answer.insert(reply.document.features.begin(), reply.document.features.end());
    history_.reads.push_back(read);
    return true;
  }

  void part_leader_from(NodeId node) {
    world_.cut(leader_, node);
    world_.cut(node, leader_);
  }

  void commit_without_the_leader() {
    world_.isolate(leader_);
    world_.reset_connections(host_id(leader_, 0));
    world_.run_for(20ms);
    EXPECT_EQ(commit(third_, {house_in(town(0))}), 200);
  }

  void restart_all_with_slow_clocks() {
    for (NodeId id = 1; id <= 3; ++id) stage_.cluster.node(id).crash(Crash::process);
    stage_.for_each_env([](SimEnv& env) { env.wall_clock_error = -1h; });
    for (NodeId id = 1; id <= 3; ++id) stage_.cluster.node(id).start();
  }

  World& world_ = stage_.world;
  NodeId leader_ = stage_.shard_of(0).leader, follower_ = leader_ % 3 + 1, third_ = follower_ % 3 + 1;
  HttpRequest search_ = check::get(check::items_target({.area = town(0)}, 10));
};

TEST_F(NarrowCeiling, ASuccessorStartsAboveWhatWasPromised) {
  world_.isolate(leader_);
  ASSERT_TRUE(read_ahead());
  commit_without_the_leader();
}

TEST_F(NarrowCeiling, AFollowerThatHasVotedGoesOnPingingItsOldLeader) {
  commit_without_the_leader();
  world_.heal();
  part_leader_from(third_);
  read_ahead(900ms);
}

TEST_F(NarrowCeiling, AHandoverThatAVoterMissesMakesNoLeap) {
  world_.cut(leader_, third_);
  ASSERT_EQ(commit(leader_, {house_in(town(0))}), 200);
  ASSERT_TRUE(read_ahead(0s));
  stage_.cluster.node(leader_).retire();
  world_.run_for(100ms);
  ASSERT_EQ(commit(follower_, {house_in(town(0))}), 200);
  EXPECT_LE(history_.transactions.back().at, stage_.cluster.clients().wall_clock() + 10ms);
}

TEST_F(NarrowCeiling, PromisesOutlastARestartOfAll) {
  world_.run_for(3s);
  ASSERT_TRUE(read_ahead());
  restart_all_with_slow_clocks();
  EXPECT_EQ(commit(third_, {house_in(town(0))}), 200);
}

TEST_F(NarrowCeiling, CommitsAboveEveryCeilingOutlastARestartOfAll) {
  world_.run_for(25s);
  ASSERT_EQ(commit(third_, {house_in(town(0))}), 200);
  restart_all_with_slow_clocks();
  search(leader_, town(0));
}

// The first page needs only a shard that has not heard of a faster one's time.
TEST_F(Narrow, ALaterPageByDistanceReachesAShardThatWasAhead) {
  const std::vector<ShardState> shards = stage_.cluster.shards(1);
  const ShardState& deaf = shards[kTowns - 1];
  const auto outside = [&](NodeId node) { return std::ranges::count(deaf.replicas, node) == 0; };
  const auto fast = std::ranges::find_if(shards, [&](const ShardState& shard) {
    return outside(shard.leader) && std::ranges::count_if(shard.replicas, outside) >= 2;
  });
  ASSERT_LT(fast - shards.begin(), kTowns) << "the placement has no two shards with separate majorities";
  constexpr int32_t kNear = town(kTowns - 1).west + 3;
  ASSERT_EQ(commit(1, std::vector(3, house_in({kNear, 3, kNear, 3}))), 200);
  for (NodeId from = 1; from <= 6; ++from) {
    for (const NodeId to : deaf.replicas) {
      if (outside(from)) stage_.world.cut(from, to);
    }
  }
  set_both_clocks(stage_.world.host(host_id(fast->leader, 0)), 50ms);
  ASSERT_EQ(commit(fast->leader, {house_in(town(static_cast<int32_t>(fast - shards.begin())))}), 200);

  stage_.world.after(20ms, [&] { stage_.world.heal(); });
  stage_.world.run_for(1us);
  check::Read read{.call = {.sent = stage_.world.now()}, .query = {.area = kValley}};
  const check::Query nearest{.circle = check::Circle{kNear, 3, check::latitude(3)}};
  for (std::string target = check::items_target(nearest, 1); !target.empty();) {
    const Answered page = stage_.ask(deaf.leader, check::get(target));
    ASSERT_EQ(page.status, 200) << page.body;
    read.snapshot = page.document.snapshot;
    read.answer.insert(page.document.features.begin(), page.document.features.end());
    target = page.document.next;
  }
  read.call.answered = stage_.world.now();
  history_.reads.push_back(read);
}

}  // namespace
}  // namespace varde::sim
