"""The map page beside other people."""

import pytest
from cluster import wait_until
from service import delete, insert, move, point

pytest.importorskip("selenium.webdriver")
from browser import HERE, MARKUP, THERE, YONDER, id_of  # noqa: E402


def test_commits_appear_without_a_reload(own_map, page):
    moved, gone = own_map.add("roads", point(*HERE, name="moved"), point(*YONDER))
    page.visit(own_map.url)
    page.wait_for("#shown", "2 features")
    own_map.commit(move("roads", moved, *THERE), insert("paths", point(*HERE)), insert("paths", point(0, 0)))
    page.wait_for("#shown", "3 features")
    page.select(THERE)
    assert "moved" in page.value("#properties")
    page.type('{"name": "typed"}')
    own_map.commit(delete("roads", gone))
    page.wait_for("#shown", "2 features")
    assert "typed" in page.value("#properties")


def test_a_workspace_keeps_its_base_and_marks_what_is_newer(own_map, page):
    (gone,) = own_map.add("roads", point(*HERE))
    workspace = own_map.workspace()
    own_map.add("roads", point(*THERE))
    page.visit(own_map.url, id_of(workspace))
    page.wait_for("#newer", "1 feature")
    own_map.commit(delete("roads", gone))
    page.wait_for("#newer", "2 features")
    page.select(HERE)
    page.click("#delete", then="Deleted")


def test_it_asks_before_it_deletes_on_the_live_map(own_map, page):
    own_map.add("roads", point(*HERE))
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    page.click("#delete")
    page.answer(False)
    page.save('{"kept": true}')
    assert [one["properties"] for one in own_map.features("roads")] == [{"kept": True}]


def test_it_shows_where_others_are_working(own_map, page):
    mine = own_map.workspace(name="Mine", bbox=[*HERE, *THERE])
    own_map.workspace(name="Far", bbox=[0, 0, 1, 1])
    own_map.workspace(name=MARKUP).add("roads", point(*HERE), point(9.518, 47.138))
    page.visit(own_map.url, id_of(mine))
    page.wait_for("#colleagues", "last wrote")
    assert page.texts("#colleagues button") == [MARKUP]
    page.click("#colleagues button")
    wait_until(lambda: page.shows(*HERE) and not page.shows(*THERE))
