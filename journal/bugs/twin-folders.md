# Two copies of one folder made two majorities

- **Found by** the list of known bugs; an independent tester (a model), on disks, showed it on real processes.
- **How it showed.** Both twins stayed sound, and a commit was lost.
- **Cause.** A newer run did not put the older twin in doubt, and twins on one machine shared the note.
- **Fix.** Raft messages name their run, from format 3, and those of an older run are dropped. The older twin doubts again. A barrier must follow the recording of the run. The note is locked.
- **Test.** `Disks.TheOlderTwinCountsForNothingUntilItHasCaughtUpAgain`; `test_a_twin_on_the_same_machine_does_not_share_the_note`.
- **Cost.** A few bytes in each Raft message, and one more entry when a replica rejoins.
- **What failed, or is left.** Twins cloned with their memory share a run, and twins of an only replica have no peer to tell them apart. The simulator runs no twins side by side.

One twin now also [stops](old-machine-stops-its-replacement.md). Twins of a single node exchange no message with anything that has seen the other, so each has the history of a node that has moved: `test_twins_of_a_single_node` is an expected failure.
