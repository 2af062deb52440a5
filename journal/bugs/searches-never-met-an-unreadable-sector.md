# Searches spun on an unreadable sector, and no repair began

**Found** by an independent tester (a model), who gave a node a latent sector error.

**Seen.** Every search that needed the sector got 503 after 8 s, with nothing logged, until the scrub came to that file.

**Cause.** A search reads without waiting, and lets a worker fetch what it missed. The worker read only a stretch's last byte and ignored errors. The search was meant to read in earnest after 32 misses in a row, but each slice begins with an attempt that succeeds.

**Fix.** The worker reads the whole stretch. If the disk refuses, it marks the file. The next search that misses something there meets the damage, which has the replica repaired.

**Tests.** `StoreTest.APatientReadMeetsABlockThatCannotBeRead` fails if the file is not marked. It passes if only the last byte is read, since its whole disk fails. `APatientReadFetchesAllThatItMissed` fails then.

**Cost.** A worker copies what a cold read missed. That was not timed.

**Tried.** At first the failure made that search's next attempts wait for the disk themselves. A tester of the fix (a model) let the sector take 7 s to fail, by when the search had given up.
