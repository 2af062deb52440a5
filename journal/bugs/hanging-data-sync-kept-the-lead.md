# A leader whose syncs of data files hung kept the lead

- **Found by** an independent tester (a model) of the fix for [failing data files](leader-could-not-save-data-files.md).
- **Showed as** 429 for every write, while `varde status` exited with 0.
- **Cause.** Only checkpoints that had ended were counted.
- **Fix.** `DiskWatch` times each write and sync of a data file by the host's ticks. One that has taken 15 s, and a second for each 4 MB, hangs. If memory is pressed too, the disk is unfit: `varde status` names the node, and it hands over to a fit replica if there is one.
- **Rejected.** Timing whole checkpoints would blame the disk for a crowded processor or a long queue. Asking whether any checkpoint makes progress would miss one call that hangs beside others that return.
- **Tests.** `BadDisk.ALeaderWhoseSyncOfADataFileHangsHandsOverAndSaysSo`, which first plays a disk that is only slow, and `BadDisk.ASoleReplicaGoesOnWhileASyncOfADataFileHangs`.
- **Cost.** A lock before and after each such call. That was not timed.
