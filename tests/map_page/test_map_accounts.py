"""The map page offers each account what it may do, and passes nothing from one to the next."""

import pytest
from cluster import wait_until
from service import point, update

from map_page.test_map_review import office  # noqa: F401
from map_page.test_map_teams import client, sign_in  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, id_of, properties_in  # noqa: E402

# ruff: noqa: F811


def open_feature(page):
    page.wait_for("#shown", "1 feature")
    page.point_at(*HERE).click().perform()
    page.wait_for("#feature-title", "paths")


def test_a_reader_is_offered_no_edits(client, sign_in, page):
    client("root").add("paths", point(*HERE, n=1))
    sign_in("per")
    open_feature(page)
    page.click("#show-history")
    page.wait_for("#versions", "added")
    offers = ("#save", "#split", "#delete", "[data-draw]", ".undo", "#open")
    assert [one for one in offers if page.find(one).is_displayed()] == []
    assert page.find("#properties").get_property("readOnly")


def test_a_workspace_that_is_shared_reaches_the_chooser(client, sign_in, page):
    sign_in("ola")
    wait_until(lambda: page.texts("#layers label"))
    client("kari").workspace(name="Bypass", editors=["ola"])
    wait_until(lambda: "Bypass (kari)" in page.texts("#workspace option"))


def test_a_co_editors_field_is_named_and_can_be_spared(client, sign_in, page):
    [path] = client("root").add("paths", point(*HERE, limit=50, name="Old"))
    workspace = id_of(client("kari").workspace(editors=["ola"]))
    client("kari", workspace).commit(update("paths", path, limit=30))
    client("ola", workspace).commit(update("paths", path, name="New"))
    client("root").commit(update("paths", path, limit=60))
    sign_in("kari", workspace)
    page.click("#check", then="Clashes: 1")
    page.wait_for("#clashes", "Keep theirs also drops the changes by ola")
    page.click(".take", then="their values")
    page.wait_for("#clashes", "fit together")
    page.click("#all-mine")
    page.click("#rebase", then="No clashes")
    page.click("#commit", then="Committed")
    assert properties_in(client("root")) == [{"limit": 60, "name": "New"}]


def test_the_panel_tells_a_lost_right_from_a_deletion(client, sign_in, page):
    def grant(*collections):
        client("root").call("PUT", "/groups/field", 204, json={"role": "editor", "collections": collections})

    client("root").add("paths", point(*HERE))
    grant("paths")
    sign_in("kari", groups=["field"])
    open_feature(page)
    grant("roads")
    page.wait_for("#fate", "may no longer read")
    grant("paths")
    wait_until(lambda: page.texts("#fate") == [""])


def drop_token_from_address(page):
    """As when it was typed into the browser's dialog. Gives the node's address."""
    node = page.browser.execute_script("return location.origin")
    page.browser.get("about:blank")
    page.visit(node)
    return node


def is_refused(page, url):
    page.browser.get(url)
    return any(
        "chromewebdata" in one["message"] and "401" in one["message"]
        for one in page.browser.get_log("browser")
    )


def test_going_back_shows_the_next_account_nothing_of_the_last(client, sign_in, page):
    client("root").add("paths", point(*HERE, secret="Hidden"))
    sign_in("kari")
    node = drop_token_from_address(page)
    open_feature(page)
    page.find("#open input").send_keys("Private")
    page.browser.get(f"{node}/conformance")
    # A new token ends the old one, so the browser lets the next account in.
    client("root").call("PUT", "/accounts/kari", 200, json={"role": "editor"})
    wait_until(lambda: is_refused(page, f"{node}/conformance"))
    page.browser.get(node.replace("//", f"//ola:{client('ola').http.auth[1]}@") + "/collections")
    page.browser.execute_script("history.go(-2)")
    wait_until(lambda: "/map" in page.browser.current_url)
    page.wait_for("body", "ola")
    script = "return [...document.querySelectorAll('input, textarea')].map((one) => one.value).join()"
    held = page.browser.execute_script(script)
    assert "Hidden" not in held and "Private" not in held


def test_signing_out_makes_the_browser_forget_the_token(client, sign_in, page):
    sign_in("kari")
    node = drop_token_from_address(page)
    page.wait_for("#account", "kari")
    page.find("#sign-out").click()
    page.wait_for("#replaced", "Signing out")  # The browser now asks for a name.
    wait_until(lambda: is_refused(page, f"{node}/map/account.json"))
