# `replicas` could be lowered while a node of 0.3.0 led a shard

- **Found by** the list of known bugs.
- **How it showed.** As [before](shrink-during-an-upgrade.md): that release's leader takes a step after which one old disk erases commits.
- **Cause.** The step is the leader's, and no later release can change it.
- **Fix.** The setting is not lowered before format 4. No upgrade needs that: a dead node is replaced, and a drain adds a voter first.
- **Test.** `test_replicas_are_not_lowered_while_an_old_node_may_lead`.
- **Cost.** That request gets 503 until no node runs 0.3.0.
- **Left.** A node of 0.3.0 or 0.4.0 still accepts the request. `OpenCore.AVoterThatAnOldLeaderDropsAtOnceKeepsThatCommitToo` plays the loss from that leader's entry.
