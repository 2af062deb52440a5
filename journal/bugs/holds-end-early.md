# A hold ended early when the clock leapt, or shards merged

- **Found by:** an independent tester (a model), in the part record.
- **How it showed:** On eight nodes, the crash of an unrelated one let a clashing fix through after 1 s of 5. So did a merge with a shard that had the
  workspace's expired hold.
- **Cause:** Holds ended by cluster time, which leaps with any new leader. A merge kept the lower shard's entry.
- **Fix:** The leader that takes a hold also times it by its own steady clock. From format 3, a merge keeps the entry that ends later.
- **Test:** `Hold.OutlastsALeapOfTheClock` and `Holds.OutlastAMergeWithAShardThatHasAnOlderOne`.
- **Cost:** A field in the command that merges shards.
- **A new leader** of the held shard has only the logged end. It adds the leaps that its clock has made since, and times the rest by its steady clock:
  `Hold.OutlastsAChangeOfItsShardsLeader`. A leader that has restarted since the hold was taken does not know those leaps.
