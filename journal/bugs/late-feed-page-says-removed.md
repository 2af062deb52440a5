# A late page of the feed called live features removed

**Found** by an independent tester (a model) of long edits, history and the feed.

**Seen.** A `next` link that was followed after the recent window got 200, with `removed` for features that had only been updated.

**Cause.** The node had the page's marks in a cache, so no shard checked the area's history. The look-ups at the homes accept any pin over their time, and a version that has been cleaned away then looks like one that was outside the box.

**Fix.** If a look-up finds nothing, the shards of the area are asked afterwards whether they still have that history. Letting the cache expire would have left the same race between the marks and the look-ups.

**Test.** `test_a_late_page_calls_no_live_feature_removed`. In `NarrowFeed.APageThatIsTurnedAfterItsHistoryHasGone`, the checker objects without the safety rule `feed-removal-history`.

**Cost.** One more round for a page that has a `removed`.
