# One closed collection made backups and archives unrestorable

**Found by** an independent tester (a model) of the fixes to the catalogue and to undeleting.

**How it showed.** `varde backup` and every restore said that a collection was malformed.

**Cause.** The check of a manifest refused a conversion that differs from the described CRS, which is the very mark of a closed collection.

**Fix.** It accepts that, and the collection comes back closed.

**Test.** `test_a_closed_collection_takes_no_workspace_and_is_restored_closed`.

**Cost.** A forged manifest can hold a closed collection too.
