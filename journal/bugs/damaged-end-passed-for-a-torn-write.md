# With one replica, a bad last block lost confirmed commits silently

- **Found by** an independent tester (a model), on the design. [The first fix](bad-block-at-the-end-of-the-log.md) had left it.
- **How it showed.** The power failed just after some commits, and the log's last block read as garbage. The node served without them, and said that all was well.
- **Cause.** A bad last batch is what a torn write leaves. Only a later batch tells them apart, and nothing waited for one.
- **Fix.** A lone voter counts an entry as durable only once a batch in a later block is too. So the last block never holds a confirmed commit: if it is bad the node starts by itself, and if an earlier one is, the shard waits.
- **Test.** `BadBlock.AtTheEndOfTheLogIsNoTornWrite` no longer skips this case. `BadBlock.ThatATornWriteLeavesCostsNoCommitAndNoWait`.
- **Cost.** With one replica a commit takes two syncs in turn, and up to 4 KB more log. Under load the second is the next round's. One client's median insert went from 0.96 and 0.97 ms to 1.02 and 1.49 ms, in two runs each on a crowded machine whose syncs are cheap.
- **Not chosen.** A second copy of each batch in the same sync would even repair the block, but doubles the log and changes its format. Judging by what the block holds fails for one that reads as zeros.
  With several replicas nothing changes: that loss is a rollback of one disk, which the restart rule covers.
