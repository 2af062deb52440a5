# A restored collection had a false history

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Commits were missing, and a deletion was listed that never happened, with no `since` to say so.

**Cause.** A collection's horizon is never above the cluster's, but a copy is whole only from its backup's time, which can be later. Before that it has only the versions that pins kept.

**Fix.** The catalogue keeps that time beside the horizon until the horizon passes it, and a feature's history starts at the later one. Backups, archives and undeletions carry it on.

**Considered.** Raising the horizon itself would make shards and reverts treat the collection as one with a history of its own, and break their rule that none is above the cluster's.

**Test.** `tests/backup/test_copied_histories.py`.

**Cost.** A new field in the catalogue, in format 5.
