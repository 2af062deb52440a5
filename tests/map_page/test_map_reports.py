"""What the map page tells of places, changes, approvals and the cluster is true."""

import pytest
from cluster import wait_until
from service import point, update

from map_page.test_map_review import office  # noqa: F401
from map_page.test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, Fault, id_of  # noqa: E402


def test_the_nearest_namesake_beyond_the_view_comes_first(own_map, page):
    far = [
        point(9.52 + side * (1 + i / 50), 47.14 + side, name="Storgata")
        for i in range(30)
        for side in (-1, 1)
    ]
    own_map.add("roads", *far, point(9.6, 47.14, name="Storgata"))
    page.visit(own_map.url)
    page.wait_for("#layers", "roads")
    page.look_for("storgata")
    assert page.shows(9.6, 47.14) and page.width() < 0.01


def test_stalled_layers_do_not_hold_up_the_cluster_panel(own_map, proxy, page):  # noqa: F811
    for i in range(8):
        own_map.collection(id=f"layer{i}")
    page.visit(proxy.url)
    page.wait_for("#shown", "0 features")
    page.wait_for("#nodes", "Node 1: up")
    proxy.fault = Fault("GET", "/items", "stall")
    page.click("#layers input")
    wait_until(lambda: proxy.hits >= 4)
    for _ in range(2):  # The first answer may have been on its way.
        page.browser.execute_script("document.getElementById('nodes').replaceChildren()")
        wait_until(lambda: page.texts("#nodes > *") or page.texts("#health > *"))
        assert page.texts("#health > *") == []


def test_the_node_that_answers_is_up(own_map, page):
    unheard = """const real = fetch;
        window.fetch = async (url, options) => {
          const reply = await real(url, options);
          if (!url.endsWith("/cluster")) return reply;
          return new Response((await reply.text()).replace('"up":true', '"up":false'));
        };"""
    page.browser.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": unheard})
    page.visit(own_map.url)
    page.wait_for("#nodes", "Node 1")
    assert "Node 1: up" in page.find("#nodes").text


def test_texts_that_differ_in_spaces_look_different(own_map, page):
    (id,) = own_map.add("paths", point(*HERE, a="x y", b="x y"))
    workspace = own_map.workspace()
    workspace.commit(update("paths", id, a="x  y", b="x\N{NO-BREAK SPACE}y"))
    page.visit(own_map.url, id_of(workspace))
    page.click("#show-changes")
    page.wait_for("#change-count", "1 changed")
    script = "return [...document.querySelectorAll('#changes td')].map((cell) => cell.innerText)"
    assert page.browser.execute_script(script) == ["a", '"x y"', '"x  y"', "b", '"x y"', '"x\\u00a0y"']


def test_a_reader_is_not_offered_to_approve(office, page):  # noqa: F811
    client, sign_in = office
    client("root").collection(id="paths", requireApproval=True)
    workspace = id_of(client("kari").workspace(reviewers=["*"]))
    client("kari", workspace).add("paths", point(*HERE))
    for name, offered in (("ola", True), ("per", False)):
        sign_in(name, workspace)
        page.wait_for("#change-count", "1 added")
        assert page.find("#approve").is_displayed() == offered


@pytest.mark.parametrize("end", ["colleague", "withdrawal"])
def test_an_approval_that_has_ended_leaves_the_page(office, page, end):  # noqa: F811
    client, sign_in = office
    client("root").collection(id="paths")
    (id,) = client("kari").add("paths", point(*HERE, a=1, b=1))
    workspace = id_of(client("kari").workspace(reviewers=["*"]))
    client("kari", workspace).commit(update("paths", id, a=2))
    if end == "colleague":
        client("ola").commit(update("paths", id, b=2))
    client("root").call("PATCH", "/collections/paths", 200, json={"requireApproval": True})
    reviewer = client("ola", workspace)
    reviewer.call("POST", "/approval", None, json={"shown": reviewer.get("/changes")["shown"]})
    sign_in("kari", workspace)
    page.wait_for("#approved", "Approved by ola")
    if end == "colleague":
        page.click("#commit", then="rebase")
        page.click("#rebase", then="No clashes")
    else:
        reviewer.call("DELETE", "/approval", 204)
        page.click("#commit", then="approv")
    wait_until(lambda: not page.find("#approval").is_displayed())
