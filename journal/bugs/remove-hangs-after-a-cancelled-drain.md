# `remove` waited for ever once its drain was cancelled

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** The command neither ended nor said anything.
- **Cause.** It watched only the number of replicas.
- **Fix.** It fails once the catalogue says that the node is not draining. So does `drain`.
- **Test.** `test_remove_fails_once_its_drain_is_cancelled`.
- **Cost.** None.
