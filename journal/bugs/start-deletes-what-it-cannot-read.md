# A start deleted what it could not read

- **Found by** an independent tester (a model), on disks, and a design review (a model).
- **How it showed.** A start on a read-only mount deleted every log. One failed `open` deleted a data file. Emptied or missing logs had the data files swept.
- **Cause.** Any error counted as absence or corruption, and the last handle to a file unlinks it. So did errors on the `diverged` and `refilling` marks, the identity and the cached catalogue.
- **Fix.** Recovery reads everything first, and fails on any error but a missing file. A needed segment that is gone or empty stops the start; an empty file names the newest. Nothing is swept while a loss is open.
- **Test.** `OnlyReplica.*` in `bad_reads_test.cc`; `test_bad_disks.py`, which fails each file operation of a start in turn.
- **Cost.** A log sector that stays unreadable needs an operator. One rename for each segment.
- **What failed, or is left.** Writing the mark as a background job starved checkpoints in the simulator, so the log's thread does it. A corrupt last batch can look like a missing earlier file, so a log that ends badly counts as corrupt instead.
