# A key was told 404, and then committed

- **Found by** an independent tester (a model), in the part core.
- **It showed** after a try had left its 404 in a shard and died, and a successor with other ids had been made and deleted. A second try got 404. A third committed, at a node and a shard that had yet to hear of the deletion.
- **Cause.** The second try took the first one's record for its own, and so left none where the successor's writers look. They pass over a refusal from while the name was free.
- **Fix.** Every reading passes over such a refusal. If it was told, the catalogue has it. So the second try records its own.
- **Test.** `test_it_does_not_stand_in_for_one_that_stops_a_commit` in `tests/api/test_untold_refusals.py`. With one replica of each shard, no leader moves while a link is cut.
  The first try's moment depends on timing, and a miss passes. Without the fix it failed in ten runs of ten. A test in the simulator passed even without the fix, since the third try never stayed ignorant of the deletion.
  Since only the records of 0.3.0 have this race, that test passes without the fix. `UntoldRefusal.DoesNotStandInForOneThatStopsACommit` now plays it in the simulator, under that format, and fails without it.
  It stops the first try at its vote, and cuts only the link from the catalogue.
- **Cost.** Such a repeat writes one more record.
