"""Unsaved edits meet a colleague's as docs/guides/pieces.md says, where either side has split or joined."""

from service import Service

from qgis_plugin.desk import answer, panel, press, until, workspace
from qgis_plugin.editing import edit, refused, save, set_value, split
from qgis_plugin.roads import Roads, road, shape

A, B = [(0, 0), (400, 0)], [(400, 0), (800, 0)]
WEST, EAST, BENT = [(0, 0), (300, 0)], [(300, 0), (400, 0)], [(300, 0), (350, 2), (400, 0)]
WHOLE = [(0, 0), (400, 0), (800, 0)]


def begin(cluster, limit_of_b=50):
    roads = Roads(Service(cluster.url), road(*A, name="a", limit=50), road(*B, name="b", limit=limit_of_b))
    layer = roads.layer()
    return roads, layer, edit(layer)


def reshaping(id, vertices):
    return {"op": "update", "id": id, "patch": {"geometry": road(*vertices)["geometry"]}}


def piece(vertices, limit=50):
    return {"op": "insert", "feature": road(*vertices, name="a", limit=limit)}


def keep(layer, whose):
    """It gives the questions."""
    refused(layer)
    findings = panel().refused.findings
    answer(
        panel().refused,
        *(f"Keep {whose}" if "Keep theirs" in one.choices else "Keep mine" for one in findings),
    )
    press("Save again")
    assert not layer.isModified(), layer.commitErrors()
    return " ".join(one.text for one in findings)


def test_my_value_reaches_a_piece_of_theirs_that_has_moved(cluster):
    for is_in_workspace in (False, True):
        roads, layer, numbers = begin(cluster)
        if is_in_workspace:
            press("New…", "Moved")
        set_value(layer, numbers["a"], limit=30)
        _, id = roads.commit(reshaping(roads.ids["a"], WEST), piece(EAST), workspace=workspace())
        roads.commit(reshaping(id, BENT), workspace=workspace())
        keep(layer, "mine")
        assert roads.stored("limit", workspace=workspace()) == [
            ("a", 30, WEST),
            ("a", 30, BENT),
            ("b", 50, B),
        ]


def test_my_value_replaces_a_third_on_their_piece_on_my_word(cluster):
    roads, layer, numbers = begin(cluster)
    set_value(layer, numbers["a"], limit=30)
    roads.commit(reshaping(roads.ids["a"], WEST), piece(EAST, 80))
    assert "drops limit = 80" in keep(layer, "mine")
    assert roads.stored("limit") == [("a", 30, WEST), ("a", 30, EAST), ("b", 50, B)]


def test_the_values_of_a_rival_split_are_named(cluster):
    for cut in (100, 280, 300.5):
        roads, layer, _ = begin(cluster)
        split(layer, cut)
        roads.commit(reshaping(roads.ids["a"], WEST), piece(EAST, 30))
        assert "drops limit = 30" in keep(layer, "mine")
        mine = [("a", 50, [(0, 0), (cut, 0)]), ("a", 50, [(cut, 0), (400, 0)]), ("b", 50, B)]
        assert roads.stored("limit") == sorted(mine, key=repr)


def test_my_value_brings_back_no_road_under_their_split_or_join(cluster):
    roads, layer, numbers = begin(cluster)
    set_value(layer, numbers["a"], limit=30)
    roads.commit({"op": "delete", "id": roads.ids["a"]}, piece(WEST), piece(EAST))
    assert "split or joined" in keep(layer, "mine")
    assert roads.stored("limit") == [("a", 30, WEST), ("a", 30, EAST), ("b", 50, B)]

    roads, layer, numbers = begin(cluster)
    set_value(layer, numbers["b"], limit=30)
    roads.commit({"op": "delete", "id": roads.ids["b"]}, reshaping(roads.ids["a"], WHOLE))
    assert "split or joined" in keep(layer, "mine")
    assert roads.stored("limit") == [("a", 30, WHOLE)]


def test_a_third_value_on_my_piece_is_asked_about(cluster):
    roads, layer, _ = begin(cluster)
    split(layer, 300)
    [number] = layer.editBuffer().addedFeatures()
    set_value(layer, number, limit=80)
    roads.change("a", limit=30)
    assert "both changed limit" in keep(layer, "mine")
    assert [row[1] for row in roads.stored("limit")] == [30, 80, 50]


def test_their_value_does_not_spread_over_my_join_unasked(cluster):
    for limit_of_b, whose, result in (
        (50, "mine", [("a", 30, WHOLE)]),  # No answer undoes their fix of the feature that stays.
        (50, "theirs", [("a", 30, A), ("b", 50, B)]),
        (30, "mine", [("a", 30, WHOLE)]),  # I may have meant to change b's stretch to 50.
    ):
        roads, layer, numbers = begin(cluster, limit_of_b)
        layer.changeGeometry(numbers["a"], shape(*WHOLE))
        layer.deleteFeature(numbers["b"])
        roads.change("a", limit=30)
        assert "both changed limit" in keep(layer, whose)
        assert roads.stored("limit") == result


def test_keeping_my_shape_takes_its_ground_back_from_their_join(cluster):
    detour = [(400, 0), (600, 9), (800, 0)]
    for is_in_workspace, edits_both in ((False, False), (False, True), (True, False)):
        roads, layer, numbers = begin(cluster)
        if is_in_workspace:
            press("New…", "Joined")
            edit(layer)
        layer.changeGeometry(numbers["b"], shape(*detour))
        if edits_both:
            set_value(layer, numbers["a"], limit=30)
        joining = {"op": "delete", "id": roads.ids["b"]}, reshaping(roads.ids["a"], WHOLE)
        roads.commit(*joining, workspace=workspace())
        keep(layer, "mine")
        assert roads.stored("limit", workspace=workspace()) == [
            ("a", 30 if edits_both else 50, A),
            ("b", 50, detour),
        ]


def test_their_join_with_a_road_that_i_never_saw_cannot_be_undone(cluster):
    roads = Roads(Service(cluster.url), road(*A, name="a"), road(*B, name="b"))
    layer = roads.layer()
    layer.setSubsetString("name = 'b'")
    view = layer.dataProvider().view
    layer.changeGeometry(edit(layer)["b"], shape((400, 0), (600, 9), (800, 0)))
    roads.commit({"op": "delete", "id": roads.ids["b"]}, reshaping(roads.ids["a"], WHOLE))
    view.seen.pop(view.numbers.of(roads.ids["a"]), None)
    list(view.get([roads.ids["a"]], None))  # Only as it is after the join.
    assert "cannot be kept" in refused(layer)
    assert panel().refused.findings[0].choices == ("Keep theirs",)
    keep(layer, "theirs")
    assert roads.stored() == [("a", WHOLE)]


def test_my_value_reaches_a_moved_piece_without_any_history(cluster):
    roads, layer, numbers = begin(cluster)
    set_value(layer, numbers["a"], limit=30)
    _, id = roads.commit(reshaping(roads.ids["a"], WEST), piece(EAST))
    roads.commit(reshaping(id, BENT))
    roads.change("a", lanes=2)
    link = layer.dataProvider().view.site.link
    link.history = lambda *names: []
    keep(layer, "mine")
    del link.history
    assert [row[1] for row in roads.stored("limit")] == [30, 30, 50]


def test_a_piece_keeps_the_old_value_that_was_typed_over_a_colleagues(cluster):
    roads, layer, numbers = begin(cluster)
    roads.change("a", limit=30)
    until(lambda: layer.getFeature(numbers["a"])["limit"] == 30)
    split(layer, 100)
    split(layer, 50)
    number = max(
        layer.editBuffer().addedFeatures(), key=lambda one: layer.getFeature(one).geometry().length()
    )
    typed = layer.getFeature(number).geometry().length()
    set_value(layer, number, limit=50)
    save(layer)
    lengths = [
        (limit, line[-1][0] - line[0][0]) for name, limit, line in roads.stored("limit") if name == "a"
    ]
    assert [one for one in lengths if one[0] != 30] == [(50, typed)] and len(lengths) == 3


def test_a_clash_lists_all_its_pieces(cluster):
    for is_in_workspace in (False, True):
        roads, layer, numbers = begin(cluster)
        if is_in_workspace:
            press("New…", "Listed")
        set_value(layer, numbers["a"], limit=30)
        if is_in_workspace:
            save(layer)
        pieces = piece([(300, 0), (350, 0)], 70), piece([(350, 0), (400, 0)], 80)
        roads.commit(reshaping(roads.ids["a"], WEST), *pieces)
        tab = panel().clashes if is_in_workspace else panel().refused
        until(lambda tab=tab: tab.findings) if is_in_workspace else refused(layer)
        model, limits = tab.list.model(), []
        whole = model.index(0, 0)
        assert model.rowCount() == 1 and tab.list.isExpanded(whole)
        for index in (whole, *(model.index(row, 0, whole) for row in range(model.rowCount(whole)))):
            tab.list.setCurrentIndex(index)
            names = [tab.table.verticalHeaderItem(row).text() for row in range(tab.table.rowCount())]
            limits.append(tab.table.item(names.index("limit"), 2).text())
            assert tab.chosen() == tab.findings
        assert sorted(limits) == ["50", "70", "80"]
        layer.rollBack()


def in_shared_workspace(cluster):
    """The road has been split there already, and the user has seen both pieces."""
    roads, layer, _ = begin(cluster)
    press("New…", "Shared")
    _, east = roads.commit(reshaping(roads.ids["a"], WEST), piece(EAST), workspace=workspace())
    layer.reload()
    return roads, layer, east, {one["varde_id"]: one.id() for one in layer.getFeatures()}


def test_a_piece_that_i_have_seen_in_a_workspace_is_not_taken_for_a_new_one(cluster):
    roads, layer, east, numbers = in_shared_workspace(cluster)
    mine, beyond = [(0, 0), (150, 9), (300, 0)], [(300, 0), (350, 5), (400, 0)]
    layer.changeGeometry(numbers[roads.ids["a"]], shape(*mine))
    set_value(layer, numbers[roads.ids["a"]], limit=30)
    roads.commit(
        reshaping(roads.ids["a"], [(0, 0), (9, 9), (300, 0)]), reshaping(east, beyond), workspace=workspace()
    )
    keep(layer, "mine")
    assert roads.stored("limit", workspace=workspace()) == [("a", 30, mine), ("a", 50, beyond), ("b", 50, B)]


def test_my_value_reaches_the_pieces_of_what_a_workspace_has_added(cluster):
    roads, layer, east, numbers = in_shared_workspace(cluster)
    near, far = [(300, 0), (340, 0)], [(340, 0), (400, 0)]
    set_value(layer, numbers[east], limit=30)
    roads.commit(reshaping(east, near), piece(far), workspace=workspace())
    keep(layer, "mine")
    stored = roads.stored("limit", workspace=workspace())
    assert stored == [("a", 30, near), ("a", 30, far), ("a", 50, WEST), ("b", 50, B)]

    [new] = roads.commit(piece([(0, 50), (400, 50)]), workspace=workspace())
    layer.reload()
    set_value(layer, next(layer.getFeatures(f"varde_id = '{new}'")).id(), limit=80)
    roads.commit(reshaping(new, [(0, 50), (100, 50)]), piece([(100, 50), (400, 50)]), workspace=workspace())
    keep(layer, "mine")
    assert [row[1] for row in roads.stored("limit", workspace=workspace())] == [30, 30, 50, 80, 80, 50]


def test_my_value_reaches_a_piece_that_came_in_a_request_of_its_own(cluster):
    for order in (1, -1):
        roads, layer, numbers = begin(cluster)
        press("New…", "One by one")
        set_value(layer, numbers["a"], limit=30)
        for write in (reshaping(roads.ids["a"], WEST), piece(EAST))[::order]:
            roads.commit(write, workspace=workspace())
        keep(layer, "mine")
        assert [row[1] for row in roads.stored("limit", workspace=workspace())] == [30, 30, 50]
        press("Discard…")
