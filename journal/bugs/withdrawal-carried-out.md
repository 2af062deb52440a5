# Withdrawing a workspace's commit or a deletion carried it out

- **Found by** an independent tester (a model), in the part record.
- **It showed** as 200 and 204 for `POST .../commit` and `DELETE /collections/{c}` with `Varde-Withdraw`, whose first tries had never arrived. The workspace landed, and the collection was gone.
- **Cause.** Only writes of features read that header, and every other route ignored it.
- **Fix.** They refuse it with 400, like any other condition that they do not enforce.
- **Test.** `test_what_cannot_be_withdrawn_is_not_carried_out_instead`.
- **Cost.** None.
