# A founder that had gone on alone was dismissed as merely removed

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** It had accepted writes apart from its cluster, and was removed while it seemed dead. When they met, it exited with the advice to empty its folder.
- **Cause.** A removed node is turned away at the hello, before the roll call that compares histories.
- **Fix.** A node that serves, knows of no other node, and is told by another that it is out, has diverged. It says so and marks its folder, as after a roll call.
- **Test.** `test_a_removed_founder_that_went_on_alone_says_that_it_has_diverged`.
- **Cost.** None. Only its own log and folder say so, since the cluster takes no message from a removed node.
