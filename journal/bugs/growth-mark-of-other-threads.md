# A founder could grow without its mark

- **Found by** the list of known bugs, by reading.
- **How it showed.** With one replica, a node joined and no mark was written. A folder from the founder's days alone would then serve the old map after a reboot.
- **Cause.** Only the first thread marked, and only on meeting a node with which it shared a group.
- **Fix.** Every thread marks before it acknowledges anything further. A first thread without company pings every node that the catalogue lists.
- **What failed.** The first half alone had been rejected: a first thread that never met the other node would wait for company after that node's removal.
- **Test.** `test_a_founder_marks_its_growth_though_its_first_thread_shares_no_group`, which also removes the node and reboots.
- **Cost.** A few pings, once.
