# Any leap ended a long search by distance

- **Found by** an independent tester (a model), in the part record.
- **It showed** as 410 after 30 of 40 pages on a map that nobody changed, when a leader was killed after the recent window had passed.
- **Cause.** [Each later page](fresh-only-where-it-looked.md) without a token is compared with the snapshot plus all leaps since. The cursor's pin keeps only the snapshot.
- **Fix.** When it renews its pin, a search asks its whole area for the time. If there was no leap, or the feed has no change within it, its pages need no further check.
- **Tests.** `LongSearchByDistance.OutlastsALeapEarlyOrLate`, and `NearestAcross.AnOldSearchStillLacksNoCommitFromBehindACut` for the opposite.
- **Cost.** One round to every shard of the area, for a search that lasts a third of the window. If one is down, a page in each third waits 1 s, plus the time of a wide request.
- **Left.** A search that cannot be settled so still gets 410 beyond the window, if time has leapt.
