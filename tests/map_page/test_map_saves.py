"""The map page says "Saved." only of what it has stored, and stores only what was meant."""

import json

import pytest
from cluster import wait_until
from service import delete, point, update

from map_page.test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, Fault, Relay, id_of, properties_in  # noqa: E402


@pytest.fixture
def opened(own_map, proxy, page):  # noqa: F811
    """opened(**properties) stores a point and opens it on the page. Gives its id."""

    def open_point(**properties):
        (id,) = own_map.add("paths", point(*HERE, **properties))
        page.visit(proxy.url)
        page.wait_for("#shown", "1 feature")
        page.select(HERE)
        return id

    return open_point


def test_text_that_cannot_be_stored_as_typed_is_refused(own_map, opened, page):
    opened(n=1)
    for text, reason in (
        ('{"n": 2, "n": 1}', '"n" is given twice'),
        ('{"n": 1, "tags": [{"a": 1, "b": {}, "\\u0061": 2}]}', 'u0061" is given twice'),
        ('{"n": 1e999}', "too large"),
    ):
        page.type(text)
        page.click("#save", then=reason)
        assert properties_in(own_map) == [{"n": 1}]
    alike = {"n": {"n": '"n": {'}, "list": [{"n": 1}, {"n": 2}], "m": "n"}
    page.save(json.dumps(alike))
    assert properties_in(own_map) == [alike]


@pytest.mark.parametrize("is_old_browser", [False, True])
def test_numbers_keep_their_kind(own_map, opened, page, is_old_browser):
    if is_old_browser:
        source = "delete JSON.rawJSON; delete JSON.isRawJSON"
        page.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": source})
    kept = [1.0, -0.0, 1e20, 2**63 - 1, 1e-7, '1.0 "2.0" \\', {"3.0": 3.0}]
    opened(list=[*kept, "old"], n=2)
    text = page.value("#properties")
    page.type(text.replace('"n": 2', '"n": 1e999'))
    page.click("#save", then="too large")
    page.save(text.replace("old", "new").replace('"n": 2', '"n": 2.0'))
    assert repr(properties_in(own_map)) == repr([{"list": [*kept, "new"], "n": 2.0}])


def test_a_save_of_nothing_says_so(opened, page):
    opened(n=1)
    page.click("#save", then="nothing to save")


@pytest.mark.parametrize("what", ["changed", "deleted"])
def test_a_stale_save_says_what_happened(own_map, opened, page, what):
    id = opened(n=1)
    own_map.commit(update("paths", id, n=3) if what == "changed" else delete("paths", id))
    page.type('{"n": 2}')
    page.click("#save", then=f"Not saved: this feature was {what} after you opened it")
    assert page.value("#properties") == '{"n": 2}'


def stored_values(own_map, id):
    versions = own_map.get(f"/collections/paths/items/{id}/history")["versions"]
    return [one["feature"]["properties"]["n"] for one in reversed(versions)]


@pytest.mark.parametrize(("how", "values"), [("refuse", [1, 3]), ("lose", [1, 2, 3])])
def test_a_correction_does_not_send_what_it_corrects(own_map, proxy, opened, page, how, values):  # noqa: F811
    id = opened(n=1)
    proxy.fault = Fault("PATCH", "/items", how)
    page.type('{"n": 2}')
    page.click("#save", then="Not confirmed")
    proxy.fault = None
    page.save('{"n": 3}')
    assert stored_values(own_map, id) == values


@pytest.mark.parametrize(("how", "values"), [("refuse", [2]), ("lose", [1, 2])])
def test_a_corrected_drawing_is_never_stored_uncorrected(own_map, proxy, page, how, values):  # noqa: F811
    page.visit(proxy.url)
    page.draw("Point", HERE)
    proxy.fault = Fault("POST", "/items", how)
    page.type('{"n": 1}')
    page.click("#save", then="Not confirmed")
    proxy.fault = None
    page.save('{"n": 2}')
    assert stored_values(own_map, *own_map.ids("paths")) == values


def test_a_change_that_is_taken_back_cannot_arrive_late(own_map, opened, page, monkeypatch):
    opened(n=1)
    held = []

    def hold(handler):
        held.append(
            (handler.path, dict(handler.headers), handler.rfile.read(int(handler.headers["Content-Length"])))
        )
        handler.send_error(503)

    with monkeypatch.context() as patch:
        patch.setattr(Relay, "do_PATCH", hold)
        page.type('{"n": 2}')
        page.click("#save", then="Not confirmed")
    page.save('{"n": 1}')
    ((path, headers, body),) = held
    own_map.call("PATCH", path, 412, headers=headers, data=body)


def test_nothing_is_drawn_while_a_workspace_opens(own_map, proxy, page):  # noqa: F811
    page.visit(proxy.url)
    proxy.fault = Fault("POST", "/workspaces", "stall")
    page.find("#open input").send_keys("mine\n")
    wait_until(lambda: proxy.hits)
    page.draw("Point", HERE)
    assert not page.find("#feature").is_displayed() and page.find("#waiting").is_displayed()
    proxy.release.set()
    page.wait_for("#message", "still on the live map")
    assert not page.find("#waiting").is_displayed()


def test_a_rebase_closes_a_feature_that_shows_the_old_base(own_map, page):
    (id,) = own_map.add("paths", point(*HERE, n=1))
    workspace = own_map.workspace()
    workspace.commit(update("paths", id, n=2))
    own_map.commit(update("paths", id, n=3))
    page.visit(own_map.url, id_of(workspace))
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    page.click("#check", then="Clashes: 1")
    page.click("#all-theirs")
    page.click("#rebase", then="No clashes")
    assert not page.find("#feature").is_displayed()
    page.select(HERE)
    assert json.loads(page.value("#properties")) == {"n": 3}
