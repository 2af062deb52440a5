# A leader that could not save data files kept the lead, and refused every write

**Found** by an independent tester (a model), who failed the syncs of data files only.

**Seen.** After about 30 MB every write got 429, at every node, while `varde status` said that all was well.

**Cause.** A failed checkpoint was only logged and tried again. A host's fitness went by its log alone.

**Fix.** Checkpoints that fail for three seconds are the disk's trouble. The host counts as unfit, and so hands over, once its memory is pressed too.

**Test.** `BadDisk.ALeaderThatCannotSaveDataFilesHandsOverAndSaysSo`. It fails if failed checkpoints are not noted, and also if they leave the host fit. So does the test below, which alone fails if they count for only three seconds.

**Cost.** None.

**Tried.** Failures at first counted as a run only if they came within three seconds. A tester of the fix (a model) let each sync take that long to fail. They now count for a minute, until one succeeds, or until no checkpoint is wanted any more (`BadDisk.ALeaderWhoseCheckpointsFailSlowlyHandsOverAndSaysSo`). Without that last rule, a node that had healed by a snapshot was named for a minute. One that [hangs](hanging-data-sync-kept-the-lead.md) is another bug.
