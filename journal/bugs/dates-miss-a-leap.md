# Dates missed leaps that a node or the catalogue was away for

- **Found by:** an independent tester (a model), in the part record. The long outage was a known issue.
- **How it showed:** A node that had been stopped or cut off answered a search by date from 8 s too early. Commits that were made while the catalogue was down were dated 8 s late, for good.
- **Cause:** Dates were read by the cached eras without a check. Only the catalogue's leader made eras, from the leaps of its own clock, and a restarted one leaps when it starts.
- **Fix:** After a read by date, the host compares its clock with the era that it used. If they differ it refreshes and reads again, or answers 503. Any host that kept time through a leap reports it, if its leaps since add up to what the eras have gained, and the catalogue inserts the era. Summing only up to the next era failed: an independent tester (a model) showed that a host which heard of two like leaps late then reported a false one.
- **Tests:** `Dates.*`, in `src/sim/history_test.cc` and `src/catalog/long_history_test.cc`.
- **Cost:** Reads by date and histories get 503 while the catalogue is down after a leap, or at a node with a wrong clock. One new command, in format 3.
- **Left:** If one side of a partition leaps and both commit, their timestamps interleave, so no era is right for both. A leap stays late if every node that saw it restarts before the catalogue is back. `OpenDates.*` shows both.
