"""The map page writes only under the name that it shows, and is true about co-editors and approval."""

import base64

import pytest
from cluster import wait_until
from service import delete, insert, line, point, update

from map_page.test_map_grounds import ABOVE, split
from map_page.test_map_review import office  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, YONDER, id_of, properties_in  # noqa: E402


@pytest.fixture
def client(office):  # noqa: F811
    office[0]("root").collection(id="paths")
    return office[0]


@pytest.fixture
def sign_in(office):  # noqa: F811
    return office[1]


def test_nothing_is_sent_once_the_browser_is_signed_in_as_another(client, sign_in, page):
    sign_in("kari")
    page.draw("Point", HERE)
    page.type('{"secret": 1}')
    # The sign-in changes just as the write leaves, so that no check by the page alone would do.
    page.browser.execute_script(
        """const [send, Authorization] = [fetch, arguments[0]];
        let isOther = false;
        window.fetch = (url, options) => {
          isOther ||= options.method === "POST";
          const headers = { ...options.headers, ...(isOther && { Authorization }) };
          return send(url, { ...options, headers });
        }""",
        "Basic " + base64.b64encode(":".join(client("ola").http.auth).encode()).decode(),
    )
    page.click("#save")
    page.wait_for("body", "now signed in as ola")
    assert client("root").ids("paths") == [] and page.texts("#properties, #account") == []


def test_a_drawing_goes_into_the_workspace_that_approval_needs(client, sign_in, page):
    client("root").call("PATCH", "/collections/paths", 200, json={"requireApproval": True})
    sign_in("kari")
    page.draw("Point", HERE)
    page.type('{"n": 1}')
    page.click("#save", then="requires approval")
    page.browser.execute_script("arguments[0].value = 'n'.repeat(5000)", page.find("#open input"))
    page.click("#open button", then="still on the live map")
    page.find("#open input").clear()
    page.find("#open input").send_keys("mine")
    page.click("#open button", then="private")
    page.click("#save", then="Saved")
    assert properties_in(client("kari", page.value("#workspace"))) == [{"n": 1}]


def test_a_change_goes_into_a_new_workspace_too(own_map, page):
    own_map.add("paths", point(*HERE, n=1))
    page.visit(own_map.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    page.type('{"n": 2}')
    page.find("#open input").send_keys("mine")
    page.click("#open button", then="private")
    page.click("#save", then="Saved")
    assert properties_in(own_map) == [{"n": 1}]
    page.click("#commit", then="Committed")
    assert properties_in(own_map) == [{"n": 2}]


def test_a_save_stays_in_doubt_while_its_collection_is_hidden(client, sign_in, page):
    def grant(*collections):
        client("root").call("PUT", "/groups/field", 204, json={"role": "editor", "collections": collections})

    grant("paths")
    sign_in("kari", groups=["field"])
    page.draw("Point", HERE)
    page.lose_reply("POST", "/items")
    page.click("#save", then="Not confirmed")
    grant("roads")
    page.click("#save", then="no collection")
    assert "Not confirmed" in page.find("#message").text
    grant("paths")
    page.click("#save", then="Saved")
    assert len(client("root").ids("paths")) == 1


def test_commit_and_discard_tell_of_a_co_editors_changes(client, sign_in, page):
    workspace = id_of(client("kari").workspace(editors=["ola"]))
    client("kari", workspace).add("paths", point(*HERE))
    sign_in("kari", workspace)
    page.click("#show-changes")
    page.wait_for("#change-count", "1 added")
    client("ola", workspace).add("paths", point(*THERE), point(*THERE))
    page.click("#commit", then="Not committed")
    assert page.texts("#change-count") == ["3 added"] and client("root").ids("paths") == []
    page.click("#discard")
    assert "also those by ola" in page.answer(yes=False)
    page.click("#commit", then="Committed")


def test_a_co_editor_can_edit_but_not_share_or_discard(client, sign_in, page):
    workspace = id_of(client("kari").workspace(editors=["ola"]))
    sign_in("ola", workspace)
    page.wait_for("#shared", "Owned by kari")
    assert not page.find("#share").is_displayed() and not page.find("#discard").is_displayed()
    page.draw("Point", HERE)
    page.click("#save", then="Saved")
    page.click("#commit", then="Committed")


def test_all_authors_are_named(client, sign_in, page):
    (id,) = client("kari").add("paths", point(*HERE))
    workspace = id_of(client("kari").workspace(editors=["ola"]))
    client("kari", workspace).commit(update("paths", id, a=1))
    client("ola", workspace).commit(update("paths", id, b=2))
    sign_in("kari", workspace)
    page.click("#show-changes")
    page.wait_for("#changes", "by kari, ola")
    page.click("#commit", then="Committed")
    page.find("#place").send_keys(f"paths/{id}\n")
    page.wait_for("#versions", "by ola, kari")


def test_unsharing_names_the_editors_who_stay(client, sign_in, page):
    sign_in("kari", id_of(client("kari").workspace(editors=["ola"])))
    page.wait_for("#shared", "can be edited by ola")
    page.click("#share button", then="can be edited by ola")


@pytest.fixture
def reviewed(client, sign_in, page):
    """Kari's workspace, which Ola has on the page."""
    workspace = id_of(client("kari").workspace(reviewers=["ola"]))
    client("kari", workspace).add("paths", point(*HERE))
    sign_in("ola", workspace)
    wait_until(page.find("#approve").is_displayed)
    return client("kari", workspace)


def test_a_reviewer_sees_an_approval_and_a_workspace_end(reviewed, page):
    page.click("#approve", then="Approved")
    reviewed.add("paths", point(*THERE))
    page.wait_for("#change-panel", "has changed since this list")
    wait_until(lambda: not page.find("#approval").is_displayed())
    reviewed.call("PATCH", "", 200, json={"reviewers": []})
    page.wait_for("#message", "not shared with you")
    assert not page.find("#change-panel").is_displayed()


def test_a_repeated_approval_that_has_ended_is_not_called_one(reviewed, page):
    page.lose_reply("POST", "/approval")
    page.click("#approve", then="did not answer")
    reviewed.add("paths", point(*THERE))
    page.click("#approve", then="Not approved")
    assert "approvedBy" not in reviewed.get("")


@pytest.mark.parametrize("work", ["renamed", "moved", "drawn", "copied"])
def test_keep_theirs_shows_a_co_editors_part_and_doubles_no_road(client, sign_in, page, work):
    client("root").collection(id="roads")
    [road] = client("root").add("roads", line(HERE, YONDER, name="Main"))
    workspace = id_of(client("kari").workspace(editors=["ola"]))
    sign_in("kari", workspace)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    split(page)
    ola = client("ola", workspace)
    [part] = set(ola.ids("roads", track="false")) - {road}
    etag = ola.call("GET", f"/collections/roads/items/{part}?track=false", 200).headers["ETag"]
    path = ola.item("roads", part, track="false")["geometry"]["coordinates"]
    made = line(
        *path, *[ABOVE] * (work in ("moved", "drawn")), name="Main" if work in ("moved", "copied") else "Path"
    )
    content = {key: made[key] for key in ("geometry", "properties")}
    if work in ("renamed", "moved"):
        ola.commit(update("roads", part) | {"patch": content, "ifMatch": etag})
    else:
        ola.commit(delete("roads", part) | {"ifMatch": etag})
        ola.add("roads", made)
    client("root").commit(update("roads", road, lanes=2))
    page.click("#check", then="Clashes: 1")
    [card] = page.texts("#clashes")
    page.click("#all-theirs")
    page.click("#rebase", then="No clashes")
    is_own_line = work == "drawn"  # Most of it is off the road.
    assert len(ola.ids("roads", track="false")) == 1 + is_own_line
    assert is_own_line or ("other part by ola" in card and content["properties"]["name"] in card)


@pytest.fixture
def shared_road(client):
    """Kari's workspace, in which Ola may edit, and a road there that clashes once it is changed."""

    def make(*vertices):
        client("root").collection(id="roads")
        [road] = client("root").add("roads", line(*vertices, name="Main"))
        workspace = id_of(client("kari").workspace(editors=["ola"]))
        client("root").commit(update("roads", road, lanes=2))
        return workspace, road

    return make


def reshaping(editor, id, *vertices):
    etag = editor.call("GET", f"/collections/roads/items/{id}?track=false", 200).headers["ETag"]
    return update("roads", id) | {"patch": {"geometry": line(*vertices)["geometry"]}, "ifMatch": etag}


def paths_after_keeping_theirs(page, editor, road):
    page.click("#check", then="Clashes: 1")
    page.click("#all-theirs")
    page.click("#rebase", then="No clashes")
    others = [one for one in editor.features("roads", track="false") if one["id"] != road]
    return [[tuple(vertex) for vertex in one["geometry"]["coordinates"]] for one in others]


@pytest.mark.parametrize("name", ["Path", "Main"])
def test_keep_theirs_leaves_a_piece_of_a_co_editors_line(client, sign_in, page, shared_road, name):
    """Unless it has the road's name too, which makes it a piece of the road."""
    workspace, road = shared_road(HERE, YONDER)
    kari, ola = client("kari", workspace), client("ola", workspace)
    first, second = (9.518, HERE[1]), (9.522, HERE[1])
    kari.commit(reshaping(kari, road, HERE, first))
    [part] = ola.add("roads", line(first, YONDER, THERE, name=name))
    kari.commit(reshaping(kari, part, first, second), insert("roads", line(second, YONDER, THERE, name=name)))
    sign_in("kari", workspace)
    page.wait_for("#shown", "3 features")
    left = paths_after_keeping_theirs(page, ola, road)
    assert left == ([[second, YONDER, THERE]] if name == "Path" else [])


@pytest.mark.parametrize("rise", [0, 14])
def test_keep_theirs_leaves_a_line_that_runs_well_above_the_road(client, sign_in, page, shared_road, rise):
    workspace, road = shared_road((*HERE, 10), (*YONDER, 20))
    kari, ola = client("kari", workspace), client("ola", workspace)
    first, second, last = (9.518, HERE[1], 13), (9.522, HERE[1], 17), (*YONDER, 20 + rise)
    start = (*second[:2], 17 + rise)
    kari.commit(reshaping(kari, road, (*HERE, 10), first))
    ola.add("roads", line(first, second, name="Main"), line(start, last, name="Main"))
    sign_in("kari", workspace)
    page.wait_for("#shown", "3 features")
    assert paths_after_keeping_theirs(page, ola, road) == ([[start, last]] if rise else [])


def test_a_flat_copy_of_a_line_with_heights_goes(client, sign_in, page, shared_road):
    workspace, road = shared_road((*HERE, 10), (*YONDER, 20))
    kari, ola = client("kari", workspace), client("ola", workspace)
    cut = (9.518, HERE[1])
    kari.commit(reshaping(kari, road, HERE, cut))
    ola.add("roads", line(cut, YONDER, name="Main"))
    sign_in("kari", workspace)
    page.wait_for("#shown", "2 features")
    assert paths_after_keeping_theirs(page, ola, road) == []
