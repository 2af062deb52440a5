"""The map page says truly what became of a workspace, and of a save that a gateway has answered."""

import pytest
from cluster import wait_until
from service import point

from map_page.test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, Fault, id_of, properties_in  # noqa: E402

REFUSE_AS_A_GATEWAY = """
const [original, problem] = [window.fetch, JSON.stringify({ code: "unavailable", detail: "no upstream" })];
const status = arguments[0];
window.fetch = async (url, options) => {
  if (options.method !== "POST") return original(url, options);
  window.fetch = original;
  return new Response(problem, { status });
};
"""


@pytest.fixture
def edit(own_map, proxy, page):  # noqa: F811
    opened = own_map.workspace()
    opened.add("paths", point(*HERE))
    page.visit(proxy.url, id_of(opened))
    page.wait_for("#shown", "1 feature")
    return opened


def test_a_commit_whose_reply_is_lost_is_said_to_have_landed(own_map, edit, proxy, page):  # noqa: F811
    proxy.fault = Fault("POST", "/commit", "garble")
    page.click("#commit", then="has been committed")
    assert len(own_map.ids("paths")) == 1


def test_a_late_failure_does_not_hide_that_the_workspace_has_landed(edit, proxy, page):  # noqa: F811
    proxy.fault = Fault("POST", "/commit", "stall")
    page.click("#commit")
    wait_until(lambda: proxy.hits)
    edit.post("/commit")
    page.wait_for("#message", "This is the live map")
    proxy.release.set()
    wait_until(page.find("#commit").is_enabled)
    page.wait_for("#message", "has been committed")


def test_a_discard_that_comes_after_a_commit_says_so(own_map, edit, proxy, page):  # noqa: F811
    proxy.fault = Fault("DELETE", "/workspaces", "delay")
    page.click("#discard")
    page.answer(True)
    edit.post("/commit")
    proxy.release.set()
    page.wait_for("#workspace option:checked", "Live map")
    page.wait_for("#message", "has been committed")
    assert len(own_map.ids("paths")) == 1


def test_a_discarded_workspace_is_not_said_to_have_landed(edit, page):
    edit.call("DELETE", "", 204)
    page.wait_for("#message", "is no longer open. This is the live map")


@pytest.mark.parametrize("status", [403, 503])
def test_a_gateways_error_leaves_a_save_in_doubt(own_map, proxy, page, status):  # noqa: F811
    page.visit(proxy.url)
    page.draw("Point", HERE)
    page.type('{"n": 1}')
    proxy.fault = Fault("POST", "/items|/transactions", "garble")
    page.click("#save", then="Not confirmed")
    proxy.fault = None
    page.browser.execute_script(REFUSE_AS_A_GATEWAY, status)
    page.click("#save", then=f"HTTP {status}")
    page.wait_for("#message", "Not confirmed")
    page.click("#save", then="Saved")
    assert properties_in(own_map) == [{"n": 1}]
