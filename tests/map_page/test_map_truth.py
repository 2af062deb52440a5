"""What the map page says of changes, searches, layers and the cluster is true, and stays so."""

import re

import pytest
from cluster import wait_until
from service import delete, feature, line, point, update

from map_page.test_map_review import office  # noqa: F401
from map_page.test_map_slips import proxy  # noqa: F401
from map_page.test_map_tiles import COUNTRY, is_inked, town  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, Fault, id_of  # noqa: E402


def test_changes_that_look_like_none_are_spelt_out(office, page):  # noqa: F811
    client, sign_in = office
    client("root").collection(id="paths")
    changes = {
        "30 for 20 at vertex 2": (line([*HERE, 10], [*THERE, 20]), line([*HERE, 10], [*THERE, 30])),
        "reversed": (line(HERE, THERE), line(THERE, HERE)),
        "in 1 part": (
            line(HERE, THERE),
            feature({"type": "MultiLineString", "coordinates": [[HERE, THERE]]}),
        ),
        "b, a": (point(*HERE, a=1, b=2), point(*HERE, b=2, a=1)),
        "Hut\\ufe0f": (point(*HERE, name="Hut"), point(*HERE, name="Hut\ufe0f")),
    }
    ids = client("root").add("paths", *(before for before, _ in changes.values()))
    workspace = id_of(client("kari").workspace(reviewers=["ola"]))
    for id, (_, after) in zip(ids, changes.values(), strict=True):
        client("kari", workspace).call("PUT", f"/collections/paths/items/{id}", 204, json=after)
    sign_in("ola", workspace)
    page.wait_for("#change-count", "5 changed")
    assert [text for text in changes if text not in page.texts("#changes")[0]] == []


def test_a_search_that_stopped_at_the_index_says_so(own_map, page):
    own_map.collection(id="fields", indexes=[{"fields": ["name"]}])
    own_map.add("fields", point(1, 1, name="Feldweg"), point(2, 2, name="Oberfeld"))
    page.visit(own_map.url)
    page.wait_for("#layers", "fields")
    assert page.look_for("Feld") == ["Feldweg"]
    assert "There may be more" in page.find("#places").text


def test_every_feature_of_exactly_that_name_is_listed(own_map, page):
    own_map.add("roads", *(point(n, 50, name="Landstrasse") for n in range(23)))
    page.visit(own_map.url)
    page.wait_for("#layers", "roads")
    assert page.look_for("Landstrasse") == ["Landstrasse"] * 23 and page.texts("#places p") == []


def test_a_search_without_the_list_of_layers_fails(proxy, page):  # noqa: F811
    proxy.fault = Fault("GET", "^/collections$", "refuse")
    page.visit(proxy.url)
    assert page.look_for("Hut") == [] and "not finished" in page.find("#places").text


def test_new_collections_and_indexes_are_used(own_map, page):
    page.visit(own_map.url)
    page.wait_for("#shown", "0 features")
    own_map.collection(id="huts", indexes=[{"fields": ["name"]}])
    own_map.add("huts", point(*HERE, name="Åsbu"))
    page.wait_for("#shown", "1 feature")
    assert page.look_for("asbu") == ["Åsbu"]


@pytest.fixture
def crowd(own_map):
    return own_map.add("paths", *(point(9.515 + i % 70 / 7000, 47.135 + i // 70 / 7000) for i in range(4100)))


def test_a_deleted_collection_that_is_drawn_from_tiles_goes(own_map, crowd, page):
    page.expects_failed_requests = True
    own_map.add("roads", point(*THERE))
    page.visit(own_map.url)
    page.wait_for("#shown", "Over")
    own_map.call("DELETE", "/collections/paths", 204)
    wait_until(lambda: page.texts("#layers label") == ["roads"])
    page.select(THERE)


def test_a_layer_that_has_thinned_out_is_counted(own_map, crowd, page):
    page.visit(own_map.url)
    page.wait_for("#shown", "Over")
    wait_until(lambda: is_inked(page, HERE))
    own_map.commit(*(delete("paths", id) for id in crowd[10:]))
    wait_until(lambda: page.texts("#shown") == ["10 features"], 60)


def test_a_workspace_marks_what_is_newer_in_a_crowded_layer(own_map, crowd, page):
    page.visit(own_map.url, id_of(own_map.workspace()))
    page.wait_for("#shown", "Over")
    own_map.commit(update("paths", crowd[0], name="New"))
    page.wait_for("#newer", "1 feature in view changed")


def test_an_overview_ages_while_no_tile_can_be_read(town, proxy, page):  # noqa: F811
    def age():
        return int((re.findall(r"(\d+) s old", page.find("#shown").text) or [0])[0])

    page.visit(proxy.url, view=COUNTRY)
    wait_until(age)
    proxy.fault = Fault("GET", "/tiles/", "stall")
    wait_until(lambda: proxy.hits)
    before = age()
    wait_until(lambda: age() > before + 2)


def test_rights_to_named_collections_are_no_fault(office, page):  # noqa: F811
    client, sign_in = office
    for name in ("paths", "roads"):
        client("root").collection(id=name)
    workspace = id_of(client("kari").workspace(reviewers=["*"]))
    for name in ("paths", "roads"):
        client("kari", workspace).add(name, point(*HERE))
    sign_in("ola", workspace, role="editor", collections=["paths"])
    page.wait_for("#change-count", "1 added")
    assert "not listed" in page.find("#change-panel").text
    wait_until(lambda: not page.find("#shards").is_displayed())
    assert page.texts("#health") == [""]


def test_a_shard_that_has_yet_to_report_is_not_labelled_empty(own_map, page):
    """A new leader of the catalogue answers so for too short a time to catch."""
    own_map.add("paths", point(*HERE))
    page.visit(own_map.url)
    page.browser.execute_script("""
        const { prototype } = CanvasRenderingContext2D, { fillText } = prototype, send = fetch;
        prototype.fillText = function (...all) { window.label = all[0]; fillText.apply(this, all); };
        window.fetch = async (url, options) => {
          if (!window.isNew || !url.endsWith("/cluster")) return send(url, options);
          const cluster = await (await send(url, options)).json();
          const blank = { features: 0, bytes: 0, cleanedTo: "0".repeat(16) };
          return Response.json({ ...cluster, shards: cluster.shards.map((one) => ({ ...one, ...blank })) });
        };""")
    page.click("#shards")
    wait_until(lambda: page.browser.execute_script("return window.label") == "1 feature")
    page.browser.execute_script("window.isNew = true")
    wait_until(lambda: page.browser.execute_script("return window.label") == "count unknown")
