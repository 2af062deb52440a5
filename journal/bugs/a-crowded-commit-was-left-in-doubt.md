# With no fault, a crowded commit got 504, and others 503

- **Found by:** `ContendedMap.KeepsItsPromisesThoughNodesAreFarApart`, which is its test.
- **How it showed:** A last attempt met a shard that was splitting and moving. The reply said that the shard had no leader and was "waiting for a snapshot".
- **Cause:** By reading: the attempt had only 350 ms past the deadline to learn its outcome. And the router took the trouble of a replica that was on its way to its own host for an outage, which other waiting commits then report.
- **Fix:** It has a second. A host that is no voter of a shard with a known leader does not cite its own replica.
- **Cost:** Such a commit may be answered after 9 s, and not 8.35.
- **Not shown:** The test already passed again after an unrelated change of timing, so neither fix has been seen to mend it.
