"""Polygons that 0.4.0 deleted come back under their own name."""

import pytest
from api.test_deleting_collections import remove
from api.test_undelete_tries import HOUSE
from backup.test_returning_rules import assert_roads_keep_out
from cluster import varde, wait_until
from service import Service

from upgrade.releases import V040


def bring_back(live, name):
    return varde("collection", "undelete", "--url", live.url, name, "--as", name).stderr


@pytest.mark.parametrize("purged", [False, True])
def test_their_lines_were_not_the_first_of_that_name(make_cluster, purged):
    with V040.installed():
        cluster = make_cluster(nodes=1)
        live = Service(cluster.url)
        live.collection(id="roads")
        remove(live, "roads")
        bring_back(live, "roads")
        live.collection(id="houses", enforce=True, notCrossedBy=["roads"])
        live.add("houses", HOUSE)
        for name in ("houses", "roads"):
            remove(live, name)
        if purged:
            varde("collection", "purge", "--url", live.url, "roads", "--confirm", "roads")
        else:
            bring_back(live, "roads")
        cluster.down()
    cluster.up()
    wait_until(lambda: cluster.status()["format"] > V040.format)
    assert ("no longer names a collection that was purged" in bring_back(live, "houses")) == purged
    assert len(live.features("houses")) == 1
    if not purged:
        assert_roads_keep_out(live)
