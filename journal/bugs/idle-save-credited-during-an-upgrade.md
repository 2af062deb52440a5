# A save that changed nothing earned a co-authorship during an upgrade

- **Found by** an independent tester (a model), whose checker compares credits with a model while nodes are upgraded. No release had it.
- **It showed** as a version with a co-author who had only saved the feature unchanged.
- **Cause.** 0.5.0 [records such a saver](history-credits-the-wrong-people.md), and drops the name at the first real change. If that change went through a node of 0.4.0, the name stayed.
- **Fix.** The saver is recorded only from format 5, when no such node is left.
- **Test.** `test_a_save_that_changed_nothing_earns_no_share_in_a_change_at_an_old_node`. It needs the released program, so it is not simulated.
- **Cost.** Such a save during the upgrade, which no real change follows, is credited as in 0.4.0, and not always to its saver.
