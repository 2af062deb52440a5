# A founder could acknowledge its cluster's commits before it had marked the growth

- **Found by** `test_a_founders_folder_from_its_days_alone_waits_after_a_reboot`, which failed once on a busy machine.
- **How.** The founder rebooted a second after two nodes had joined, on its folder from before. It served the old map.
- **Cause.** By the code: the mark outside its folder was written as background work, and nothing waited for it.
- **Fix.** It is written in line with the log, so no later batch is acknowledged before it.
- **Test.** That one. It shows the bug only when background work is starved.
- **Cost.** A founder without `--join` holds up its log once, for the syncs of two small files.
