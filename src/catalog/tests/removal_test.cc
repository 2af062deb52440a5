#include <gmock/gmock.h>

#include "catalog/tests/test_cluster.h"

namespace varde::catalog {
namespace {

using testing::HasSubstr;

class Removal : public TestCluster {
 protected:
  NodeId join() {
    const NodeId id = run(1, admin(1).admit_node(soon(1)))->id;
    start(id);
    while (!catalog(1).state().nodes.contains(id)) world_.run_for(1ms);
    return id;
  }
  size_t replicas_at(NodeId id) {
    size_t voting = 0;
    nodes_.at(id)->member.replicas().for_each(
        [&](Group& group, Machine* /*machine*/) { voting += group.members().votes(host_id(id, 0)) ? 1 : 0; });
    return voting;
  }
  Status remove(NodeId id) {
    TRY(run(1, admin(1).drain_node(id, true, soon(1))));
    for (const Duration end = world_.now() + 1min;; world_.run_for(5ms)) {
      const Status removed = run(1, admin(1).remove_node(id, soon(1)));
      if (!removed.is(Errc::conflict) || world_.now() > end) return removed;
    }
  }
};

TEST_F(Removal, WaitsForShardsThatAreOnTheirWayToTheNode) {
  found(1, {.replicas = 1});
  split_into(24);
  world_.run_for(3s);
  for (Duration delay = 0ms; delay < 120ms; delay += 4ms) {
    const NodeId id = join();
    world_.run_for(delay);
    ASSERT_TRUE(remove(id));
    world_.run_for(1s);
    ASSERT_EQ(replicas_at(id), 0) << delay / 1ms;
    crash(id);
    for (Key key = 0; key < 23; ++key) ASSERT_TRUE(reach(1, key)) << delay / 1ms;
  }
}

TEST_F(Removal, IsNotForgottenByTheLastNodeIfThatLosesPowerAtOnce) {
  found(1, {.replicas = 1});
  for (Duration delay = 3s; delay < 4s; delay += 200ms) {
    const NodeId id = join();
    world_.run_for(delay);
    ASSERT_TRUE(remove(id));
    crash(id);
    crash(1, sim::Crash::power);
    start(1);
    ASSERT_TRUE(catalog(1).view().barred.nodes.contains(id));
    world_.run_for(5s);
  }
}

TEST_F(Removal, ANodeThatIsDownDoesNotCountAsLeft) {
  found(4);
  world_.run_for(3s);
  crash(4);
  world_.run_for(3s);
  const Status drained = run(1, admin(1).drain_node(2, true, soon(1)));
  ASSERT_TRUE(drained.is(Errc::unprocessable));
  EXPECT_THAT(drained.error().detail, HasSubstr("node 4 is down"));
  EXPECT_TRUE(remove(4));
}

TEST_F(Removal, ADeadNodeGoesAlthoughItsSuccessorHasRaisedTheReplicasThatAreDue) {
  found(4, {.replicas = 5});
  world_.run_for(3s);
  crash(4);
  join();
  world_.run_for(3s);
  ASSERT_TRUE(remove(4));
  EXPECT_EQ(status().replicas_due, 3);
}

TEST_F(Removal, ADeadNodeOfFiveReplicasStaysUntilItHasASuccessor) {
  found(5, {.replicas = 5});
  world_.run_for(3s);
  crash(5);
  world_.run_for(3s);
  EXPECT_TRUE(remove(5).is(Errc::unprocessable));
  join();
  ASSERT_TRUE(remove(5));
  EXPECT_EQ(status().replicas_due, 5);
}

TEST_F(Removal, ADeadNodeStaysIfThatWouldLeaveOneReplica) {
  found(3);
  world_.run_for(3s);
  crash(3);
  world_.run_for(3s);
  EXPECT_TRUE(remove(3).is(Errc::unprocessable));
}

}  // namespace
}  // namespace varde::catalog
