# A Python transaction stayed refused after its sender had got the right

- **Found by** an independent tester (a model), by reading.
- **It showed** as the same 403 for every `commit()`, after the area of the account had been widened.
- **Cause.** The transaction kept its retry key, under which the cluster had recorded the refusal.
- **Fix.** A refusal that settles every try ends the key. It stays while a try is in doubt, and for good once the transaction has committed.
- **Test.** `test_a_refused_python_transaction_commits_once_the_right_is_back`.
- **Cost.** None.
