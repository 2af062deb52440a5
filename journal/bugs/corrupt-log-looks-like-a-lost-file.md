# A node with a corrupt log could not start a second time

- **Found by** the simulator: seed 28,620 at `e60e889`.
- **How.** A node started on a log with a bad block, and lost power before its replicas were repaired. Every later start said that it had lost its `.log` files.
- **Cause.** The bad block was at the end of the oldest needed file. What could be read of that file was no longer needed, so the node deleted it. The next start took the missing batches for a missing file, which someone could put back.
- **Fix.** A file counts as holding the batches that are missing after it.
- **Test.** `WalTest.AFileWithACorruptEndStaysWhileThatEndIsNeeded`, which failed without the fix. The seed then passed.
- **Cost.** One file of the log may stay a little longer.
