# An override refounded a last copy in a circle

- **Found by** an independent tester (a model), on the redesigned override.
- **How it showed.** The survivor's two fellows were removed while it was down, and their successors lost their disks. `trust-disk` made five new groups a second, and answered 504.
- **Cause.** The new group keeps the old members, and removed nodes never vote.
- **Fix.** Only the circle is fixed: the override is refused with the reason, and the copy stays. The shard still answers 503.
- **Not built.** Dropping the removed voters leaves a lone voter, which would commit on one disk and pass for an old image. The new group needs new members instead.
- **Test.** `OpenOverrideOfThree.ServesALastCopyWhoseFellowsWereRemoved` demands the refusal, and expects the search to fail.
