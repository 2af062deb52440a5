"""Open bugs: the map page shows, offers or says what is not so."""

import json

import pytest
from api.test_deleting_collections import remove
from cluster import varde, wait_until
from fields.test_filled import SCHEMA
from known import ever, fails_from_here
from service import Service, line, point, update

from map_page.test_map_accounts import open_feature
from map_page.test_map_review import office  # noqa: F401
from map_page.test_map_teams import client, sign_in  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, YONDER  # noqa: E402

# ruff: noqa: F811


def test_the_page_of_a_revoked_account_is_cleared(request, client, sign_in, page):
    client("root").add("paths", point(*HERE, secret="Hidden"))
    sign_in("kari")
    open_feature(page)
    page.expects_failed_requests = True
    # As when the user cancels each of the browser's sign-in boxes.
    page.browser.execute_script(
        """const send = fetch;
        window.refusals = 0;
        window.fetch = async (url, options) => {
          const reply = await send(url, { ...options, credentials: "omit" });
          window.refusals += reply.status === 401;
          return reply;
        }"""
    )
    client("root").call("DELETE", "/accounts/kari", 204)
    wait_until(lambda: page.browser.execute_script("return refusals"))
    fails_from_here(request, "the page checks its account after 403, and not after 401")
    assert ever(lambda: page.texts("#properties") == [], 3)


def test_a_layer_that_may_only_be_read_offers_no_edits(request, client, sign_in, page):
    client("root").add("paths", point(*HERE))
    client("root").call("PUT", "/groups/field", 204, json={"role": "editor", "collections": ["roads"]})
    client("root").call("PUT", "/groups/all", 204, json={"role": "reader"})
    sign_in("kari", groups=["field", "all"])
    open_feature(page)
    fails_from_here(request, "a grant for any layer makes the page offer edits of all")
    assert not page.find("#delete").is_displayed()


def test_a_drawing_is_saved_to_the_collection_that_the_chooser_shows(request, own_map, page):
    page.expects_failed_requests = True
    page.visit(own_map.url)
    page.choose("#target", "roads")
    page.draw("Point", HERE)
    remove(own_map, "roads")
    wait_until(lambda: "roads" not in page.texts("#target option"))
    varde("collection", "undelete", "--url", own_map.url, "roads", "--as", "roads")
    wait_until(lambda: "roads" in page.texts("#target option"))
    shown = page.value("#target")
    page.save("{}")
    saved_to = [name for name in ("paths", "roads") if own_map.ids(name)]
    fails_from_here(request, "the chooser falls back to its first option when one is added")
    assert saved_to == [shown]


def test_a_generated_value_that_is_ignored_is_not_called_saved(request, own_map, page):
    own_map.collection(id="tracks", schema=SCHEMA)
    [track] = own_map.add("tracks", line(HERE, YONDER))
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    page.type(json.dumps({**json.loads(page.value("#properties")), "metres": 1}))
    page.click("#save")
    wait_until(lambda: page.texts("#message")[0].startswith(("Saved", "Not")))
    assert own_map.item("tracks", track)["properties"]["metres"] != 1
    fails_from_here(request, "the page does not know which fields are generated")
    assert page.texts("#message") != ["Saved."]


def test_an_undo_that_changes_nothing_is_not_said_to_undo_the_commit(request, own_map, page):
    own_map.collection(id="wells", historySeconds=3600)
    [well] = own_map.add("wells", point(*HERE, depth=1))
    commit = own_map.commit(update("wells", well, depth=2))["commit"]
    undo = own_map.post(f"/commits/{commit}/revert", status=201)["id"]
    Service(f"{own_map.url}/workspaces/{undo}").post("/commit")
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    page.click("#show-history")
    page.wait_for("#versions", "added")
    page.click("#versions .card:nth-child(2) .undo")
    page.wait_for("#change-count", "Nothing is changed")
    fails_from_here(request, "the message does not depend on the changes")
    assert not ever(lambda: "undoes the whole commit" in page.texts("#message")[0], 10)
