# Two tries of an undeletion, or of a restore of one collection, shared a name

**Found by** independent testers (models), of the design, of history and of the archive.

**How it showed.** An undeletion that was called off and asked for again came back with 0 of 300,000 features, or lacked thousands, and then purged its original.
A restore that was repeated just after a deletion lacked up to a third. Of two overlapping restores, the first finished the second's half-loaded copy.

**Cause.** A try was named by a hash of its arguments. The first try's finish named the second's copy, and hosts with an older view wrote pages to the dropped copy, which shards acknowledged.

**Fix.** The catalogue [numbers each try](../arrivals.md), and every page and the finish carry the number. Shards refuse pages of a dropped copy. A new run of a restore ends the earlier one.
The finish counts the copy's features first.

**Tests.** `Arrivals.*` in the catalogue, `tests/backup/test_collection_runs.py`, and the simulator's revival, with the rule `numbered-tries`.

**Cost.** One count of the collection. Both operations get 503 until the format is 5, and `restore --collection` needs the command of this release.
