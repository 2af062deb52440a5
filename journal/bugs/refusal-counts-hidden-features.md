# A refusal counted the changes in a hidden collection

- **Found by** an independent tester (a model), as a lead.
- **It showed** as "7 features that it depends on changed meanwhile" beside an empty list, for a receipt of a collection that its sender may not read.
- **Cause.** The sentence counted the clashes before the hidden ones were left out.
- **Fix.** It counts those that it lists, and gives no number if it lists none. Workspaces' refusals share it.
- **Test.** `test_a_stale_receipt_counts_no_hidden_features`.
- **Cost.** None. The 409 itself still tells that the answer has changed, since the commit must not go through.
