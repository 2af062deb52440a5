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

**Cost.** Format 3. A backup that was taken at format 2 lists no gaps or tombstones.

**What is left.** A bare timestamp does not name its cluster. One from a cluster that ran beside this one, sent without a session token, is taken for this cluster's own if it falls in history that is kept.
No leap can prevent that: two restores of one backup know nothing of each other. Leaps of years would make it rarer, but would exhaust the range of timestamps in a long chain, and a longer timestamp would
change ETags, binary rows and every client. `tests/test_open_restores.py` shows it.

**Tests.** `tests/test_restore_chains.py`, whose first four fail on 0.2.0, and `Backup.ARestoreLeapsOverTheTimesThatItsSourceHasReachedSince`.
