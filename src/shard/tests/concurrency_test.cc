// Who waits for whom at a leader, and where commits go.
#include "shard/tests/transcript.h"

namespace varde {
namespace {

TEST_F(Transcript, AReaderWaitsOnlyForWhatIsWrittenInItsRegion) {
  play(R"(
1 search first 0 9
    first: 0 found at 1
3 vote a 1 wide
    log: Accept
4 vote b 7 wide
    log: Accept
5 apply
    a: accepted from 3
    b: accepted from 4
6 search west 0 2
7 search middle 3 5
    middle: 0 found at 7
8 search east 6 9
9 abort b
    log: Finish
10 apply
    east: 0 found at 8
11 commit a
    log: Finish
12 apply
    west: 1 found at 6
)");
}

TEST_F(Transcript, AnOverwrittenReadCommitsInThePastUnlessItsWriteHasBeenRead) {
  play(R"(
1 search first 0 2
    first: 0 found at 1
5 vote change 1
    log: Accept
6 apply
    change: committed at 5
7 search reader 7 9
    reader: 0 found at 7
8 vote unseen 4 wide read 0 2 3
    log: Accept
9 vote seen 8 read 0 2 3
    log: Refuse
10 apply
    unseen: accepted from 3 to 5
    seen: clashed
)");
}

TEST_F(Transcript, AYoungerWideCommitGivesWayAndALoneOneWaits) {
  play(R"(
1 vote old 1 wide
    log: Accept
2 apply
    old: accepted from 1
3 vote lone 1
4 vote young 1 wide
    log: Refuse
10 apply
    young: another commit to the same area is in progress
11 abort old
    log: Finish
12 apply
    log: Accept
13 apply
    lone: committed at 12
)");
}

TEST_F(Transcript, TurnsGoByAgeAndPassOnAtTheVote) {
  play(R"(
1 queue a 1
    a: has its turn
2 queue b 1
3 queue c 1
4 vote newcomer 1
    log: Refuse
5 apply
    newcomer: older commits are waiting for the same feature
6 vote a 1
    log: Accept
    b: has its turn
7 leave b 1
    c: has its turn
)");
}

TEST_F(Transcript, ANewLeaderWhoseClockIsBehindStartsAboveTheNewestCommit) {
  play(R"(
5 vote a 1
    log: Accept
6 apply
    a: committed at 5
)");
  env.wall_clock_error = -1h;
  ClusterClock behind(env, 2);
  ASSERT_LT(behind.now(), state().ledger().newest);
  WaitQueue waiters(env);
  const Concurrency successor(state(), behind, waiters, env.now());
  EXPECT_GT(behind.now(), state().ledger().newest);
}

TEST_F(Transcript, ANewLeaderKeepsPreparedPartsAndCommitsAboveTheCeilingOfAnOldLog) {
  play(R"(
1 old-ceiling 2001
    log: RaiseCeiling
2 vote a 1 wide
    log: Accept
3 apply
    a: accepted from 2
4 search cut-off 0 2
5 fail-over
    cut-off: its leader changed
6 search again 0 2
7 vote b 7
    log: Accept
8 apply
    b: committed at 2003
9 commit a
    log: Finish
10 apply
    again: 1 found at 2002
)");
}

TEST_F(Transcript, AGrantNamesWhatIsUnsettledAndKeepsCommitsAboveIt) {
  play(R"(
1 grant first
    first: until 1 after entry 0
5 vote change 1
    log: Accept
6 grant second
    second: until 6 after entry 0, but for a part from 5
7 apply
    change: committed at 5
8 grant third
    third: until 8 after entry 1
9 vote late 4 read 0 2 3
    log: Refuse
10 apply
    late: clashed
)");
}

}  // namespace
}  // namespace varde
