# A keyed write applied twice where nodes convert coordinates differently

**Found by** an independent tester (a model), in core.

**Showed as** a second feature, when an insert in degrees into a projected collection was repeated at a node whose libm rounds otherwise.

**Cause.** The retry record's id was a hash of the converted geometry, and its place came from the converted first vertex.

**Fix.** A keyed transaction that converts any geometry writes and looks for a second record, named by the request as it was sent. If its first write is
such an insert, that record lies off the map. The first record stays, since 0.2.0 knows only that.

**Test.** `test_nodes_that_convert_differently_know_each_others_writes` in `tests/api/test_repeats.py`. It could fail only on a processor with FMA, and no longer meets these records, which only an upgrade makes.
`OldKeyRecords.OfAConvertedInsertHaveASecondOffTheMap` fails without the second record on any processor.

**Cost.** One more row for such a write, and one more shard in its commit if it begins with an insert.

**The repeat's ids** came from its own conversion, so a node with other PROJ grids named a feature that did not exist. From format 3 the second record also holds the homes of such ids,
at about 9 bytes for each. `test_nodes_with_other_grids_name_the_same_new_ids` shows it.
