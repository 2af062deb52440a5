"""Each run of `varde restore --collection` has a copy of its own, which appears only if it is whole."""

import pytest
from api.test_undelete_tries import HOUSE, THROUGH_THE_HOUSE
from cluster import varde
from service import Service, insert, point

from backup.test_archive import refusal
from backup.test_backup import relay


@pytest.fixture
def saved(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    live = Service(cluster.url)
    live.collection(id="roads")
    live.collection(id="houses", enforce=True, notCrossedBy=["roads"])
    live.add("houses", HOUSE)
    for n in range(5):
        live.add("roads", point(10 + n, 60, text="x" * 600_000))
    varde("backup", "--url", live.url, tmp_path / "backup")
    return cluster, live, ["restore", tmp_path / "backup", "--collection"]


def test_a_copy_that_lacks_a_page_never_appears(saved):
    cluster, live, restore = saved
    pages = []

    def always_the_first_page(body):
        if len(body) < 600_000:
            return body
        pages.append(body)
        return pages[0]

    with relay(cluster, lambda _: False, always_the_first_page) as url:
        assert "instead of 5" in refusal(*restore, "roads", "--as", "copy", "--url", url)
    live.get("/collections/copy", 404)
    assert live.get("/cluster/deleted-collections")["collections"] == []


def test_a_run_ends_the_one_before_it(saved):
    cluster, live, restore = saved
    command = [*restore, "roads", "--as", "copy", "--url"]

    def begin_another(page):
        if page == 1:
            with relay(cluster, lambda _: True) as cut:
                refusal(*command, cut)

    with relay(cluster, begin_another) as url:
        assert "not being restored" in refusal(*command, url)
    varde(*command, live.url)
    assert live.ids("copy") == live.ids("roads")
    assert live.get("/cluster/deleted-collections")["collections"] == []


def test_lines_keep_out_of_it_only_under_its_own_name(saved, make_cluster):
    *_, restore = saved
    other = Service(make_cluster(nodes=1).url)
    for name in ("paths", "roads"):  # The paths get the number that the roads had.
        other.collection(id=name)
    aside = varde(*restore, "houses", "--as", "old-houses", "--url", other.url)
    assert "notCrossedBy" in aside.stderr and "proposedRules" not in other.get("/collections/old-houses")
    varde(*restore, "houses", "--as", "houses", "--url", other.url)
    other.add("paths", THROUGH_THE_HOUSE)
    other.commit(insert("roads", THROUGH_THE_HOUSE), status=422)


def test_its_rule_is_not_bound_to_lines_of_another_crs(saved, make_cluster):
    *_, restore = saved
    other = Service(make_cluster(nodes=1).url)
    other.collection(id="roads", storageCrs="EPSG:25833")
    assert "same storageCrs" in refusal(*restore, "houses", "--as", "houses", "--url", other.url)
    other.get("/collections/houses", 404)
    varde(*restore, "houses", "--as", "old-houses", "--url", other.url)
