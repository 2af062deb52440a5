# An undeleted or restored collection lost its rule `notCrossedBy`

**Found by** the project, which listed it as a limit.

**Cause.** The lines may have changed meanwhile, or be another cluster's, so the rule was cleared.

**Fix.** It returns as a proposal, which binds writers at once and is then checked. It [finds its lines by name](returning-rule-bound-the-wrong-lines.md).
A restore under another name leaves it out and says so, since an old copy would otherwise refuse edits of today's lines.

**Tests.** `tests/api/test_undelete_tries.py` and `tests/backup/test_collection_runs.py`.

**Cost.** One check of the collection.
