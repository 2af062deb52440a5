// Orderly stops beside an absent node, before the history checker.
#include "sim/narrow.h"

namespace varde::sim {
namespace {

// Node 1 is dead, and node 2 has stopped in order.
class NarrowSeal : public Narrow {
 protected:
  NarrowSeal() : Narrow({.nodes = 3, .lanes = 2}) {
    node(1).crash(Crash::process);
    stage_.world.run_for(3s);
    EXPECT_EQ(commit(2, {river()}), 200);
    node(2).retire();
    EXPECT_TRUE(stage_.world.run_until([&] { return !node(2).up(); }, 1min));
  }

  SimNode& node(NodeId id) { return stage_.cluster.node(id); }
};

TEST_F(NarrowSeal, ARebootDoesNotStopTheMajority) {
  node(2).move_to_another_machine();
  node(2).start();
  EXPECT_EQ(commit(3, {river()}), 200);
  EXPECT_EQ(search(2, kValley).read.answer.size(), 2);
}

TEST_F(NarrowSeal, AnImageOfItHidesNoCommitThatItsCustodianMissed) {
  const SimNode::Image sealed = node(2).image();
  stage_.world.isolate(3);
  for (const NodeId id : {1, 2}) node(id).start();
  stage_.world.run_for(5s);
  commit(2, {river()});
  node(1).crash(Crash::process);
  node(2).crash(Crash::power);
  node(2).restore(sealed);
  stage_.world.run_for(5s);
  stage_.world.heal();
  node(2).start();
  stage_.world.run_for(5s);
  search(3, kValley);
}

}  // namespace
}  // namespace varde::sim
