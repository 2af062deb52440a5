# The mending revived features whose deletion had survived

- **Found by** an independent tester (a model), on the fix for [features that only their homes had missed](mending-deleted-what-its-home-had-missed.md). It was a regression of that.
- **How it showed.** The home's survivor had missed some polygons, and another shard's survivor only their deletion. They came back in every shard, also in those that had lost nothing.
- **Cause.** Only the home was asked whether it could have deleted the copy.
- **Fix.** Every shard in which the copy belongs is asked, by the same rule. One that has ended it, or may have and cleaned that away, keeps it from returning. If one has a later version, the copy waits until that has come home, since ending it would end both.
  A known end now also counts where the home's area went on empty.
- **Not chosen.** Undoing that fix, which would delete the last copies of confirmed commits again.
- **Test.** `UnequalLags.LeaveWhatTheLatestCopyOfAFeatureSays`.
- **Cost.** The pass asks more shards about such rows.
- **Left.** A deletion that only shards outside the copy's area have seen, after a move, is not noticed. Nor is one that has been cleaned away, if the home's area went on empty.
