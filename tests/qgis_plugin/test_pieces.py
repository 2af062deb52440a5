"""Unsaved edits meet a colleague's as docs/guides/pieces.md says, where either side has split or joined."""

from service import Service

from qgis_plugin.desk import (
    Roads,
    answer,
    edit,
    panel,
    press,
    refused,
    road,
    save,
    set_value,
    shape,
    split,
    workspace,
)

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
    answer(panel().refused, *(f"Keep {whose}" if len(one.choices) > 1 else "Keep mine" for one in findings))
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


def test_the_values_of_a_rival_split_are_taken_or_named(cluster):
    for cut, limit in ((100, 50), (280, 30)):
        roads, layer, _ = begin(cluster)
        split(layer, cut)
        roads.commit(reshaping(roads.ids["a"], WEST), piece(EAST, 30))
        assert ("drops limit = 30" in keep(layer, "mine")) == (limit != 30)
        mine = [("a", 50, [(0, 0), (cut, 0)]), ("a", limit, [(cut, 0), (400, 0)]), ("b", 50, B)]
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
        (50, "mine", [("a", 50, WHOLE)]),
        (50, "theirs", [("a", 30, A), ("b", 50, B)]),
        (30, None, [("a", 30, WHOLE)]),
    ):
        roads, layer, numbers = begin(cluster, limit_of_b)
        layer.changeGeometry(numbers["a"], shape(*WHOLE))
        layer.deleteFeature(numbers["b"])
        roads.change("a", limit=30)
        if whose:
            assert "both changed limit" in keep(layer, whose)
        else:
            save(layer)
        assert roads.stored("limit") == result
