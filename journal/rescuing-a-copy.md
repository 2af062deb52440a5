# Getting commits back from a copy that is set aside

**Problem.** The gate kept the only instance of confirmed commits in a file that nothing could read. For the operator they were lost all the same.
Independent testers (models) showed it with an image that included memory, and with a node that no survivor knew of.

| Option | Why not, or why |
| --- | --- |
| Start a lone node on the copy, and export from it, as for a diverged node | A node holds some shards of the map, and not always the catalogue. An export needs them all, and importing it would undo every later edit |
| Make a backup of it, for `restore --collection` | That keeps ids, but gives a part of a collection under another name, which still has to be compared |
| Let an override go on from it | Its history has forked from the map's, so that would lose the later commits instead |
| Compare it with the map at the copy's last moment | Exact, but the map keeps that moment for five minutes |
| Replay it offline, and compare each feature with the map's present one | Chosen: `varde admin rescue`. It writes files for `varde import`, so rules and rights apply as usual |

A version's time says which side is later. For a feature that the map lacks, nothing does: it was lost, or deleted since.
Dividing those by the newest version that both have [undid deletions](bugs/rescue-undid-later-deletions.md). Now the map's history decides, and what it cannot tell goes to a file of doubtful features.

**Tests.** `tests/failures/test_rescue.py`, `test_copies_set_aside.py` and `tests/upgrade/test_kept_overrides.py` follow the manual on real processes.

**Left.** It brings back features, not their ETags, history or server-made ids. It reads no copy of the catalogue, and no deletions in workspaces. It makes one request for each feature, and was not timed on a large copy.
