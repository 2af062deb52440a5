#include "catalog/routing/router.h"

#include <gmock/gmock.h>

#include "simenv/world.h"

namespace varde {
namespace {

using testing::HasSubstr;

struct Echo {
  static constexpr Verb kVerb = 64;
  using Reply = NodeId;
  Key key = 0;
  Bytes payload;
};

struct FreshEcho {
  static constexpr Verb kVerb = 65;
  using Reply = bool;  // Whether it came with a witness.
  Key key = 0;
  std::optional<Witness> witness;

  [[nodiscard]] static bool needs_witness() { return true; }
};

class RouterTest : public testing::Test {
 protected:
  struct Node {
    Node(RouterTest& test, NodeId id)
        : env(test.world_.host(host_id(id, 0))), rpc(env, env.id()), router(rpc) {
      rpc.learn_format(kFormat);
      router.learn(test.truth_);
      if (id <= 3) router.set_local_knowledge([&test](Key /*key*/) { return std::vector{test.truth_}; });
      router.serve<Echo>([this, &test](const Echo& echo) { return answer(test, echo); });
      router.serve<FreshEcho>([this, &test](const FreshEcho& echo) { return answer(test, echo); });
      if (id <= 3) router.set_local_witness([this](GroupId shard) { return Witness{shard, 1, env.id()}; });
    }
    Task<Result<bool>> answer(RouterTest& test, const FreshEcho& echo) {
      co_await sleep(env, test.work_);
      co_return echo.witness.has_value();
    }
    Task<Result<NodeId>> answer(RouterTest& test, const Echo& echo) {
      if (test.truth_.leader != env.id()) co_return Error{Errc::moved};
      ++test.started_;
      test.payload_ = echo.payload.data();
      if (test.work_ > 0ns) co_await sleep(env, test.work_);
      if (test.refusal_) co_return *test.refusal_;
      co_return node_of(env.id());
    }
    sim::SimEnv& env;
    Rpc rpc;
    Router router;
  };

  RouterTest() {
    for (NodeId id = 1; id <= 4; ++id) nodes_[id] = std::make_unique<Node>(*this, id);
  }
  void elect(NodeId node) {
    ++truth_.term;
    truth_.leader = node == 0 ? kNoHost : host_id(node, 0);
  }
  Result<NodeId> call(NodeId from = 4, Echo echo = {}) {
    Node& node = *nodes_[from];
    return world_.run(node.env, node.router.call(std::move(echo), node.env.now() + 8s)).value();
  }

  // Node 4 starts one every 5 ms, and all must succeed.
  template <class Request>
  double messages_for_each_of(int calls) {
    int messages = 0, answered = 0;
    world_.watch = [&](HostId, HostId, BytesView) { ++messages; };
    Node& node = *nodes_[4];
    const auto one = [&](int index) -> Task<> {
      co_await sleep(node.env, index * 5ms);
      answered += bool(co_await node.router.call(Request{}, node.env.now() + 8s));
    };
    Scope scope;
    for (int index = 0; index < calls; ++index) scope.spawn(one(index));
    EXPECT_TRUE(world_.run_until([&] { return answered == calls; }));
    world_.watch = {};
    return 1.0 * messages / calls;
  }

  sim::World world_{1};
  ShardInfo truth_{5, {0, kEndKey}, 1, 1, {host_id(1, 0), host_id(2, 0), host_id(3, 0)}, 1, host_id(1, 0)};
  Duration work_{};
  int started_ = 0;
  std::optional<Error> refusal_;
  const char* payload_ = nullptr;
  std::map<NodeId, std::unique_ptr<Node>> nodes_;
};

TEST_F(RouterTest, ALocalLeaderGetsTheRequestWithoutACopyOrAMessage) {
  world_.watch = [](HostId, HostId, BytesView) { ADD_FAILURE(); };
  Echo echo{.payload = Bytes(1000, 'x')};
  const void* original = echo.payload.data();
  EXPECT_EQ(*call(1, std::move(echo)), 1);
  EXPECT_EQ(payload_, original);
}

TEST_F(RouterTest, FollowsARedirectAtOnce) {
  elect(2);
  EXPECT_EQ(*call(), 2);
  EXPECT_LT(world_.now(), 2ms);
}

TEST_F(RouterTest, LeavesAPausedLeaderSoonAfterTheElection) {
  nodes_[1]->env.pause(true);
  world_.after(1s, [&] { elect(3); });
  EXPECT_EQ(*call(), 3);
  EXPECT_LT(world_.now(), 1300ms);
}

TEST_F(RouterTest, ALeaderHearsOfALostSplitThatOnlyItsCallerKnows) {
  const ShardInfo child{6, {100, kEndKey}, 2, 1, truth_.replicas, 1, host_id(2, 0)};
  nodes_[4]->router.learn(child);
  EXPECT_FALSE(call(4, {.key = 100}));
  EXPECT_EQ(nodes_[1]->router.map().at(100).shard.id, child.id);
}

TEST_F(RouterTest, RepeatsALostRequest) {
  world_.cut(4, 1);
  world_.after(50ms, [&] { world_.heal(); });
  EXPECT_EQ(*call(), 1);
}

TEST_F(RouterTest, ALaterLifeOfACallerIsNotTakenForAnEarlierOne) {
  for (int life = 0; life < 10'000; ++life) {
    nodes_[4].reset();
    nodes_[4] = std::make_unique<Node>(*this, 4);
    ASSERT_TRUE(call()) << "life " << life;
  }
}

TEST_F(RouterTest, ASlowRequestIsNotStartedOver) {
  work_ = 3s;
  EXPECT_EQ(*call(), 1);
  EXPECT_LT(world_.now(), 3010ms);
  EXPECT_EQ(started_, 1);
}

TEST_F(RouterTest, NorRepeatedWhileNothingComesFromItsHost) {
  int sent = 0;
  world_.watch = [&](HostId /*from*/, HostId /*to*/, BytesView message) {
    sent += message.size() > 1000 ? 1 : 0;
  };
  nodes_[1]->env.pause(true);
  world_.after(4s, [&] { nodes_[1]->env.pause(false); });
  EXPECT_EQ(*call(4, {.payload = Bytes(1000, 'x')}), 1);
  EXPECT_EQ(sent, 1);
}

TEST_F(RouterTest, ASlowHostOfALargeClusterIsHardlyAskedWhoLeads) {
  nodes_[4]->router.set_cluster_size(21);
  work_ = 300ms;
  EXPECT_LT(messages_for_each_of<Echo>(2000), 2.05);
}

TEST_F(RouterTest, ALargeClusterLeavesAPausedLeaderAsSoon) {
  nodes_[4]->router.set_cluster_size(120);
  ASSERT_TRUE(call());
  nodes_[1]->env.pause(true);
  world_.after(1s, [&] { elect(3); });
  EXPECT_EQ(*call(), 3);
  EXPECT_LT(world_.now(), 1400ms);
}

TEST_F(RouterTest, AndRepeatsALostRequestToAHostThatAnswersOthers) {
  nodes_[4]->router.set_cluster_size(120);
  world_.after(100ms, [&] { world_.cut(4, 1); });
  world_.after(400ms, [&] { world_.heal(); });
  EXPECT_LT(messages_for_each_of<Echo>(2000), 2.1);
}

TEST_F(RouterTest, SlowFreshReadsAreNotAllSentTwice) {
  work_ = 30ms;
  EXPECT_NEAR(messages_for_each_of<FreshEcho>(2000), 3, 0.2);
}

TEST_F(RouterTest, AFreshReadSoonPassesAPausedFollower) {
  for (const NodeId follower : {2, 3}) {
    nodes_[follower]->env.pause(true);
    Node& node = *nodes_[4];
    const Duration began = world_.now();
    EXPECT_TRUE(world_.run(node.env, node.router.call(FreshEcho{}, node.env.now() + 8s)).value());
    EXPECT_LT(world_.now() - began, 12ms);
    nodes_[follower]->env.pause(false);
    world_.run_for(2s);
  }
}

TEST_F(RouterTest, AShardWithoutALeaderIsUnavailableAndSaysWhy) {
  elect(0);
  nodes_[2]->router.set_local_trouble([](GroupId /*shard*/) { return "its disk may be old"; });
  const Result<NodeId> reply = call();
  ASSERT_TRUE(reply.is(Errc::unavailable));
  EXPECT_THAT(reply.error().detail, HasSubstr("shard 5"));
  EXPECT_THAT(reply.error().detail, HasSubstr("node 2 says: its disk may be old"));
}

TEST_F(RouterTest, TheLeadersReasonOutlivesTheLastTry) {
  work_ = 300ms;
  refusal_ = Error{Errc::outcome_unknown, "another commit is in the way"};
  EXPECT_THAT(call().error().detail, HasSubstr("another commit is in the way"));
}

TEST_F(RouterTest, ALeaderThatAnswersIsNotMissed) {
  work_ = 300ms;
  refusal_ = Error{Errc::outcome_unknown, "another commit is in the way"};
  EXPECT_THAT(call().error().detail, testing::Not(HasSubstr("majority")));
}

TEST_F(RouterTest, OnlyTheFirstRequestToADeadLeaderIsInDoubt) {
  nodes_[1]->env.crash(sim::Crash::process);
  EXPECT_TRUE(call().is(Errc::outcome_unknown));
  EXPECT_TRUE(call().is(Errc::unavailable));
}

TEST_F(RouterTest, ARefusalAfterSilenceIsInDoubt) {
  refusal_ = Error{Errc::overloaded, "busy"};
  EXPECT_TRUE(call().is(Errc::overloaded));
  world_.cut(1, 4);
  world_.after(50ms, [&] { world_.heal(); });
  EXPECT_TRUE(call().is(Errc::outcome_unknown));
}

}  // namespace
}  // namespace varde
