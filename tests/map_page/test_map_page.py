"""The map page in headless Chromium. Screenshots are left in each test's temporary folder."""

import json

import pytest
import requests
from cluster import free_ports, lone_node, varde, wait_until
from service import Service, delete, line, point, update

pytest.importorskip("selenium.webdriver")
from browser import HERE, MARKUP, THERE, VIEW, YONDER, Fault, faulty_proxy, id_of, properties_in  # noqa: E402


@pytest.fixture
def live(own_map):
    return own_map


@pytest.fixture
def proxy(live, page):
    page.expects_failed_requests = True
    with faulty_proxy(live.url) as running:
        yield running


def test_drawing_reshaping_and_resolving_a_clash(cluster, page, tmp_path):
    items = f"{cluster.url}/collections/roads/items"
    requests.post(f"{cluster.url}/collections", json={"id": "roads", "ids": "client"}).raise_for_status()
    shape = {"type": "LineString", "coordinates": [[9.515, 47.135, 455], [9.52, 47.14, 460]]}
    properties = {"lanes": 1, "osm": 2**53 + 1}
    road = {"type": "Feature", "id": 2**60 + 1, "geometry": shape, "properties": properties}
    requests.post(items, json=road).raise_for_status()

    page.browser.get(f"{cluster.url}/map#bbox={VIEW}")
    page.wait_for("#shown", "1 feature")
    page.find("#open input").send_keys(MARKUP)
    page.click("#open button", then="private")

    page.click("[data-draw=Polygon]")
    for corner in [(9.522, 47.142), (9.526, 47.142), (9.524, 47.146)]:
        page.point_at(*corner).click().perform()
    page.save('{"kind": "square"}')
    page.point_at(9.5175, 47.1375).click().perform()
    page.wait_for("#feature-title", str(road["id"]))
    assert str(properties["osm"]) in page.find("#properties").get_attribute("value")
    page.point_at(9.52, 47.14).click_and_hold().move_by_offset(60, 0).release().perform()
    page.save(f'{{"lanes": 2, "osm": {properties["osm"]}}}')
    assert len(requests.get(items).json()["features"]) == 1

    requests.patch(
        f"{items}/{road['id']}", json={"properties": {"lanes": 3, "note": MARKUP}}
    ).raise_for_status()
    page.click("#commit", then="Clashes: 1")
    assert "lanes 1 2 3" in page.find(".clash").text
    assert MARKUP in page.find(".clash").text and MARKUP in page.find("#workspace").text
    assert page.browser.find_elements("css selector", "img") == []
    page.browser.save_screenshot(str(tmp_path / "clash.png"))
    page.click("#rebase", then="Choose what to keep for every")
    page.click("#all-mine")
    page.click("#rebase", then="No clashes")
    page.click("#commit", then="Committed")

    found = {one["geometry"]["type"]: one for one in requests.get(items).json()["features"]}
    assert found["Polygon"]["geometry"]["coordinates"][0][1] == pytest.approx([9.526, 47.142], abs=1e-4)
    assert found["LineString"]["properties"] == {**properties, "lanes": 2, "note": MARKUP}
    start, end = found["LineString"]["geometry"]["coordinates"]
    assert start == shape["coordinates"][0] and end[0] > 9.521 and end[2] == 460


def test_a_dead_node_shows_as_down(make_cluster, page):
    cluster = make_cluster()
    page.browser.get(f"{cluster.url}/map")
    page.wait_for("#nodes", "Node 3: up")
    page.click("#shards")
    cluster.node(3).kill()
    page.wait_for("#nodes", "Node 3: down")


def test_the_panel_says_when_there_is_no_majority_or_no_answer(make_cluster, page):
    page.expects_failed_requests = True
    cluster = make_cluster()
    page.visit(cluster.url)
    page.wait_for("#nodes", "Node 3: up")
    assert page.find("#health").text == ""
    for node in cluster.nodes[1:]:
        node.kill()
    page.wait_for("#health", "No majority")
    page.wait_for("#health", "catalogue has no majority")
    assert "leads" not in page.find("#nodes").text
    cluster.node(1).pause()
    page.wait_for("#health", "unknown")
    assert page.find("#nodes").text == ""
    cluster.node(1).resume()
    cluster.up()
    wait_until(lambda: page.find("#health").text == "" and page.find("#nodes").text.count(": up") == 3)


def test_a_shard_whose_count_is_unknown_is_not_labelled_empty(make_cluster, page):
    page.expects_failed_requests = True
    cluster = make_cluster()
    live = Service(cluster.url)
    live.add(live.collection(), point(*HERE))
    page.visit(cluster.url)
    page.browser.execute_script("""
        window.painted = [];
        const { prototype } = CanvasRenderingContext2D, { fillText } = prototype;
        prototype.fillText = function (...all) { painted.push(all[0]); fillText.apply(this, all); };""")

    def label():
        return page.browser.execute_script("return painted.at(-1)")

    page.click("#shards")
    wait_until(lambda: label() == "1 feature")
    for node in cluster.nodes[1:]:
        node.kill()
    page.wait_for("#health", "catalogue has no majority")
    wait_until(lambda: label() != "1 feature")
    assert label() == "count unknown"


def test_signing_in_on_a_tls_cluster(make_cluster, page):
    page.expects_failed_requests = True
    cluster = make_cluster(tls=True)
    authority, root = cluster.dir / "tls/ca.crt", (cluster.dir / "tls/root.token").read_text().strip()
    live = Service(cluster.url)
    live.http.auth, live.http.verify, live.http.trust_env = ("", root), authority, False
    live.collection(id="paths")

    def sign_in(name, role, node):
        env = {"VARDE_CA": authority, "VARDE_TOKEN": root}
        token = varde("account", "add", name, "--role", role, "--url", cluster.url, env=env).stdout.strip()
        page.visit(cluster.node(node).url.replace("//", f"//{name}:{token}@"))
        page.wait_for("#nodes", "Node 3: up")

    sign_in("kari", "editor", 1)
    page.find("#open input").send_keys("mine")
    page.click("#open button", then="private")
    page.draw("Point", HERE)
    page.save('{"by": "kari"}')
    assert [one["owner"] for one in live.get("/workspaces")["workspaces"]] == ["kari"]
    page.click("#commit", then="Committed")
    sign_in("ola", "reader", 2)
    page.wait_for("#shown", "1 feature")
    assert not page.find("[data-draw]").is_displayed()
    page.browser.execute_script("document.body.className = ''")  # As if the role had been lowered since.
    page.draw("Point", THERE)
    page.click("#save", then="needs the role editor")
    assert properties_in(live) == [{"by": "kari"}]


@pytest.mark.parametrize("failing", ["/workspaces$", "/items", "^/workspaces"])
@pytest.mark.parametrize("way", ["chooser", "address", "reload"])
def test_saves_go_to_the_workspace_that_is_named(live, proxy, page, way, failing):
    workspace = live.workspace()
    if way != "reload":
        page.visit(proxy.url)
        page.wait_for("#workspace", "edit")
    proxy.fault = Fault("GET", failing, "refuse")
    if way == "chooser":
        page.choose("#workspace", id_of(workspace))
    else:
        page.visit(proxy.url, id_of(workspace))
    page.wait_for("#trouble", "trying again")
    assert page.value("#workspace") == id_of(workspace) and id_of(workspace) in page.browser.current_url
    page.draw("Point", HERE)
    page.save('{"n": 1}')
    assert (properties_in(workspace), properties_in(live)) == ([{"n": 1}], [])


def test_a_new_address_is_followed_although_the_page_has_just_noted_its_view(live, page):
    workspace = id_of(live.workspace())
    page.visit(live.url)
    script = """const noted = location.href;
        location.hash = arguments[0];
        history.replaceState(null, "", noted)"""
    page.browser.execute_script(script, f"workspace={workspace}")
    wait_until(lambda: page.value("#workspace") == workspace)
    assert workspace in page.browser.current_url


def test_work_in_a_workspace_that_has_ended_never_reaches_the_live_map(live, proxy, page):
    workspace = live.workspace()
    proxy.fault = Fault("GET", "/workspaces$", "refuse")
    for wrong in ("..", id_of(workspace)):
        page.visit(proxy.url, wrong)
        page.wait_for("#workspace", f"Workspace {wrong.replace('.', '_')}")
    page.draw("Point", HERE)
    workspace.call("DELETE", "", 204)
    proxy.fault = None
    page.wait_for("#message", "can no longer be saved")
    page.click("#save")
    wait_until(lambda: page.find("#save").is_enabled())
    assert page.find("#message.error") and page.value("#workspace") == id_of(workspace)
    assert properties_in(live) == []


@pytest.mark.parametrize("failing", ["/collections$", "/workspaces$", "/items", "/map/draft.js", "^/(?!map)"])
def test_the_page_recovers_from_a_failed_first_load(live, proxy, page, failing):
    live.add("paths", point(*HERE))
    workspace = live.workspace()
    workspace.add("roads", point(*HERE))
    proxy.fault = Fault("GET", failing, "refuse")
    page.browser.get(f"{proxy.url}/map#workspace={id_of(workspace)}")
    wait_until(lambda: proxy.hits)
    proxy.fault = None
    page.wait_for("#shown", "2 features")
    page.wait_for("#workspace", "edit")
    wait_until(lambda: page.find("#trouble").text == "")
    page.visit(proxy.url, id_of(workspace), view="1,1,2,2")
    page.wait_for("#shown", "0 features")


def test_the_page_waits_for_a_cluster_that_is_forming(page, tmp_path):
    page.expects_failed_requests = True
    port = free_ports(4)
    first, second = (f"http://127.0.0.1:{one}" for one in (port, port + 2))
    options = ("--threads=1", f"--join={first},{second}")
    varde("init", "--data", tmp_path / "a")
    with lone_node(tmp_path / "a", port, *options):
        page.visit(first)
        page.wait_for("#trouble", "forming")
        with lone_node(tmp_path / "b", port + 2, *options):
            wait_until(lambda: page.find("#trouble").text == "")


def test_the_collection_can_be_changed_while_drawing(live, page):
    page.visit(live.url)
    page.draw("LineString", HERE, THERE)
    page.choose("#target", "roads")
    assert page.find("#feature-title").text == "roads: new feature"
    page.save('{"n": 1}')
    assert (properties_in(live, "roads"), properties_in(live, "paths")) == ([{"n": 1}], [])


@pytest.mark.parametrize("work", ["drawn", "typed", "dragged"])
def test_unsaved_work_is_dropped_only_after_a_question(live, page, work):
    workspace = live.workspace()
    workspace.add("paths", point(*HERE))
    page.visit(live.url, id_of(workspace))
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    assert not page.resists_unloading()
    if work == "drawn":
        page.draw("LineString", THERE)
    elif work == "typed":
        page.type('{"half": ')
    else:
        page.point_at(*HERE).click_and_hold().move_by_offset(60, 0).release().perform()
    page.find("#open input").send_keys("another")

    def state():
        named = page.value("#workspace"), page.browser.current_url.endswith(id_of(workspace))
        return page.find("#feature-title").text, page.value("#properties"), named, page.resists_unloading()

    before = state()
    assert before[2:] == ((id_of(workspace), True), True)
    for leave in (
        lambda: page.click("#close"),
        lambda: page.click("[data-draw=Point]"),
        lambda: page.choose("#workspace", ""),
        lambda: page.click("#open button"),
        lambda: page.browser.execute_script("location.hash = 'workspace='"),
    ):
        leave()
        page.answer(False)
        assert state() == before
    assert len(live.get("/workspaces")["workspaces"]) == 1
    page.choose("#workspace", "")
    page.answer(True)
    page.wait_for("#shown", "0 features")
    assert not page.find("#feature").is_displayed() and not page.resists_unloading()


@pytest.mark.parametrize("how", ["refuse", "lose", "garble"])
@pytest.mark.parametrize("in_workspace", [False, True])
def test_a_corrected_save_after_a_lost_reply_stores_one_feature(live, proxy, page, how, in_workspace):
    place = live.workspace() if in_workspace else live
    page.visit(proxy.url, id_of(place) if in_workspace else "")
    page.draw("LineString", HERE, THERE)

    def fail_to_save(method, properties, path="/items"):
        proxy.fault = Fault(method, path, how)
        page.type(properties)
        page.click("#save", then="Not confirmed")

    fail_to_save("POST", '{"name": "Mian", "typo": 1}')
    assert not page.find("#target").is_enabled()
    fail_to_save("POST", '{"name": "Mani"}')
    page.point_at(*YONDER).click().perform()
    # An insert that never arrived is withdrawn, so the correction is an insert too.
    fail_to_save("POST" if how == "refuse" else "PATCH", '{"name": "Man", "lanes": 1}')
    proxy.fault = None
    page.save('{"name": "Main"}')
    (stored,) = place.features("paths")
    assert stored["properties"] == {"name": "Main"} and len(stored["geometry"]["coordinates"]) == 3

    page.select(YONDER)
    # In a workspace, a change of only fields carries a receipt.
    method, path = ("POST", "/transactions") if in_workspace else ("PATCH", "/items")
    fail_to_save(method, '{"name": "Gone"}', path)
    proxy.fault = Fault("DELETE", "/items", how)
    page.click("#delete")
    if not in_workspace:
        page.answer(True)
    page.wait_for("#message", "Not confirmed")
    proxy.fault = None
    page.click("#delete")
    if not in_workspace:
        page.answer(True)
    page.wait_for("#message", "Deleted")
    assert place.features("paths") == []


def test_a_save_never_overwrites_what_came_after_the_lost_reply(live, proxy, page):
    page.visit(proxy.url)
    page.draw("Point", HERE)
    proxy.fault = Fault("POST", "/items", "lose")
    page.click("#save", then="Not confirmed")
    proxy.fault = None
    live.commit(update("paths", live.ids("paths")[0], name="theirs"))
    page.type('{"name": "mine"}')
    page.click("#save")
    wait_until(lambda: page.find("#save").is_enabled())
    assert page.find("#message.error") and page.resists_unloading()
    assert properties_in(live) == [{"name": "theirs"}]


BASE = {"name": "Old", "lanes": 1, "tags": {"a": 1, "b": 1}}


@pytest.mark.parametrize("answer", ["mine", "theirs"])
def test_a_card_shows_what_each_answer_lands(live, page, answer):
    # Mine and theirs. None deletes.
    edits = [
        ({"lanes": 2}, {"lanes": 3, "name": "New"}),
        ({"lanes": 2}, {"name": "New"}),
        ({"tags": {"a": 2}, "name": None}, {"tags": {"b": 2}, "name": "New"}),
        (None, {"name": "New"}),
        ({"lanes": 2}, None),
        ({}, {"name": "New"}),
    ]
    ids = live.add("roads", *(line(HERE, THERE, **BASE) for _ in edits))
    workspace = live.workspace()
    workspace.features("roads")
    for one, sides in zip(ids, edits, strict=True):
        for place, edit in zip((workspace, live), sides, strict=True):
            if edit != {}:
                place.commit(delete("roads", one) if edit is None else update("roads", one, **edit))

    page.visit(live.url, id_of(workspace))
    page.click("#commit", then=f"Clashes: {len(edits)}")
    page.click(f"#all-{answer}")
    promised = {}
    for card in page.browser.find_elements("css selector", ".clash"):
        title, rows = page.chosen_column(card)
        assert title == card.find_element("css selector", "option:checked").text
        properties = {
            **BASE,
            **{
                name: None if text == "—" else json.loads(text) for name, text in rows.items() if name in BASE
            },
        }
        if rows.get("exists") != "no":
            promised[card.text.split()[1]] = {
                name: value for name, value in properties.items() if value is not None
            }
    page.click("#rebase", then="No clashes")
    page.click("#commit", then="Committed")
    assert {one["id"]: one["properties"] for one in live.features("roads")} == promised
    assert promised[ids[1]] == {**BASE, "name": "New", "lanes": 2 if answer == "mine" else 1}


def test_a_card_follows_a_save_that_is_made_after_the_listing(live, page):
    (road,) = live.add("roads", point(*HERE, lanes=1))
    workspace = live.workspace()
    workspace.commit(update("roads", road, lanes=2))
    live.commit(update("roads", road, lanes=3))
    page.visit(live.url, id_of(workspace))
    page.wait_for("#shown", "1 feature")
    page.click("#check", then="Clashes: 1")
    page.click("#all-theirs")
    page.select(HERE)
    page.save('{"lanes": 4}')
    assert "lanes 1 4 3" in page.find(".clash").text and page.value(".clash select") == ""
