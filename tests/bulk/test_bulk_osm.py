"""Import stores each object of an OpenStreetMap file with all its tags, or names it."""

import pytest

from bulk import test_bulk_values
from bulk.test_bulk import exported, load

read, refused = test_bulk_values.read, test_bulk_values.refused

CORNERS = [[10, 60], [11, 60], [11, 61], [10, 61]]
NODES = "".join(f'<node id="{n}" lon="{x}" lat="{y}"/>' for n, (x, y) in enumerate(CORNERS, 1))


def tagged(tags):
    return "".join(f"<tag k='{key}' v='{value}'/>" for key, value in tags.items())


def way(id, nodes, marks="", **tags):
    return f"<way id='{id}' {marks}>" + "".join(f"<nd ref='{n}'/>" for n in nodes) + tagged(tags) + "</way>"


def relation(id, ways, **tags):
    members = "".join(f"<member type='way' ref='{one}' role='outer'/>" for one in ways)
    return f"<relation id='{id}'>{members}{tagged(tags)}</relation>"


def saved(folder, *objects):
    (folder / "t.osm").write_text(f'<?xml version="1.0"?>\n<osm version="0.6">\n{"".join(objects)}</osm>\n')
    return folder / "t.osm"


@pytest.mark.parametrize(("layer", "kept"), [("lines", "-4"), ("multilinestrings", "7")])
def test_an_osm_way_with_a_missing_node_is_not_straightened(cluster, tmp_path, layer, kept):
    text = "".join(f'<node id="{n}" lat="6{abs(n)}" lon="10"/>' for n in (-1, 3))
    for way, refs in ((-4, (-1, 3)), (5, (-1, 2, 3))):
        nodes = "".join(f'<nd ref="{ref}"/>' for ref in refs)
        text += f'<way id="{way}">{nodes}<tag k="highway" v="path"/></way>'
    for relation, way in ((7, -4), (8, 5)):
        member = f'<member type="way" ref="{way}" role=""/>'
        text += f'<relation id="{relation}">{member}<tag k="type" v="route"/></relation>'
    (tmp_path / "t.osm").write_text(f'<?xml version="1.0"?>\n<osm version="0.6">\n{text}</osm>\n')
    done = load(cluster, tmp_path.name, tmp_path / "t.osm", f"--layer={layer}", check=False)
    assert done.returncode == 1 and "nodes that the file lacks" in done.stderr
    assert [one["properties"]["osm_id"] for one in exported(cluster, tmp_path.name)] == [kept]


@pytest.mark.parametrize(
    ("layer", "flawed", "cause"),
    [
        ("lines", way(9, [1], highway="path"), "the way 9 has fewer than two nodes"),
        ("lines", way(9, [1, 77], highway="path"), "the way 9 has nodes that the file lacks"),
        ("multipolygons", way(9, [77, 78, 79, 77], building="yes"), "the way 9 has nodes that"),
        ("multipolygons", way(9, [1, 4]) + relation(3, [9], type="boundary"), "relation 3 is open"),
        ("multipolygons", way(9, [1, 4]) + relation(3, [5, 9], type="boundary"), "relation 3 is open"),
    ],
)
def test_what_has_no_whole_shape_is_refused_by_name(cluster, refused, tmp_path, layer, flawed, cause):
    sound = way(5, [1, 2, 3, 1]) + way(6, [1, 2], highway="path") + way(7, [1, 3, 4, 1], building="yes")
    assert cause in refused(saved(tmp_path, NODES, sound, flawed), f"--layer={layer}")
    assert len(exported(cluster, tmp_path.name)) == 1


@pytest.mark.parametrize(
    ("layer", "kind", "ways"), [("multipolygons", "boundary", [5, 77]), ("multilinestrings", "route", [77])]
)
def test_a_relation_beyond_an_extract_keeps_its_tags(read, tmp_path, layer, kind, ways):
    beyond = relation(3, ways, type=kind, name="Tirol", motto='"a"')
    [one] = read(saved(tmp_path, NODES, way(5, [1, 2]), beyond), f"--layer={layer}")
    tags = {"osm_id": "3", "type": kind, "name": "Tirol", "other_tags": r'"motto"=>"\"a\""'}
    assert (one["geometry"], one["properties"]) == (None, tags)


def test_the_way_of_an_area_keeps_its_tags(read, tmp_path):
    ways = [way(5, [1, 2, 3, 1], leisure="pitch", name="Arena"), way(6, [1, 3, 4, 1], area="yes", note="dry")]
    ways += [way(7, [2, 3, 4, 2], building="yes")]
    relations = relation(1, [5], type="multipolygon", leisure="pitch"), relation(2, [7], type="multipolygon")
    found = read(saved(tmp_path, NODES, *ways, *relations), "--layer=multipolygons")
    assert sorted((one["properties"] for one in found), key=lambda tags: sorted(tags.items())) == [
        {"osm_id": "2", "type": "multipolygon", "building": "yes"},
        {"osm_way_id": "5", "leisure": "pitch", "name": "Arena"},
        {"osm_id": "1", "type": "multipolygon", "leisure": "pitch"},
        {"osm_way_id": "6", "other_tags": '"area"=>"yes","note"=>"dry"'},
    ]
    [arena] = [one for one in found if "name" in one["properties"]]
    assert arena["geometry"]["coordinates"] == [[[*CORNERS[:3], CORNERS[0]]]]


def test_members_may_follow_what_they_belong_to(read, tmp_path):
    asked = way(7, [1, 2, 3, 1], natural="water") + relation(3, [5, 6], type="multipolygon", natural="wood")
    members = NODES + way(5, [1, 2, 3]) + way(6, [3, 4, 1]) + way(7, [1, 2, 3, 1])
    found = read(saved(tmp_path, asked, members), "--layer=multipolygons")
    sizes = {one["properties"]["natural"]: len(one["geometry"]["coordinates"][0][0]) for one in found}
    assert sizes == {"water": 4, "wood": 5}


def test_what_an_editor_has_deleted_is_not_stored(read, tmp_path):
    marks = ["action='delete'", "visible='false'", "action='modify'"]
    ways = [way(id, [1, 2], mark, highway="path") for id, mark in enumerate(marks, 1)]
    [one] = read(saved(tmp_path, NODES, *ways), "--layer=lines")
    assert one["properties"]["osm_id"] == "3"
