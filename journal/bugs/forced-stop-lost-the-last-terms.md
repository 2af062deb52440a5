# After a forced stop, an archive went back to an earlier `--keep`

**Found by** an independent tester (a model) of the fixes to the archive.

**How it showed.** `--keep` was raised while the bucket refused uploads. After `stop --force` and `start`, the old one was back, and would have deleted moments.

**Cause.** Only the destination remembered the terms, and it is told after a link.

**Fix.** At a stop the catalogue keeps the terms, without the keys, for the last 64 places. They win unless the destination has later links than the catalogue knew, as after a boot from an old image.

**Considered.** Writing the terms before `start` answers would refuse a longer `--hold` just when it is needed, and race with the archiver.

**Test.** `test_a_start_after_a_forced_stop_has_the_terms_that_the_destination_missed`.

**Cost.** A new field in the catalogue, in format 5.
