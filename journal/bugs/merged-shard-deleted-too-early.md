# A running survivor deleted a merged shard before it had the merge

- **Found by** an independent tester (a model), on the redesigned override.
- **How it showed.** Two disks were lost just after a merge. The area was lost whole, though the third node had held it all along.
- **Cause.** A replica that had kept up left as soon as its group dissolved. But its keys were in another group's log, which commits on two nodes and reaches the third later.
- **Fix.** Leader and followers of a dissolved group pass the same gate as any dismissed replica. That now also waits for this node's replica of the new owner, if it has one.
- **A first try** let the leader dissolve at once and wait. The script still hung in 2 runs of 6, probably since a frozen leader that outlived a lost merge never handed over again. It now repeats that until the gate opens, and 6 runs of 6 held. No test of ours shows that case.
- **Test.** `MergeOfThree.LeavesEveryKeyOnARunningSurvivor`.
- **Cost.** A merged shard's replicas stay a little longer, and each asks the new owner before it goes.
