# A few seconds of read errors stopped a shard until a restart

- **Found by** an independent tester (a model), on disks.
- **How it showed.** After 3 s of EIO on three nodes, all three replicas waited to be repaired by a peer.
- **Cause.** Damage was final for the life of the process.
- **Fix.** A damaged replica verifies its own files again and again, and once they pass, reads its entries back from the log and applies them again. A child without a checkpoint keeps its parent waiting, and is forked again.
- **Test.** `FailedReads.*` in `bad_reads_test.cc`.
- **Cost.** A file that stays bad is read again, for at most about a quarter of the time.
- **What failed, or is left.** Retrying inside the read was not built: it blocks the loop, and still gives up some time.
