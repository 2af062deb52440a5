# An old receipt whose answer only gained a feature did not name it

- **Found by** an independent tester (a model), on the core.
- **It showed** as a 409 with no `conflicts` and two `suspects`, when another feature had changed in a field that was not read.
- **Cause.** With only a digest left, every feature with a newer version was taken for an arrival, so one harmless change spoilt the sum.
- **Fix.** It looks for the newer features whose fingerprints add up to the digest's gain: any choice among 24, and of more either one or all.
- **Test.** `test_an_old_receipt_names_what_its_answer_gained`.
- **Left.** Several arrivals among more than 24 newer versions are still only suspects, since that is the subset-sum problem.
