# Dates missed leaps that a node or the catalogue was away for

- **Found by:** an independent tester (a model), in the part record. The long outage was a known issue.
- **How it showed:** A node that had been stopped or cut off answered a search by date from 8 s too early. Commits that were made while the catalogue was down were dated 8 s late, for good.
- **Cause:** Dates were read by the cached eras without a check. Only the catalogue's leader made eras, from the leaps of its own clock, and a restarted one leaps when it starts.
- **Fix:** After a read by date, the host compares its clock with the era that it used. If they differ it refreshes and reads again, or answers 503. Any host that kept time through a leap reports it, if its leaps since add up to what the eras have gained, and the catalogue inserts the era. Summing only up to the next era failed: an independent tester (a model) showed that a host which heard of two like leaps late then reported a false one.
- **Tests:** `Dates.*`, in `testing/sim/tests/history_test.cc` and `src/catalog/tests/long_history_test.cc`.
- **Cost:** Reads by date and histories get 503 while the catalogue is down after a leap, or at a node with a wrong clock. One new command, in format 3.
- **Later:** Witnesses now [keep their leaps over a restart](dates-wrong-after-restarts.md).
- **A false leap:** An independent tester (a model) once saw commits become 2.2 s early, and suspected a node that woke from a pause. Such a node catches up through old messages, in steps too short to be listed,
  so its leaps could add up to the eras' gain although one was only late. The sum now counts all that its clock has gained. `Dates.AreNotMendedByAHostThatCaughtUpInSmallSteps` shows that fault; the tester's case was not reproduced.
- **Left:** Only one side of a partition leaps, and both commit. `OpenDates.*` shows it.

## Why no list of eras can mend that

A search by date is a snapshot at one timestamp. Let one side leap by 10 s and commit A at second 1, and the other commit B at second 5. A has the time 11, and B has 5. The map of second 3 has A and not B,
and no snapshot has that. So the two commits must not get those times, or the search must not be a snapshot.

| Way | Why not |
| --- | --- |
| The side that has not leapt stops committing | It cannot know of the leap, so every shard would have to stop whenever it is out of touch with any other |
| Leap only with the consent of all | A new leader would wait out its predecessor's ceiling whenever a node is silent, which is every failover: 2 to 30 s. A fast wall clock makes leaps too |
| Eras for each shard, and a search that reads each at its own time | It can show half of a commit that spans shards. Cursors, receipts and pins all hold one timestamp |
| Refuse the dates of such a span | A host that hears of a leap late has usually just been paused or down. To tell that from this case, the catalogue would need every shard's commits of the span |

This is an argument, and none of them was built.
