"""Collections, and commits to them, of which a release recorded less or allowed more than this one."""

import re
import time

import pytest
from api.test_deleting_collections import remove
from api.test_fixed_conversions import add_mark, install, shown  # noqa: F401
from api.test_undelete_tries import HOUSE
from backup.test_returning_rules import assert_roads_keep_out
from cluster import varde, wait_until
from service import Service, insert, point, update

LONG_TEXT = "Blåbær " * 200_000
BATCH = {"Varde-Batch": "job"}


def bring_back(live, name):
    return varde("collection", "undelete", "--url", live.url, name, "--as", name).stderr


def delete_polygons_and_their_lines(scene):
    """The lines were not the first of their name."""
    live = Service(scene.start().url)
    live.collection(id="roads")
    remove(live, "roads")
    bring_back(live, "roads")
    live.collection(id="houses", enforce=True, notCrossedBy=["roads"])
    live.add("houses", HOUSE)
    for name in ("houses", "roads"):
        remove(live, name)
    return live


def purged_lines(scene):
    varde(
        "collection",
        "purge",
        "--url",
        delete_polygons_and_their_lines(scene).url,
        "roads",
        "--confirm",
        "roads",
    )


def returned_lines(scene):
    bring_back(delete_polygons_and_their_lines(scene), "roads")


@pytest.mark.parametrize("purged", [False, True])
def test_deleted_polygons_come_back_under_their_own_name(kept, purged):
    live = Service(kept(purged_lines if purged else returned_lines, "0.4.0").upgraded().url)
    assert ("no longer names a collection that was purged" in bring_back(live, "houses")) == purged
    assert len(live.features("houses")) == 1
    if not purged:
        assert_roads_keep_out(live)


def long_text(scene):
    live, words = Service(scene.start().url), {"pattern": r"^[\p{L}\s]*$"}
    schema = {"properties": {"text": words, "other": words, "pages": {"items": words}}}
    live.collection(id="books", enforce=True, schema=schema)
    return live.add("books", point(10, 60, text=LONG_TEXT, pages=[LONG_TEXT]))


def test_a_text_past_the_limit_of_patterns_blocks_no_other_change_to_its_feature(kept):
    scene = kept(long_text, "0.4.0")
    live, [book] = Service(scene.upgraded().url), scene.facts
    live.commit(update("books", book, n=1))
    live.call(
        "PUT", f"/collections/books/items/{book}", 204, json=point(11, 60, text=LONG_TEXT, pages=[LONG_TEXT])
    )
    edit = live.workspace()
    edit.commit(update("books", book, n=2))
    edit.post("/commit")
    for new in (update("books", book, other=LONG_TEXT), insert("books", point(10, 60, text=LONG_TEXT))):
        assert "the limit for the pattern" in live.commit(new, status=422)["detail"]


def unrecorded_batch(scene):
    live = Service(scene.start().url)
    live.collection(id="roads", historySeconds=3600)
    before = live.get("/collections/roads/count")["snapshot"]
    return {"before": before, "ids": live.commit(insert("roads", point(10, 60)), headers=BATCH)["ids"]}


def test_a_batch_across_the_upgrade_is_not_reverted_in_part_unasked(kept):
    scene = kept(unrecorded_batch, "0.3.0")
    live = Service(scene.upgraded().url)
    wait_until(lambda: "commit" in live.commit(insert("roads", point(11, 60)), headers=BATCH, status=None))

    refusal = live.post(f"/commits/{scene.facts['before']}/revert?batch=job", status=422)["detail"]
    [offered] = re.findall(r"use the timestamp (\w+)", refusal)
    opened = live.post(f"/commits/{offered}/revert?batch=job", status=201)
    live.post(f"/workspaces/{opened['id']}/commit")
    assert live.ids("roads") == scene.facts["ids"]


def mark_without_a_recipe(scene):
    return add_mark(Service(scene.start().url))


def test_a_collection_gets_its_recipe_after_the_upgrade(kept, install):  # noqa: F811
    scene = kept(mark_without_a_recipe, "0.3.0")
    install("grid")
    [node] = scene.upgraded().nodes
    assert shown(Service(node.url)) == scene.facts

    def is_refused_without_the_grid():
        for files in ("grid", "no-grid"):
            node.kill()
            install(files)
            scene.cluster.up()
            time.sleep(2 if files == "grid" else 0)  # The catalogue's leader looks once a second.
        return Service(node.url).call("GET", "/collections/marks/items", None).status_code == 503

    wait_until(is_refused_without_the_grid)
