# The archive was stuck if only the leader's mount hung, or its bucket refused it

- **Found by** an independent tester (a model) of the fixes to the archive.
- **Showed as** an archive that made no link, although the other nodes could reach it.
- **Cause.** Only a missing folder called for a deputy, since a slow line is slow for all.
- **Fix.** While the archive has trouble, four failed looks in a row call for one too. A host accepts only if its own look is answered, so a line that is slow or down for all moves nothing.
- **Tests.** `tests/backup/test_deputies.py`, with a bucket that refuses the leader or keeps it waiting. No test hangs a real mount, which takes the same way.
- **Cost.** A small read every few seconds while there is trouble. A hang takes a minute to count as trouble.
