# A founder could acknowledge its cluster's commits before it had marked the growth

- **Found by** `test_a_founders_folder_from_its_days_alone_waits_after_a_reboot`, which failed now and then.
- **How.** The founder rebooted a second after two nodes had joined, on its folder from before. It served the old map.
- **Cause.** The mark outside its folder follows the first ping of another node. Pings began only at the next tick, up to 250 ms after the catalogue had gained that member.
- **Fix.** A founder without a mark pings a new member at once, and writes the mark in line with its log.
- **Test.** That one. It failed in 3 of 24 runs without the pings, and in none of 80 with them.
- **What failed.** Writing the mark in line with the log was tried first, and did not help by itself.
- **Left.** Only the first thread marked, [which was not enough](growth-mark-of-other-threads.md).
- **Cost.** A founder without `--join` holds up its log once, for the syncs of two small files.
