"""The map page says what has become of a feature or a collection, and every match can be reached."""

import pytest
from cluster import varde, wait_until
from service import delete, point, update

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, id_of  # noqa: E402


def undelete(live, name):
    varde("collection", "undelete", "--url", live.url, name, "--as", name)


def test_a_collection_that_is_made_anew_spares_a_workspaces_other_layers(own_map, page):
    page.expects_failed_requests = True
    own_map.add("roads", point(*HERE, name="Main"))
    own_map.add("paths", point(*THERE, name="Trail"))
    workspace = own_map.workspace()
    own_map.call("DELETE", "/collections/paths", 204)
    undelete(own_map, "paths")
    page.visit(own_map.url, id_of(workspace))
    page.wait_for("#shown", "1 feature")
    assert page.look_for("Main") == ["Main"]
    page.wait_for("#outrun", "paths")
    page.click("#rebase", then="No clashes")
    assert not page.find("#clash-panel").is_displayed() and page.look_for("Trail") == ["Trail"]


def test_the_panel_and_the_history_follow_a_feature(own_map, page):
    page.expects_failed_requests = True
    [id] = own_map.add("paths", point(*HERE, n=1))
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    page.click("#show-history")
    page.wait_for("#versions", "added")
    own_map.commit(update("paths", id, n=2))
    page.wait_for("#fate", "changed")
    page.wait_for("#versions", "changed")
    own_map.commit(delete("paths", id))
    page.wait_for("#fate", "feature was deleted")
    page.wait_for("#versions", "deleted")


def test_a_feature_is_not_called_deleted_when_its_collection_is_back(own_map, page):
    page.expects_failed_requests = True
    own_map.add("paths", point(*HERE, n=1))
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    own_map.call("DELETE", "/collections/paths", 204)
    page.wait_for("#fate", "collection has been deleted")
    undelete(own_map, "paths")
    wait_until(lambda: "deleted" not in page.texts("#fate")[0])


def test_a_hit_in_one_index_hides_no_other_layer(own_map, page):
    own_map.collection(id="ways", indexes=[{"fields": ["osm_id"]}])
    own_map.collection(id="addresses", indexes=[{"fields": ["street"]}])
    own_map.add("ways", *(point(n, 50, name="Landstrasse", osm_id=n) for n in range(23)))
    own_map.add("addresses", point(1, 1, street="Landstrasse"), point(2, 2, street="Alte Landstrasse"))
    page.visit(own_map.url)
    page.wait_for("#layers", "addresses")
    assert page.look_for("Landstrasse") == ["Landstrasse"] * 24
    page.click(".more")
    wait_until(lambda: "Alte Landstrasse" in page.texts("#places span"))


def test_every_partial_match_can_be_reached(own_map, page):
    own_map.add("roads", *(point(n / 10, 50, name=f"Weg {n}") for n in range(250)))
    page.visit(own_map.url)
    page.wait_for("#layers", "roads")
    assert len(page.look_for("Weg")) == 20
    for count in (200, 250):
        page.click(".more")
        wait_until(
            lambda count=count: (
                len(page.texts("#places small")) == count and "Searching…" not in page.texts("#places p")
            )
        )
    assert page.texts(".more") == []
