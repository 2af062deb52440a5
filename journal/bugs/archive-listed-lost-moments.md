# An archive listed moments that could not be restored

- **Found by** an independent tester (a model) of the fixes to the archive.
- **Showed as** `archive status` listing moments behind a missing part, for good if no merge read that part, and again after each change of archiver.
- **Cause.** Only merges noticed a loss, and only the archiver's memory had it.
- **Fix.** The archiver patrols the names of all parts, every 16 steps and at least every four minutes. A new one leaves out what the record does not list until it has looked for itself, and one without a record looks first.
  A restore passes over a base that lacks a part, since the list counts on the older one.
- **Tests.** `tests/backup/test_lost_parts.py`.
- **Cost.** A read and a listing for each link at every patrol.
- **Rejected.** A full patrol before each new archiver's first link would add to the lag at every failover, and would not see the damaged bytes that its predecessor had found.
- **Left.** A loss is listed until the next patrol. Damaged bytes under a sound name are found only by a merge or `verify`: reading every base again and again would cost as much as writing it.
