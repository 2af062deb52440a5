# A cluster that had shrunk to one joiner never returned from a reboot

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** It answered 503, and waited for another node to call.
- **Cause.** Its `--join` still named the removed founder.
- **Fix.** The catalogue keeps the URLs of removed nodes. A node does not wait if all that it has met, and all that its options name, are removed.
- **Test.** `test_a_cluster_that_has_shrunk_to_a_joiner_returns_after_a_reboot`.
- **Cost.** None.
- **Left.** It still waits, and says what to do, if `--join` spells the URL otherwise, or if the removal was before format 3.
- **A reboot just after the removal** waited too, as another tester showed: the cache that names the nodes to ask was saved up to half a second after the reply. A removal now tells every host, and waits until each has saved it.
  That costs up to half a second, or 2 s if a node is silent, and that node is passed over. Test: `Removal.IsNotForgottenByTheLastNodeIfThatLosesPowerAtOnce`.
- **With two threads** about one cluster in seven still waited, as a third tester showed. A disk counted as from after the growth only if its first thread had met another node, and a joiner's first thread may get
  all its groups from its second. The seeds in the folder now count as met. A founder has none but itself, so its image from before the growth waits as before, and a seed that is not removed had to answer anyway.
  No cost. Test: `AShrunkCluster.ReturnsFromARebootWhicheverThreadsHaveMetTheFounder`.
