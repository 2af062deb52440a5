# A harmless override destroyed data long afterwards

- **Found by** an independent tester (a model), on the operator's tools, in two ways.
- **How it showed.** After a `trust-disk` that had lost nothing, a leader that woke from a freeze put its old copy in place of the real shard. Or the next override went on from a node that nobody had named.
- **Cause.** The override was a flag of the process. While any voter had it, empty replicas voted for its outdated candidates, and a leader renumbered its membership above the true one.
- **Fix.** The flag is gone. [A mandate](../one-override.md) is for one group, one log and one election.
- **Tests.** `OverriddenLongAgo`, and the seeds of `LostMajority` that begin with a power cut.
- **Cost.** An override whose heir restarts before the empty nodes have copied it must be given again.
