# A checkout that moved between restores sent edits again

- **Found by** an independent tester (a model) of restores.
- **It showed** as a deleted feature that came back, with status 0: when a restore was done over to a later backup, and when a file returned from a drill to a cluster that had once been restored.
- **Cause.** The file judged its commits by their times alone, and forgot those that it sent again.
- **Fix.** Each reply lists the restores that the cluster comes from. These place a commit in an era, and say exactly which other clusters have it (`restores.py`). A lost commit is kept, and counts as landed again where it is found.
- **Tests.** `test_each_restore_gets_just_the_edits_that_it_lacks`, `test_a_file_that_returns_from_a_drill_sends_only_what_it_did_there`.
- **Cost.** About 55 bytes of a reply for each restore. A file whose last sync was by 0.4.0 goes by times for its next move.
- **Left.** A batch whose outcome was unknown at the first restore has no commit to look for at the second. A lost edit is sent as the file last had its field, so with any change that a colleague made to it in the lost history.
