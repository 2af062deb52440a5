# A bad block at the end of the log passed for a torn write

- **Found by** an independent tester (a model), on disks.
- **How it showed.** A single node served without its last four commits, and said that all was well.
- **Cause.** The sealing batch shared its block with the batches that it protects. A note that proved the loss only made a lone voter listen.
- **Fix.** The seal starts a new block, and a planned stop writes one. A log that ends before the note's batch, in the same life, is a known loss.
- **Test.** `BadBlock.AtTheEndOfTheLogIsNoTornWrite`.
- **Cost.** Up to 4 KB of log each time that it falls idle. Copies of running nodes' folders, put back on a majority without a reboot, need `trust-disk`.
- **What failed, or is left.** A bad block in the last half second before a power cut is what a torn write leaves.
