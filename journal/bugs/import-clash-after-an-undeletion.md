# A deleted addition clashed after an undeletion

- **Found by** an independent tester (a model) of the fixes to exports.
- **It showed** at every later import of that file.
- **Cause.** An undeletion looks like a restore, whose backup may be older than the addition.
- **Fix.** In the export's own cluster, a deletion in the feature's history settles it.
- **Test.** `test_a_deleted_addition_is_no_clash_after_an_undeletion`.
- **Cost.** One read for each missing addition.
- **Left.** A deletion that has left the history. The catalogue would have to record how a collection arrived.
