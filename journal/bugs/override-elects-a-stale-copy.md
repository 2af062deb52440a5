# An override went on from a stale copy, beside a running node with a newer one

- **Found by** an independent tester (a model), on the operator's tools, in three ways.
- **How it showed.** After the manual's steps, confirmed features were gone and `varde status` exited with 0: with five replicas and two survivors; in shards that had lost only one disk; and in a child that a stale node forked again.
- **Cause.** The override made empty replicas sound. With a stale survivor they were a majority, and the newest copy's refusal counted only if the empty ones were a majority alone.
- **Fix.** [The override chooses the newest copy](../one-override.md), ends no doubt by itself, and leaves alone a shard that can recover.
- **Tests.** `LostMajority` and `OverriddenThree.AreLeftAloneIfTheyCanRecover` in the simulator, and `tests/failures/test_newest_copy.py`.
- **Cost.** Two messages. The command asks every host, and returns only when its elections are over.
