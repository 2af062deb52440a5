# An override refounded a last copy in a circle

- **Found by** an independent tester (a model), on the redesigned override.
- **How it showed.** The survivor's two fellows were removed while it was down, and their successors lost their disks. `trust-disk` made five new groups a second, and answered 504.
- **Cause.** The new group keeps the old members, and removed nodes never vote.
- **Fix.** The override names new voters: as many as the copy had, from the nodes that have answered. They are logged twice, since a new leader counts all but the last membership as committed, and only then has a state to send them.
- **Not built.** Dropping the removed voters leaves a lone voter, which would commit on one disk and pass for an old image. A first fix only refused the override.
- **Test.** `RecoveryOfThree.ServesALastCopyWhoseFellowsWereRemoved`.
- **Cost.** The new voters are chosen without regard to zones or drains, so placement may move the shard again.
