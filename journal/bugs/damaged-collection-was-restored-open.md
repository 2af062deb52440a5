# A collection that 0.3.0 had damaged was restored open

- **Found by** an independent tester (a model), in the part on restores.
- **Showed as** metres served as degrees after `restore --collection`, where a whole restore closed the collection.
- **Cause.** The search for features off the earth skipped any cluster that never had a node of 0.3.0.
- **Fix.** It also looks at collections that have arrived there.
- **Test.** `tests/upgrade/test_released_damaged_backups.py`.
- **Cost.** One look at each such collection's extent by each leader of the catalogue. It is open for the second or so until then.
