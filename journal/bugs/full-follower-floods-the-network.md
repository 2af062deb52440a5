# A follower without room was sent the same entries without end

- **Found by** an independent tester (a model), on the fixes for overrides.
- **How it showed.** With one disk nearly full during merges, three idle nodes exchanged 1 to 2 GB a second.
- **Cause.** The follower dropped the first message of entries, and so rejected the second. It accepted the leader's probe, which has none, and the leader sent them all again at once.
- **Fix.** A follower that accepts a probe at the same place twice gets one entry at a time, at pauses that grow to 0.8 s, until it takes one. That also covers one that is short of memory.
- **Test.** `FullDisk.OfAFollowerIsNotSentTheSameEntriesWithoutEnd`.
- **Cost.** After a long refusal, the follower starts to catch up as much as 0.8 s later.
