# A node that froze during a restore brought deleted features back

**Found by** an independent tester (a model), in the part on the operator's tools.

**How it showed.** A node was paused with pages in hand. The restore was run again and finished, features were deleted and cleaned away, and the node woke: hundreds returned.

**Cause.** Only the coordinator checked that the restore was under way, in its own cached catalogue.

**Fix.** The last step already tells every shard that all pages have come. A leader that has applied that acknowledges later pages and stores nothing. A page proposed before that point
is ordered before every user's write. The check is made before proposing, so replicas of either version apply the same log. Only the restore that is under way may take that last step.

**Cost.** None.

**Test.** `Backup.APageThatAFrozenNodeSendsLateBringsNoDeletedFeatureBack`, which finds the feature back when the check is taken out.
