# A restored cluster forgot deleted collections and earlier restores

**Found by** independent testers (models), in the parts on the operator's tools and on long edits.

**How it showed.**

- The repeat of a keyed `DELETE` destroyed the successor collection after a restore.
- After a second restore, timestamps that the first had lost were answered, and a mirror kept a wrong copy.
- A session of another restore of the same backup was accepted whenever that one had leapt further.
- An old backup of a restored cluster could leap less far than its source had come since.
- A stop used up the leap, so the first commits afterwards were dated to before it.

**Cause.** The manifest had neither tombstones nor gaps. A foreign token was judged by its time alone, as if it might be this cluster's. Cluster time was ahead of the wall clock only for as long as some node ran.

**Fix.** The manifest carries tombstones, keyed requests and every gap. A token that this cluster did not sign is lost if it is later than the backup or in a gap, which needs no luck.
A restore leaps from the wall clock plus the source's lead. A restored cluster's clocks keep that lead, which they read from the era that the restore began, so clusters that 0.2.0 restored keep it too.

**Cost.** Format 3. A backup that was taken at format 2 lists no gaps or tombstones. So a keyed write to a collection that had been deleted can apply again to a successor (`OpenRestore.*`), as an independent tester (a model) pointed out.
Its record is named by a hash of the request as the deleted collection read it, and such a backup has neither that collection's name nor its CRS.

**What is left.** A bare timestamp does not name its cluster. One from a cluster that ran beside this one, sent without a session token, is taken for this cluster's own if it falls in history that is kept.
`tests/backup/test_open_restores.py` shows it. No fix is possible while a timestamp has 64 bits, which the API, ETags and binary rows promise:

1. A cluster gets the same bytes whether a client had the timestamp from it or from another. It must answer for those that it gave out, so it can refuse the other's only if the two never give out the same one.
2. Two restores of one backup start from the same input, and may never reach each other or a common third party. Whatever they do, only their random choices can part them. So every design rests on luck, and only the odds can change.
3. The odds are poor. A cluster may give out any nanosecond of its life, and a year has 2^55, so the 2^63 timestamps hold 292 such years in all, of which 235 are left. Leaps of up to a decade would still let a fifth of the twins meet within a year, and use up
   the range in about 50 restores. A tag in the low ten bits would leave one foreign timestamp in a thousand accepted, and each commit and each reading of the clock would then have to take a microsecond.
4. The source that runs on could be outrun for certain, but only by a leap beyond its whole life, which a chain of restores cannot repeat.

These figures are calculated, and neither scheme was built. What does name a cluster exactly is on every reply: `Varde-Session` and `Varde-Cluster`. Varde's own clients send the first.

**Tests.** `tests/backup/test_restore_chains.py`, whose first four fail on 0.2.0, and `Backup.ARestoreLeapsOverTheTimesThatItsSourceHasReachedSince`.
