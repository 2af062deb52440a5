# `varde cluster up` took another cluster for its own

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** It exited with 0 and changed the other cluster's settings, while its own nodes died at `bind`.
- **Cause.** Any 200 from `/health` counted.
- **Fix.** A node that it started is asked only after its own log says that it serves.
- **Test.** `test_cluster_up_does_not_take_another_cluster_for_its_own`.
- **Cost.** None.
