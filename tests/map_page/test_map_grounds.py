"""An edit on the map page depends on all that it was made from, and a split line's parts follow its clash."""

import pytest
from cluster import wait_until
from service import delete, insert, line, update

from map_page.test_map_slips import proxy  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, YONDER, Fault, id_of  # noqa: E402
from selenium.webdriver.common.keys import Keys  # noqa: E402

MIDDLE, FURTHER, ABOVE = (9.52, 47.135), (9.523, 47.135), (9.52, 47.14)


def reshape(id, *vertices):
    return {**update("roads", id), "patch": {"geometry": line(*vertices)["geometry"]}}


def split_live(own_map, id, **properties):
    own_map.commit(reshape(id, HERE, FURTHER), insert("roads", line(FURTHER, YONDER, **properties)))


def roads(place):
    """Each one's first and last longitude, and its properties."""
    found = [(one["geometry"]["coordinates"], one["properties"]) for one in place.features("roads")]
    spans = [(round(path[0][0], 3), round(path[-1][0], 3), properties) for path, properties in found]
    return sorted(spans, key=lambda span: span[:2])


def split(page, place=MIDDLE, then="Split in two"):
    page.click("#split", then="Click the line")
    page.point_at(*place).click().perform()
    page.wait_for("#message", then)


def land(page, answer):
    page.click(f"#all-{answer}")
    page.click("#rebase", then="No clashes")
    page.click("#commit", then="Committed")


@pytest.fixture
def road(own_map):
    return own_map.add("roads", line(HERE, YONDER, highway="track"))[0]


@pytest.fixture
def workspace(own_map, road, proxy, page):  # noqa: F811
    """The page is in it, with the road open."""
    opened = own_map.workspace()
    page.visit(proxy.url, id_of(opened))
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    return opened


@pytest.fixture
def live(road, proxy, page):  # noqa: F811
    page.visit(proxy.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)


def test_a_split_depends_on_the_fields_that_it_copies(own_map, road, workspace, page):
    own_map.commit(update("roads", road, highway="primary"))
    split(page)
    page.click("#commit", then="Clashes: 1")
    land(page, "mine")
    assert roads(own_map) == [(9.515, 9.52, {"highway": "primary"}), (9.52, 9.525, {"highway": "primary"})]


def test_a_field_depends_on_the_shape_that_it_was_meant_for(own_map, road, workspace, page):
    page.save('{"highway": "track", "maxspeed": 30}')
    split_live(own_map, road, highway="track")
    page.click("#commit", then="Clashes: 1")
    land(page, "mine")
    assert [properties["maxspeed"] for *_, properties in roads(own_map)] == [30, 30]


def test_a_field_does_not_depend_on_other_fields(own_map, road, workspace, page):
    page.save('{"highway": "track", "maxspeed": 30}')
    own_map.commit(update("roads", road, highway="primary"))
    page.click("#commit", then="Committed")
    assert roads(own_map) == [(9.515, 9.525, {"highway": "primary", "maxspeed": 30})]


def test_an_undo_reaches_a_part_that_was_split_off_since(own_map, road, page):
    commit = own_map.commit(update("roads", road, highway="wrong"))["commit"]
    split_live(own_map, road, highway="wrong")
    page.visit(own_map.url, own_map.post(f"/commits/{commit}/revert", status=201)["id"])
    page.click("#commit", then="Clashes: 1")
    land(page, "mine")
    assert [properties for *_, properties in roads(own_map)] == [{"highway": "track"}] * 2


@pytest.mark.parametrize(
    ("theirs", "answer", "spans"),
    [
        ("reshape", "theirs", [(9.515, 9.525)]),
        ("delete", "theirs", []),
        ("split", "theirs", [(9.515, 9.523), (9.523, 9.525)]),
        ("split", "mine", [(9.515, 9.52), (9.52, 9.525)]),
    ],
)
def test_an_answer_covers_every_part_of_a_split(own_map, road, workspace, page, theirs, answer, spans):
    split(page)
    cut = workspace.item("roads", road, track="false")["geometry"]["coordinates"][-1]
    (side_road,) = workspace.add("roads", line(cut, THERE, highway="track"))
    if theirs == "split":
        split_live(own_map, road, highway="track")
    else:
        own_map.commit(reshape(road, HERE, ABOVE, YONDER) if theirs == "reshape" else delete("roads", road))
    page.click("#commit", then="Clashes: 1")
    card = page.find(".clash").text
    land(page, answer)
    own_map.commit(delete("roads", side_road))
    assert [span[:2] for span in roads(own_map)] == spans and "my other part" in card


def test_the_parts_follow_a_rebase_whose_reply_was_lost(own_map, road, workspace, proxy, page):  # noqa: F811
    split(page)
    own_map.commit(delete("roads", road))
    page.click("#commit", then="Clashes: 1")
    page.click("#all-theirs")
    proxy.fault = Fault("POST", "/rebase", "lose")
    page.click("#rebase", then="did not answer")
    proxy.fault = None
    page.browser.refresh()
    page.wait_for("#shown", "feature")
    page.click("#commit", then="Committed")
    assert roads(own_map) == []


@pytest.mark.parametrize("how", ["refuse", "lose"])
def test_only_an_answer_that_arrived_outlasts_a_change_of_mind(own_map, road, page, proxy, how):  # noqa: F811
    edit = own_map.workspace()
    edit.commit(reshape(road, HERE, ABOVE, YONDER))
    split_live(own_map, road, highway="track")
    page.visit(proxy.url, id_of(edit))
    page.click("#commit", then="Clashes: 1")
    page.click("#all-mine")
    proxy.fault = Fault("POST", "/rebase", "lose" if how == "lose" else "refuse")
    page.click("#rebase", then="did not answer")
    proxy.fault = None
    page.click("#all-theirs")
    page.click("#rebase", then="answered already" if how == "lose" else "No clashes")
    page.click("#commit", then="Committed")
    assert [span[:2] for span in roads(own_map)] == (
        [(9.515, 9.523), (9.523, 9.525)] if how == "refuse" else [(9.515, 9.525)]
    )


def test_a_colleagues_value_on_a_part_that_goes_is_shown_as_contested(own_map, road, workspace, page):
    split(page)
    split_live(own_map, road, highway="track", maxspeed=30)
    page.click("#commit", then="Clashes: 1")
    card = page.find(".clash").text
    assert "their other part" in card and "maxspeed" in card and "You both changed" in card
    land(page, "mine")
    assert [span[:2] for span in roads(own_map)] == [(9.515, 9.52), (9.52, 9.525)]


def test_keep_both_gives_their_value_to_the_part_that_still_has_the_old_one(own_map, road, workspace, page):
    split(page)
    workspace.commit(update("roads", road, highway="primary"))
    own_map.commit(update("roads", road, highway="primary"))
    page.click("#commit", then="Clashes: 1")
    assert "fit together" in page.find(".clash").text
    land(page, "mine")
    assert [properties for *_, properties in roads(own_map)] == [{"highway": "primary"}] * 2


def test_an_answer_deletes_no_line_that_only_shares_a_stretch(own_map, road, workspace, page):
    split(page)
    (other,) = own_map.add("roads", line(HERE, (9.52, HERE[1]), THERE, highway="track"))
    own_map.commit(reshape(road, HERE, ABOVE, YONDER))
    page.click("#commit", then="Clashes: 1")
    land(page, "mine")
    own_map.item("roads", other)


@pytest.mark.parametrize("answer", ["mine", "theirs"])
def test_my_path_along_a_rerouted_road_is_no_part_of_it(own_map, road, workspace, page, answer):
    page.click("#close")
    path = {"highway": "footway"}
    workspace.commit(reshape(road, HERE, ABOVE, YONDER), insert("roads", line(HERE, MIDDLE, THERE, **path)))
    own_map.commit(reshape(road, HERE, FURTHER, YONDER))
    own_map.commit(update("roads", road, maxspeed=80))
    page.click("#commit", then="Clashes: 1")
    land(page, answer)
    assert [one["properties"] for one in own_map.features("roads") if one["id"] != road] == [path]


def test_their_path_along_a_rerouted_road_is_no_part_of_it(own_map, road, workspace, page):
    page.save('{"highway": "track", "maxspeed": 80}')
    own_map.commit(reshape(road, HERE, ABOVE, YONDER))
    (path,) = own_map.add("roads", line(YONDER, FURTHER, THERE, highway="footway"))
    page.click("#commit", then="Clashes: 1")
    land(page, "mine")
    assert own_map.item("roads", path)["properties"] == {"highway": "footway"}


@pytest.mark.parametrize("also", ["gave it a field", "deleted its first part"])
def test_keeping_mine_does_not_double_a_road_that_a_colleague_split(own_map, road, workspace, page, also):
    page.click("#close")
    workspace.commit(reshape(road, HERE, MIDDLE, YONDER))
    if also == "gave it a field":
        own_map.commit(update("roads", road, lit=True))
        split_live(own_map, road, highway="track", lit=True)
    else:
        split_live(own_map, road, highway="track")
        own_map.commit(delete("roads", road))
    page.click("#commit", then="Clashes: 1")
    land(page, "mine")
    assert [span[:2] for span in roads(own_map)] == [(9.515, 9.525)]


def test_keeping_mine_deletes_no_older_line_on_the_lost_stretch(own_map, road, page):
    (older,) = own_map.add("roads", line(FURTHER, YONDER, highway="track"))
    edit = own_map.workspace()
    edit.commit(reshape(road, HERE, ABOVE, YONDER))
    own_map.commit(reshape(road, HERE, FURTHER))
    page.visit(own_map.url, id_of(edit))
    page.click("#commit", then="Clashes: 1")
    land(page, "mine")
    own_map.item("roads", older)


def test_a_line_depends_on_the_vertex_that_it_snapped_to(own_map, road, workspace, page):
    page.draw("LineString", THERE, YONDER)
    page.click("#save", then="Saved")
    own_map.commit(reshape(road, HERE, FURTHER))
    page.click("#commit", then="Clashes: 1")


def test_a_vertex_that_has_moved_since_the_snap_refuses_the_save(own_map, road, live, page):
    page.draw("LineString", THERE, YONDER)
    own_map.commit(reshape(road, HERE, FURTHER))
    page.click("#save", then="no longer has the vertex")
    assert own_map.ids("paths") == []


@pytest.mark.parametrize("how", ["lose", "refuse"])
def test_a_snapped_drawing_that_is_corrected_is_stored_once(workspace, proxy, page, how):  # noqa: F811
    page.draw("LineString", THERE, YONDER)
    proxy.fault = Fault("POST", "/transactions|/items", how)
    page.click("#save", then="Not confirmed")
    proxy.fault = None
    page.save('{"n": 2}')
    assert [one["properties"] for one in workspace.features("paths")] == [{"n": 2}]


def test_the_page_follows_another_tab_in_its_workspace(own_map, road, workspace, page):
    page.click("#close")
    workspace.commit(reshape(road, HERE, ABOVE), insert("roads", line(ABOVE, THERE)))
    page.wait_for("#shown", "2 features")
    workspace.post("/commit")
    page.wait_for("#message", "This is the live map")


def test_escape_ends_splitting(own_map, live, page):
    page.click("#split", then="Click the line")
    page.find("#split").send_keys(Keys.ESCAPE)
    page.select(MIDDLE)
    assert len(roads(own_map)) == 1


def test_a_line_of_no_length_is_refused(own_map, live, page):
    own_map.add("paths", line(YONDER, THERE))
    page.wait_for("#shown", "2 features")
    page.point_at(*HERE).click_and_hold().perform()
    page.point_at(*YONDER).release().perform()
    page.click("#save", then="two different places")
    assert roads(own_map)[0][:2] == (9.515, 9.525)


@pytest.mark.parametrize(("how", "cut"), [("lose", 9.52), ("refuse", 9.523)])
def test_a_repeated_split_says_that_it_is_split(own_map, live, proxy, page, how, cut):  # noqa: F811
    proxy.fault = Fault("POST", "/transactions", how)
    split(page, then="Not confirmed")
    proxy.fault = None
    split(page, FURTHER)
    assert [span[:2] for span in roads(own_map)] == [(9.515, cut), (cut, 9.525)]


def test_a_click_during_a_split_does_not_open_the_whole_line_again(live, proxy, page):  # noqa: F811
    proxy.fault = Fault("POST", "/transactions", "delay")
    split(page, then="Sending")
    wait_until(lambda: proxy.hits)
    page.point_at(*MIDDLE).click().perform()
    wait_until(page.find("#feature").is_displayed)
    proxy.release.set()
    page.wait_for("#message", "Split in two")
    assert not page.find("#feature").is_displayed()


@pytest.mark.parametrize("what", ["changed", "deleted"])
def test_the_panel_says_what_became_of_its_feature(own_map, road, live, page, what):
    own_map.commit(update("roads", road, name="New") if what == "changed" else delete("roads", road))
    page.wait_for("#feature", f"was {what} after you opened it")


@pytest.mark.parametrize("in_another_browser", [False, True])
def test_a_part_that_was_moved_away_goes_with_its_line(own_map, road, workspace, page, in_another_browser):
    split(page)
    if in_another_browser:
        page.browser.execute_script("localStorage.removeItem('splits')")
    (part,) = set(workspace.ids("roads", track="false")) - {road}
    workspace.commit(reshape(part, ABOVE, THERE))
    own_map.commit(delete("roads", road))
    page.click("#commit", then="Clashes: 1")
    land(page, "theirs")
    assert own_map.ids("roads") == []


@pytest.mark.parametrize("twice", [False, True])
def test_undoing_a_shape_does_not_double_a_road_that_was_split_since(own_map, page, twice):
    (road,) = own_map.add("roads", line(HERE, FURTHER, YONDER))
    commit = own_map.commit(reshape(road, HERE, ABOVE, FURTHER, YONDER))["commit"]
    part = own_map.commit(reshape(road, HERE, ABOVE, FURTHER), insert("roads", line(FURTHER, YONDER)))["ids"][
        1
    ]
    if twice:
        cut = (9.524, 47.135)
        own_map.commit(reshape(part, FURTHER, cut), insert("roads", line(cut, YONDER)))
    page.visit(own_map.url, own_map.post(f"/commits/{commit}/revert", status=201)["id"])
    page.click("#commit", then="Clashes: 1")
    land(page, "mine")
    assert [span[:2] for span in roads(own_map)] == [(9.515, 9.525)]
