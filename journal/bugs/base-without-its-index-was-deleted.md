# Upkeep deleted a base whose index was away

- **Found by** an independent tester (a model) of the [report of a lost index](lost-index-was-no-trouble.md).
- **Showed as** moments that were lost for good, although the operator put the index back at the first report.
- **Cause.** A base's folder without an index was taken for one that was never finished, and emptied in the round that made the report.
- **Fix.** A base's parts go only when it expires, with or without an index.
- **Rejected.** Sparing only bases that were listed, since a restart forgets those. Sparing only those of the present chain, since `stop` and `start` begin another.
- **Test.** `test_a_lost_index_is_trouble_until_it_is_put_back`, which had put the parts back too, and no longer does.
- **Cost.** A base that was given up takes room at the destination until a later one is older than `--keep`.
