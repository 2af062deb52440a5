"""The map page's commit lands what its list of changes shows."""

import pytest
from cluster import wait_until
from service import delete, insert, line, point

from map_page.test_map_grounds import FURTHER, reshape, road, roads, workspace  # noqa: F401
from map_page.test_map_review import office  # noqa: F401
from map_page.test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, YONDER, Fault, id_of  # noqa: E402


def test_a_save_just_before_the_commit_does_not_land_unlisted(own_map, workspace, proxy, page):  # noqa: F811
    page.save('{"n": 1}')
    page.click("#show-changes")
    page.wait_for("#change-count", "1 changed")
    proxy.fault = Fault("POST", "/commit", "delay")
    page.click("#commit")
    wait_until(lambda: proxy.hits)
    workspace.add("paths", point(*THERE))
    proxy.release.set()
    page.wait_for("#message", "Not committed: the workspace has changed")
    assert own_map.ids("paths") == []
    page.wait_for("#change-count", "1 added")
    proxy.fault = None
    page.click("#commit", then="Committed")
    assert len(own_map.ids("paths")) == 1


def test_a_change_beyond_the_end_of_a_long_list_does_not_land_unlisted(own_map, page):
    page.expects_failed_requests = True
    edit = own_map.workspace()
    ids = edit.add("roads", *(point(20 + i / 1000, 50) for i in range(450)))
    page.visit(own_map.url, id_of(edit))
    page.click("#show-changes")
    page.wait_for("#change-count", "200 added, and maybe more")
    edit.commit(delete("roads", max(set(ids) - {text.split()[1] for text in page.texts("#changes .link")})))
    page.click("#commit", then="Not committed: the workspace has changed")
    assert own_map.ids("roads") == []
    page.click("#commit", then="Committed")
    assert len(own_map.ids("roads")) == 449


@pytest.mark.parametrize("east", [9.521, 9.6])
def test_an_answer_that_needs_a_part_beyond_ones_area_is_refused_whole(office, page, east):  # noqa: F811
    client, sign_in = office
    live = client("root")
    live.collection(id="roads")
    (road,) = live.add("roads", line(HERE, FURTHER, YONDER))  # noqa: F811
    sign_in("kari", role="editor", collections=["roads"], area=[9.5, 47.1, east, 47.2])
    edit = client("kari").post("/workspaces", {"name": "mine"}, status=201)["id"]
    client("kari", edit).commit(reshape(road, THERE, HERE, FURTHER, YONDER))
    live.commit(reshape(road, HERE, FURTHER), insert("roads", line(FURTHER, YONDER)))
    sign_in("kari", edit)
    page.click("#commit", then="Clashes: 1")
    page.click("#all-mine")
    if east < FURTHER[0]:
        page.click("#rebase", then="Not rebased")
        page.click("#commit", then="Clashes: 1")
    else:
        page.click("#rebase", then="No clashes")
        page.click("#commit", then="Committed")
    assert len(roads(live)) == (2 if east < FURTHER[0] else 1)
