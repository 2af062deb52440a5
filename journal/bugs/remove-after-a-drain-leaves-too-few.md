# A drained node was removed although too few others were running

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** Of four nodes one was drained, another died, and `remove` left two for three replicas.
- **Cause.** Only the drain counted the running nodes.
- **Fix.** The removal counts them too.
- **Test.** `RecoveryOfThree.ADrainedNodeIsNotRemovedWhileItCouldStandInForADeadOne`.
- **Cost.** None.
