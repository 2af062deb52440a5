# A voter that was silent for 0.6 to 1 s left a missed child in doubt

- **Found by** reading, for [the sealed stop](../sealed-stop.md).
- **How it showed.** A process restarted while it lagged behind a split. Its replica of the child then waited as after a reboot, so the child stopped if another node died.
- **Cause.** A barrier waited 0.6 s for every voter to speak to the note, but a silent voter counts as absent only after 1 s. A barrier that comes first uses up the note's word for missed forks.
- **Fix.** While there is a leader, and so a barrier can come, it waits 1.5 s.
- **What failed.** Waiting as long without a leader changed who won elections elsewhere, which the set-up of `FollowersOfAFormerShard.*` then rested on.
- **Test.** `Forks.ThatARestartedProcessMissedAreVouchedForThoughAVoterIsSlowToSpeak`, now with longer silences.
- **Cost.** Beside a silent voter, a restarted replica counts up to 0.9 s later.
