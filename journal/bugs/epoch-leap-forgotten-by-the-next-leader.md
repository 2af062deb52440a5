# After an override, a split could still take the epoch of a lost one

- **Found by** `RecoveryOfThree.ASurvivorMaySplitWhereOnlyOneNodeRemembersALostSplit`, when the new override changed its timing. [The gap was known](route-to-a-lost-split.md).
- **How it showed.** One node answered 503, naming a shard that had been lost.
- **Cause.** Only the leader's memory said that the epoch had yet to leap, and leadership moved just after the mending.
- **Fix.** The heir's membership leaps beyond its epoch, and a leader that finds its epoch far behind the membership makes the leap.
- **Cost.** None. A lone voter, and an override that gives up no disk, still rely on the leader's memory.
