# Nothing said how to go on past the mark of a grown cluster

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** A copy of a one-node cluster was grown on the same machine. The original then answered 503, and `trust-disk` was refused with a pointer to a recipe that was refused too.
- **Cause.** The mark is named by cluster and node, so the copy set the original's. No message and no recipe named it.
- **Fix.** The refusal, which the 503 repeats, names the file, and the manual has the steps.
- **Test.** `test_a_refused_override_names_the_mark_that_is_in_its_way`.
- **Cost.** None.
- **Left.** The original still waits for those steps. It is the very folder that the mark must stop if the grown copy is the real cluster, and only the operator knows which is.
