"""A large feature that lies near a feed's box, and never in it, is not news there."""

import pytest
from service import delete, line, point, update
from upgrade.test_old_reads import key_at


@pytest.mark.parametrize("net", ["false", "true"])
def test_a_large_feature_that_only_passes_near_the_box_is_not_reported(live, net):
    rivers = live.collection(ids="client")
    live.call("POST", "/cluster/splits", 204, json={"keys": [key_at(11, 60), key_at(12, 60)]})

    def river(name, north):
        vertices = ((10 + n * 1e-4, north + n * 1e-4 + n * n % 997 * 1e-6) for n in range(30_000))
        return line(*vertices, width=1) | {"id": name}

    live.add(rivers, river("near", 60), river("changed", 60), river("through", 60.01))
    since = live.get("/changes", collections=rivers, since="now")["upTo"]
    live.add(rivers, river("new", 60), point(11.5, 61.51) | {"id": "well"})
    live.commit(delete(rivers, "near"), update(rivers, "changed", width=2), delete(rivers, "through"))
    feed = live.get("/changes", collections=rivers, since=since, net=net, bbox="11.498,61.508,11.502,61.512")
    told = {change["id"]: change["change"] for commit in feed["commits"] for change in commit["changes"]}
    assert told == {"well": "put", "through": "deleted"}
