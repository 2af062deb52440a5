# An export's edits reached another collection of its name

- **Found by:** an independent tester (a model) of files and GIS clients.
- **How it showed:** After a collection was deleted and made anew, an edit was merged into an unrelated feature with the same id.
- **Cause:** Import compared only the names of the collection and the cluster.
- **Fix:** It reads at the export's snapshot, which a successor refuses. A successor must then have one of the exported versions, as after an undeletion or a restore.
- **Test:** `test_edits_reach_an_undeleted_collection_and_no_other_of_its_name`.
- **Cost:** One request.
- **What went wrong:** an independent tester (a model) of this fix found that every 410 was taken for a failure, after another change to the client. So no export could be imported after an undeletion, or once its versions were gone. The 410 is now read first.
  After a restore, an added feature also blocked the next round, or came back although it had been deleted. Import now looks for each, and one that is missing is a clash (`test_bulk_export_rounds.py`). It is not told the backup's time, so that holds after an undeletion too.
