// What a fence refuses, and what it waits for.
#include "shard/tests/transcript.h"

namespace varde {
namespace {

TEST_F(Transcript, AFenceWaitsForOlderPartsAndThenRefusesThemUnderAnyLeader) {
  play(R"(
1 vote before 1 wide
    log: Accept
2 fence 1 houses
    log: Fence
3 apply
    before: accepted from 1
4 commit before
    log: Finish
5 apply
    fence: stands
6 fail-over
7 vote old 2
    log: Refuse
8 vote new 3 revision 1
    log: Accept
9 apply
    old: a collection has just been redefined
    new: committed at 8
)");
}

TEST_F(Transcript, AFenceLetsOtherCollectionsBe) {
  play(R"(
1 fence 1 roads
    log: Fence
2 apply
    fence: stands
3 vote old 2
    log: Accept
4 apply
    old: committed at 3
)");
}

}  // namespace
}  // namespace varde
