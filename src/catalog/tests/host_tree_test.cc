#include "catalog/routing/host_tree.h"

#include <gmock/gmock.h>

#include <deque>

#include "simenv/world.h"

namespace varde {
namespace {

struct RollCall {
  static constexpr Verb kVerbOfTree = 64;
  struct Reply {
    std::vector<HostId> present;
    void merge(Reply other) { present.insert(present.end(), other.present.begin(), other.present.end()); }
  };
  bool brief = false;
};

class HostTreeTest : public testing::Test {
 protected:
  struct Host {
    explicit Host(sim::SimEnv& env) : rpc(env, env.id()) {
      tree.serve<RollCall>([this](const RollCall& /*call*/) { return answer(); });
    }
    Task<RollCall::Reply> answer() { co_return RollCall::Reply{std::vector{rpc.self()}}; }
    Rpc rpc;
    HostTree tree{rpc};
  };

  HostTreeTest() {
    for (NodeId node = 1; node <= 1000; ++node)
      hosts_.emplace_back(world_.host(ids_.emplace_back(host_id(node, 0))));
  }
  Gathered<RollCall::Reply> ask(RollCall call = {}) {
    return world_.run(world_.host(ids_[0]), hosts_[0].tree.ask(call, ids_)).value();
  }

  sim::World world_{1};
  std::vector<HostId> ids_;
  std::deque<Host> hosts_;
};

TEST_F(HostTreeTest, AsksEachHostOnceAndBurdensNone) {
  std::map<HostId, int> sent;
  world_.watch = [&](HostId from, HostId, BytesView) { ++sent[from]; };
  std::vector<HostId> present = ask().merged.present;
  std::ranges::sort(present);
  EXPECT_EQ(present, ids_);
  EXPECT_THAT(sent, testing::Each(testing::Pair(testing::_, testing::Lt(40))));
}

TEST_F(HostTreeTest, GoesRoundSilentHostsAndWaitsForThemOnlyOnce) {
  std::set<HostId> cut_off;
  for (NodeId node = 3; node <= 1000; node += 3) {
    world_.isolate(node);
    cut_off.insert(host_id(node, 0));
  }
  for (const Duration most : {1500ms, 10ms}) {
    const Duration began = world_.now();
    const Gathered<RollCall::Reply> gathered = ask();
    EXPECT_LT(world_.now() - began, most);
    EXPECT_EQ(gathered.silent, cut_off);
    EXPECT_EQ(gathered.merged.present.size(), ids_.size() - cut_off.size());
  }
  world_.heal();
  ask();
  EXPECT_THAT(ask().silent, testing::IsEmpty());
}

// Every place in a branch has its turn, and so every relay.
TEST_F(HostTreeTest, ABriefQuestionLacksOnlyTheSlowHosts) {
  constexpr NodeId kApart = 32;
  for (NodeId place = 2; place <= kApart + 1; ++place) {
    std::set<HostId> slow;
    for (NodeId node = place; node <= 1000; node += 4 * kApart) slow.insert(host_id(node, 0));
    for (const HostId host : ids_) world_.host(host).send_delay = slow.contains(host) ? 250ms : 0ms;
    const Duration began = world_.now();
    const Gathered<RollCall::Reply> gathered = ask({.brief = true});
    EXPECT_LT(world_.now() - began, 150ms);
    EXPECT_EQ(gathered.silent, slow);
    EXPECT_EQ(gathered.merged.present.size(), ids_.size() - slow.size());
    world_.run_for(1s);
  }
}

}  // namespace
}  // namespace varde
