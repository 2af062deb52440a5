"""Known bugs of retry keys. Only `pytest.fail` is excused, so a failed set-up is no expected failure."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from service import Service, point

KEYED = {"headers": {"Idempotency-Key": "first"}}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a keyed 422 leaves no record")
def test_the_repeat_of_an_invalid_write_does_not_reach_a_successor(live):
    wells = live.collection()
    upsert = {"op": "upsert", "collection": wells, "feature": point(1, 1, state="refused") | {"id": "a"}}
    live.commit(upsert, status=422, **KEYED)
    live.call("DELETE", f"/collections/{wells}", 204)
    live.collection(id=wells, ids="client")
    live.add(wells, point(1, 1, state="new") | {"id": "a"})
    live.commit(upsert, status=None, **KEYED)
    if live.item(wells, "a")["properties"] != {"state": "new"}:
        pytest.fail("the refused write has replaced the successor's feature")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only 10,000 such refusals are kept")
def test_a_refusal_for_a_missing_collection_outlasts_many_others(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    well = "/collections/wells/items/a"
    live.call("DELETE", well, 404, **KEYED)

    def be_refused(writer):
        own = Service(live.url)
        own.http.trust_env = False
        for n in range(630):
            own.call("DELETE", well, 404, headers={"Idempotency-Key": f"{writer}-{n}"})

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(be_refused, range(16)))
    live.collection(id="wells", ids="client")
    live.add("wells", point(1, 1) | {"id": "a"})
    live.call("DELETE", well, None, **KEYED)
    if live.ids("wells") != ["a"]:
        pytest.fail("the refused request has deleted the feature")
