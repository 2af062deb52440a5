# A learner followed a leader that had lost its disk, and held up every election

- **Found by** the simulator: seed 69,545 at `28b494c`.
- **How it showed.** In the middle of a move a shard had four voters. The leader lost its disk and another voter rebooted. All nodes were up, and the shard never had a leader again.
  That was first put down to the lack of a sound majority, but a unanimous election should have ended it.
- **Cause.** With an even number of voters, that election needs the learners too, and one that has a leader refuses. This learner was still blank, on a host that had held the shard before.
  The old leader's host was back before it was missed, and said that it led nothing. Having no replica, it named no membership, so the learner's tombstone dropped the message each time.
- **Fix.** A tombstone does not keep a replica from hearing that its own leader has resigned. That message carries no entry and asks for no vote.
- **Test.** `ReturningLearner.ThatIsStillBlankLetsGoOfALeaderThatLostItsDisk`. The seed passes at `28b494c` with this change alone.
- **Cost.** None.
