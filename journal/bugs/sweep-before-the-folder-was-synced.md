# A restart swept a file that a power cut then made needed

- **Found by** `BadDisk.ARestartKeepsTheFilesOfACheckpointUntilTheNextIsDurable`, when an unrelated change moved its random draws. A lone replica lost a data file.
- **Cause,** by reading the log and the code. A batch with a new checkpoint reached the disk although its sync failed. The retry made its segment afresh, and the process died before the folder was synced. The next life saw
  no such batch, and removed the checkpoint's file. A power cut kept that removal, and brought the first segment back.
- **Fix.** A start syncs the folder before it sweeps, and sweeps nothing if it cannot. The same test then passes.
- **Cost.** One sync at each start.
