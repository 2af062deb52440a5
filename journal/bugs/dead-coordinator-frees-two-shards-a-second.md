# A dead coordinator's locks were freed at two shards a second

- **Found by:** two independent testers (models), in the parts core and record.
- **How it showed:** After the coordinator of a commit over hundreds of shards died, its area got 503 for up to minutes.
- **Cause:** A host runs one recovery for a transaction. Where the anchor's answer came without a wait, the outcome was announced to the first asker
  only. Those who joined during the announcement were told that they were done, and asked again at the next tick.
- **Fix:** `Settler::finish` closes a recovery to new askers before it announces, so a later one starts its own.
- **Test:** `WideCommit.IsUndoneSoonThoughItsAnchorHasRefused`. The tester's map of 1,024 shards is now readable 2.5 s after the kill.
- **Cost:** One local inquiry for each such shard.
