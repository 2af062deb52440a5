# Only a log knew of an old or damaged disk

- **Found by** the list of known bugs.
- **How it showed.** Two of three disks were rolled back, their machines could tell, and `varde status` said that all was well.
- **Cause.** Heartbeats carried only what keeps a node from working.
- **Fix.** They carry a warning too. Status prints it, and says that commits may be lost where a shard has most of its replicas on such nodes.
- **Test.** `test_status_names_old_disks_that_only_their_own_machines_can_tell`; `test_status_names_a_disk_with_a_corrupt_log`.
- **Cost.** A field of format 3. The exit code [stayed 0 at first](status-passed-while-commits-may-be-lost.md).
- **Left.** After a reboot of all three, no disk or process remembers the commits: `test_two_old_disks_after_a_reboot_of_all_three`.
