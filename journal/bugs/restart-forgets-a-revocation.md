# A node that restarted forgot a revocation that it had confirmed

- **Found by** reading the code, after the fix for [the late save of addresses](stale-seeds.md).
- **How it showed.** `varde account revoke` named no node. One then restarted where it reached nobody, and had the old token again.
- **Cause.** A node confirmed from memory. Its cache of the catalogue rests after each save, for 20 µs a byte.
- **Fix.** A revoked or replaced token ends that rest, and a host confirms only once no file that it may have written holds one.
- **Tests.** `Revocation.ThatANodeHasConfirmedOutlastsItsRestart` and `Revocation.IsNotConfirmedByANodeThatCannotSaveIt`.
- **Cost.** Each revocation saves the cache on every host, and the command waits for that: half a second and a write, or two seconds at most. Each host keeps a second list of the tokens' digests.
