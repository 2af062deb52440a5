# No shard could leave a disk with under 32 MB free

- **Found by** an independent tester (a model), on the operator's tools.
- **How it showed.** New nodes got nothing, writes stayed 503, and `varde admin remove` waited for ever.
- **Cause.** A new member needs a checkpoint that lists it, and the fix for [full followers](follower-fills-its-disk.md) kept the last 32 MB from every data file.
- **Fix.** A checkpoint that is to be sent leaves only 2 MB.
- **Test.** `test_shards_can_leave_a_disk_that_is_nearly_full`.
- **Cost.** Meanwhile that node takes only small entries.
- **What failed, or is left.** A shard whose unsaved writes do not fit in what is free still needs some room from the operator.
