"""An open bug of generated fields in a workspace."""

from known import fails_from_here
from service import delete, point

from fields.test_filled import SCHEMA, UUID, values


def test_a_feature_that_is_cut_and_pasted_back_changes_no_uuid_unstamped(request, live):
    wells = live.collection(ids="client", schema=SCHEMA)
    live.add(wells, point(1, 1) | {"id": "well"})
    before, edit = values(live, wells, "well"), live.workspace()
    edit.commit(delete(wells, "well"))
    edit.add(wells, point(1, 1, uuid=UUID) | {"id": "well"})
    edit.post("/commit")
    after = values(live, wells, "well")
    fails_from_here(request, "it is new for its UUID, and old for its author and time")
    assert after["uuid"] == before["uuid"] or after["edited"] != before["edited"]
