# During an upgrade from 0.3.0, some things were done in a weaker way

**Found by** an independent tester (a model) of the operator's tools, for the batch. The manual listed the others as limits.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A batch's revert undid only a part | 0.3.0 drops the batch's name | 422 for a timestamp from before format 4. The one just before the first recorded commit is taken, since no commit fits between |
| After a failover, a commit could land beneath the end of a rule | Format 3 cannot store that moment | Such a change gets 503 |
| A list of collections went back, or lacked a new one | Format 3 has no edition in tokens, and no comparing of copies | 503 without the catalogue |
| Two imports added a feature twice, and `--overwrite` changed ids | 0.3.0 takes no given ids | The import is refused |
| A leader with another `proj.db` missed a clash at the edge of a tracked area | Old reads have no box by which to notice the difference | They always go by the box of degrees around the area |

**Tests.** `tests/upgrade/test_released_refusals.py`, and `test_no_undo_is_offered_for_a_part_of_an_import`.

**Cost.** Those refusals, until the last node of 0.3.0 is gone. A batch that begins within 70 s after that needs the timestamp that its refusal names. An old read can clash with a change between the area's edge and that box.

**Left.** Each node converts by its own grids until format 4, as all nodes of 0.3.0 did before. Those cannot be asked which grids they have, and go on converting whatever an upgraded node refuses. So a refusal would close every projected collection, and still not make the nodes agree.

Every comparison with `kFormat` was read. One, on opening a workspace, meant format 4. The others ask whether this program can read something.
