# The manual's import refused rescued inserts

**Found by** an independent tester (a model), on the command before its release.

**Showed as** "--upsert matches features by id, and the first ones have none", where the server makes ids.

**Cause.** `varde admin rescue` wrote lost inserts, without ids, into the file for `--upsert`.

**Fix.** They get `NAME.new.geojsonl`, for a plain import. Relaxing the import's check would let a file with a misnamed id column double a collection.

**Test.** `tests/failures/test_rescue.py`.

**Cost.** One more command in the manual.
