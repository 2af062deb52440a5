// The phases of a split and of a handover, as requests meet them.
#include "shard/tests/transcript.h"

namespace varde {
namespace {

TEST_F(Transcript, ASplitDrainsPreparedPartsAndHoldsBackNewOnes) {
  play(R"(
1 vote a 1 wide
    log: Accept
2 apply
    a: accepted from 1
3 split 5
4 vote b 2
5 commit a
    log: Finish
6 apply
    log: LowerCeiling
    log: Split
7 search reader 0 2
8 apply
    log: Refuse
    reader: 1 found at 7
    split: done
9 apply
    b: mismatched
)");
}

TEST_F(Transcript, ASplitGivesUpOnAPartThatStaysPrepared) {
  play(R"(
1 vote a 7 wide
    log: Accept
2 apply
    a: accepted from 1
3 split 5
4 vote b 2
50 wait
    log: Accept
    split: it is busy with other commits
60 apply
    b: committed at 53
)");
}

TEST_F(Transcript, AHandoverEndsADrainAndSparesItsSuccessorALeap) {
  play(R"(
1 search first 6 9
    first: 0 found at 1
2 vote a 3 wide
    log: Accept
3 apply
    a: accepted from 2
4 split 5
5 hand-over
    log: LowerCeiling
    split: it is busy with other commits
6 grant follower
7 apply
    handover: ready
    follower: until 7 after entry 2, but for a part from 2
8 fail-over
9 vote b 2
    log: Accept
10 apply
    b: committed at 9
)");
}

TEST_F(Transcript, AHandoverWaitsForAChangeAndEndsIfNobodyTakesOver) {
  play(R"(
1 split 5
    log: LowerCeiling
    log: Split
2 hand-over
3 apply
    log: LowerCeiling
    split: done
4 apply
    handover: ready
5 vote a 1
500 wait
    log: Accept
510 apply
    a: committed at 503
)");
}

}  // namespace
}  // namespace varde
