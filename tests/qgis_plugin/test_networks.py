"""Saves and landings under the rules of joints and references."""

from service import Service

from qgis_plugin.desk import answer, panel, press, until, workspace
from qgis_plugin.editing import draw, edit, refused, save, set_value, split
from qgis_plugin.roads import Roads, road, shape

A, B, C = [(0, 0), (400, 0)], [(400, 0), (400, 300)], [(400, 0), (700, 0)]
TORN = [(0, 0), (390, 9)]


def network(cluster, *others):
    roads = Roads(Service(cluster.url), road(*A, name="a"), road(*B, name="b"), road(*C, name="c"))
    rules = {"enforce": True, "joints": [roads.name, *(one.name for one in others)]}
    roads.live.call("PATCH", f"/collections/{roads.name}", 200, json=rules)
    return roads


def signs_on(roads, on_delete):
    references = {"road": {"collection": roads.name, "onDelete": on_delete}}
    return Roads(roads.live, road((9, 9), (9, 19), name="stop", road=roads.ids["b"]), references=references)


def test_edits_that_keep_the_network_whole_need_no_answer(cluster):
    for is_in_workspace in (False, True):
        roads = network(cluster)
        layer = roads.layer()
        if is_in_workspace:
            press("New…", "Whole")
        numbers = edit(layer)
        for name, vertices in (("a", [A[0], (410, 5)]), ("b", [(410, 5), B[1]]), ("c", [(410, 5), C[1]])):
            layer.changeGeometry(numbers[name], shape(*vertices))
        save(layer)
        split(layer, 600)
        draw(layer, shape(B[1], (400, 500)), name="d")
        save(layer)
        layer.deleteFeature(edit(layer)["d"])
        save(layer)
        if is_in_workspace:
            press("Land…")
        assert not workspace() and [name for name, _ in roads.stored()] == ["a", "b", "c", "c"]


def test_a_save_that_tears_a_junction_shows_it_and_can_part_its_ends(cluster):
    roads = network(cluster)
    layer = roads.layer()
    layer.changeGeometry(edit(layer)["a"], shape(*TORN))
    assert "token" not in (reason := refused(layer)) and "choose Part the ends" in reason
    [finding] = panel().refused.findings
    assert finding.id == roads.ids["a"] and finding.pieces[0].text == "The junction"
    assert finding.text.startswith("Its end leaves")
    assert {one.id for one in finding.pieces[1:]} == set(roads.ids.values())
    assert not panel().buttons["Save again"].isEnabled() and panel().buttons["Land again…"].isHidden()
    answer(panel().refused, "Part the ends")
    press("Save again")
    assert roads.stored()[0] == ("a", TORN)


def test_a_landing_parts_just_the_ends_that_were_shown(cluster):
    roads = network(cluster)
    layer = roads.layer()
    press("New…", "A gap")
    layer.changeGeometry(edit(layer)["a"], shape(*TORN))
    save(layer)
    press("Land…")
    assert "Nothing has landed" in panel().refused.note.text() and panel().buttons["Save again"].isHidden()
    assert not panel().buttons["Land again…"].isEnabled()
    answer(panel().refused, "Part the ends")
    [newer] = roads.add(road((400, 0), (400, -300), name="d"))
    until(lambda: panel().clashes.findings)
    press("Rebase")
    press("Land…")
    [finding] = panel().refused.findings
    assert newer in [one.id for one in finding.pieces] and not panel().refused.is_answered
    answer(panel().refused, "Part the ends")
    assert "whose ends you part: 1" in press("Land again…")
    assert not workspace() and roads.stored()[0] == ("a", TORN) and not panel().refused.findings


def test_a_save_has_seen_only_what_was_there_when_the_layer_was_drawn(cluster):
    """No layer shows the ferries, so only the server can know of them."""
    ferries = Roads(Service(cluster.url))
    roads = network(cluster, ferries)
    ferries.add(road(C[1], (900, 0), name="old"))
    layer = roads.layer()
    layer.deleteFeature(edit(layer)["c"])
    save(layer)
    layer.deleteFeature(edit(layer)["b"])
    [ferry] = ferries.add(road(B[1], (400, 900), name="new"))
    assert "may have been attached since" in refused(layer)
    [shown] = [one for one in panel().refused.findings[0].pieces if one.id == ferry]
    assert shown.sides["On the map"]["properties"]["name"] == "new" and len(roads.stored()) == 2


def test_an_edit_that_comes_along_to_a_newer_workspace_has_seen_no_more(cluster):
    ferries = Roads(Service(cluster.url))
    roads = network(cluster, ferries)
    layer = roads.layer()
    layer.deleteFeature(edit(layer)["b"])
    ferries.add(road(B[1], (400, 900), name="new"))
    press("New…", "Newer")
    save(layer)
    press("Land…")
    assert "may have been attached since" in panel().refused.note.text() and len(roads.stored()) == 3


def test_a_cascade_is_shown_in_the_layer_and_among_the_changes(cluster):
    roads = network(cluster)
    signs = signs_on(roads, "cascade")
    posts, layer = signs.layer(), roads.layer()
    assert len(list(posts.getFeatures())) == 1
    press("New…", "Closed")
    layer.deleteFeature(edit(layer)["b"])
    save(layer)
    assert not list(posts.getFeatures())
    until(lambda: {one.collection for one in panel().changes.findings} == {roads.name, signs.name})
    press("Land…")
    assert len(roads.stored()) == 2 and signs.stored() == []


def test_a_landing_that_would_orphan_a_colleagues_sign_shows_it(cluster):
    roads = network(cluster)
    signs = signs_on(roads, "cascade")
    posts, layer = signs.layer(), roads.layer()
    press("New…", "Closed")
    layer.deleteFeature(edit(layer)["b"])
    save(layer)
    [newer] = signs.add(road((50, 50), (50, 60), name="yield", road=roads.ids["b"]))
    press("Land…")
    [finding] = panel().refused.findings
    assert finding.id == newer and finding.sides["On the map"]["properties"]["name"] == "yield"
    assert [one.id for one in finding.pieces] == [roads.ids["b"]]
    press("Rebase")
    set_value(posts, edit(posts)["yield"], road=roads.ids["a"])
    save(posts)
    press("Land…")
    assert not workspace() and [row[:2] for row in signs.stored("road")] == [("yield", roads.ids["a"])]


def test_a_sign_follows_a_road_that_is_merged_away(cluster):
    roads = network(cluster)
    signs = signs_on(roads, "refuse")
    layer = roads.layer()
    numbers = edit(layer)
    layer.deleteFeature(numbers["c"])
    layer.deleteFeature(numbers["b"])
    layer.changeGeometry(numbers["a"], shape(*A, B[1]))
    save(layer)
    assert signs.stored("road")[0][1] == roads.ids["a"]


def give_up_an_end_that_a_road_was_snapped_to(cluster, end, is_in_workspace):
    roads = network(cluster)
    layer = roads.layer()
    if is_in_workspace:
        press("New…", "A side road")
    numbers = edit(layer)
    if end == 600:
        split(layer, end)
    else:
        layer.changeGeometry(numbers["c"], shape(C[0], (end, 0)))
    draw(layer, shape((end, 0), (end, 200)), name="d")
    patch = {"geometry": road(C[0], (550, 80), C[1])["geometry"]}
    roads.commit({"op": "update", "id": roads.ids["c"], "patch": patch}, workspace=workspace())
    refused(layer)
    answer(panel().refused, "Keep theirs")
    press("Save again")
    if is_in_workspace:
        press("Land…")
    assert "d" not in dict(roads.stored())
    answer(panel().refused, "Part the ends")
    press("Land again…" if is_in_workspace else "Save again")
    assert "d" in dict(roads.stored())


def test_what_was_snapped_to_an_edit_that_is_given_up_does_not_land_loose(cluster):
    for end in (600, 800):
        give_up_an_end_that_a_road_was_snapped_to(cluster, end, is_in_workspace=False)


def test_nor_does_it_from_a_workspace(cluster):
    give_up_an_end_that_a_road_was_snapped_to(cluster, 600, is_in_workspace=True)


def test_a_deletion_asks_about_a_sign_that_a_colleague_has_just_put_on_the_road(cluster):
    for is_in_workspace in (False, True):
        roads = network(cluster)
        signs = signs_on(roads, "cascade")
        layer = roads.layer()
        layer.deleteFeature(edit(layer)["b"])
        [newer] = signs.add(road((50, 50), (50, 60), name="yield", road=roads.ids["b"]))
        if is_in_workspace:
            press("New…", "Newer")
        refused(layer)
        [finding] = panel().refused.findings
        assert finding.id == newer and finding.sides["Theirs"]["properties"]["name"] == "yield"
        answer(panel().refused, "Keep mine")
        press("Save again")
        assert not layer.isModified() and not signs.stored(workspace=workspace()), layer.commitErrors()


def test_a_save_of_only_a_reference_asks_if_its_road_has_been_split(cluster):
    roads = network(cluster)
    signs = signs_on(roads, "cascade")
    layer = signs.layer()
    set_value(layer, edit(layer)["stop"], road=roads.ids["a"])
    shortened = {"op": "update", "id": roads.ids["a"], "patch": {"geometry": road(A[0], (5, 0))["geometry"]}}
    roads.commit(shortened, {"op": "insert", "feature": road((5, 0), A[1], name="a")})
    refused(layer)
    assert signs.stored("road")[0][1] == roads.ids["b"]
