# A Python transaction that went on after its commit applied its writes again

- **Found by:** an independent tester (a model), in the part clients.
- **How it showed:** Three inserts stored six features.
- **Cause:** It kept its writes, and a longer body is a new request.
- **Fix:** A write after a commit raises `ValueError`.
- **Test:** `test_a_committed_transaction_takes_no_more_writes`.
- **Cost:** None.
