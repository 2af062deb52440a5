# An override on a survivor that had missed a join made two histories

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Commits from after the override vanished, and so did those that a running fourth node held.
- **Cause.** Two empty nodes were a majority of both memberships, and voted for either survivor. The older one asked only the nodes that it listed.
- **Fix.** A host that the catalogue has not answered fetches any newer cache that asks it. An override first asks every host for later copies, and a replica that has one elsewhere does not stand.
  A blank voter ignores an outdated candidate even once it is trusted. The election skips 65,536 terms, so that a survivor that returns later cannot undo what has been committed since.
- **Test.** `RecoveryOfThree.ASurvivorThatMissedAMoveDefersToALaterOne`. The skipped terms have no test of their own.
- **Cost.** The command takes up to a second or two longer while a node is down. The search needs format 3.
- **Since then** the override has been [redesigned](../one-override.md), and waits for a node that is down.
