# `varde admin rescue` undid later deletions

**Found by** an independent tester (a model), on the command before its release.

**Showed as** features that editors had deleted after the loss coming back with the manual's import.

**Cause.** A feature that the map lacked was doubtful only if the copy had a newer version that the map had too. So each shard's newest features passed for lost, as did any that a lost commit had changed.

**Fix.** Such a feature counts as lost only on proof: the map has no history of it, and still answers for the time of its version. If the map no longer keeps that time, it goes to `NAME.doubtful.absent.geojsonl`.

**Test.** `tests/failures/test_rescue.py`.

**Cost.** Two more requests for each feature that the map lacks. After five minutes, in a collection without history, the operator must decide about lost inserts.
