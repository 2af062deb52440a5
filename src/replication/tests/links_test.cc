#include "replication/tests/test_cluster.h"

namespace varde::replica::test {
namespace {

class SwampedNode : public testing::Test {
 protected:
  SwampedNode() {
    for (const NodeId node : {1, 2, 3}) cluster_.rpc(node).learn_format(kReachFormat);
    EXPECT_TRUE(cluster_.write());
    cluster_.env(3).looks_busy = true;
    cluster_.world.run_for(2s);
  }

  bool comes_to_blame_the_link_within(Duration time) {
    cluster_.rpc(1).doubt_link(host(3));
    return cluster_.world.run_until([&] { return !cluster_.replicas(1).reach().broken.empty(); }, time);
  }

  Duration backlog_{};  // The world reads it until the cluster has gone.
  Cluster cluster_;
};

TEST_F(SwampedNode, BreaksNoLinkByFallingSecondsBehindItsMessages) {
  cluster_.world.distance = [&](NodeId /*from*/, NodeId to) { return to == 3 ? backlog_ : 0ns; };
  for (; backlog_ < 12s; backlog_ += 100ms) cluster_.world.run_for(200ms);
  EXPECT_FALSE(comes_to_blame_the_link_within(40s));
}

TEST_F(SwampedNode, IsNotTakenForDeadForALongTurnWhileItOnlyFollows) {
  ASSERT_NE(cluster_.leader(), 3);
  const auto silences_after = [&](Duration pause) {
    cluster_.world.cut(3, 1);
    cluster_.world.run_for(pause);
    cluster_.world.heal();
    cluster_.world.run_for(1s);
    return cluster_.replicas(1).stats().silences;
  };
  EXPECT_EQ(silences_after(2s), 0);
  EXPECT_EQ(silences_after(5s), 1);
}

TEST_F(SwampedNode, StillHasALinkFoundThatLosesLargePackets) {
  cluster_.world.narrow(1, 3);
  EXPECT_TRUE(comes_to_blame_the_link_within(4s));
}

TEST_F(SwampedNode, HasALinkFoundThatIsCutOneWay) {
  cluster_.world.cut(1, 3);
  EXPECT_TRUE(comes_to_blame_the_link_within(5s));
}

TEST_F(SwampedNode, HasALinkThatIsCutFoundAsSoonAsAnyOther) {
  cluster_.world.cut(1, 3);
  cluster_.world.cut(3, 1);
  EXPECT_TRUE(comes_to_blame_the_link_within(4s));
}

}  // namespace
}  // namespace varde::replica::test
