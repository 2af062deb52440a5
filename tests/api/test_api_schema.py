"""The schema is true of the whole collection: against a model, and as real GDAL reads it."""

import json
import random
import subprocess

import pytest
from service import Service, delete, feature, insert, line, point, update


def described(service, collection, path="schema"):
    fields = service.get(f"/collections/{collection}/{path}")["properties"]
    return {name: field.get("type") or field["format"] for name, field in fields.items()}


def model(features):
    """The narrowest types that hold what a search returns."""
    names = {bool: "boolean", int: "integer", float: "number", str: "string", dict: "object", list: "array"}
    types = {}
    for one in features:
        for name, value in (one["properties"] or {}).items():
            types.setdefault(name, set()).update([] if value is None else [names[type(value)]])
    fields = {
        name: "number" if kinds == {"integer", "number"} else kinds.pop() if len(kinds) == 1 else "string"
        for name, kinds in types.items()
    }
    shapes = {one["geometry"]["type"].lower() for one in features if one["geometry"]}
    return {"geometry": f"geometry-{shapes.pop() if len(shapes) == 1 else 'any'}", **fields}


def assert_schema_is_true(service, collection):
    expected = model(service.features(collection, track="false"))
    assert described(service, collection) == described(service, collection, "queryables") == expected


def row_of_points(count, **properties):
    return [point(10 + number / 1000, 60, **properties) for number in range(count)]


@pytest.mark.parametrize("ids", ["server", "client"])
def test_it_follows_every_write_and_workspace(make_cluster, ids):
    cluster = make_cluster(nodes=3, shard_features=300, copy_bytes="1KB")
    chance, numbers = random.Random(ids), iter(range(10**6))
    live = Service(cluster.url)
    roads = live.collection(ids=ids)
    live.add(roads, *({**new, "id": next(numbers)} for new in row_of_points(1500, lanes=2)))

    def write(service):
        values = [1, 2.6, "n/a", True, None, {"a": 1}, [1], 2**40]
        change = {chance.choice(["lanes", "a", "b", 'c"\n']): chance.choice(values)}
        present = service.features(roads, track="false")
        odd = [one["id"] for one in present if one["properties"] != {"lanes": 2}]
        x = chance.uniform(10, 11.5)
        long = line(*([10 + step / 300, 60 + chance.random()] for step in range(400)), **change)
        new = chance.choice([point(x, 60, **change), feature(None, **change), long])
        plain = {"op": "replace", "collection": roads, "feature": point(x, 60, lanes=2)}
        choices = [
            [insert(roads, {**new, "id": next(numbers)})],
            [update(roads, one["id"], **change) for one in chance.sample(present, chance.choice([1, 200]))],
            [delete(roads, id) for id in odd[:50]],
            [{**plain, "id": id} for id in odd[chance.choice([0, 1]) :]],
        ]
        service.commit(*chance.choice([writes for writes in choices if writes]))

    for round in range(6):
        edit = live.workspace()
        for _ in range(8):
            write(chance.choice([live, edit]))
            assert_schema_is_true(Service(chance.choice(cluster.nodes).url), roads)
            assert_schema_is_true(edit, roads)
        assert edit.get("/dependencies")["dependencies"] == []
        while edit.call("POST", "/commit", None).status_code == 409:
            edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"], "others": "mine"})
            assert_schema_is_true(edit, roads)
        assert described(live, roads) == model(live.features(roads))
        if round == 3:
            cluster.down()
            cluster.up()
    assert len(cluster.status()["shards"]) > 3


def test_a_large_workspace_counts_as_soon_as_it_has_landed(live, roads):
    ids = live.add(roads, *row_of_points(6000, width=2, old=True))
    edit = live.workspace()
    edit.commit(*(update(roads, id, old=None) for id in ids), update(roads, ids[-1], width=2.6))
    before, after = {"width": "integer", "old": "boolean"}, {"width": "number"}
    assert described(edit, roads) == {"geometry": "geometry-point", **after}
    assert described(live, roads) == {"geometry": "geometry-point", **before}
    edit.post("/commit")
    assert described(live, roads) == {"geometry": "geometry-point", **after}


@pytest.mark.parametrize(
    ("declared", "values", "expected"),
    [
        ({"type": "integer", "title": "Lanes"}, [1, 2.6], {"type": "number", "title": "Lanes"}),
        ({"type": "integer"}, [1, "n/a"], {"type": "string"}),
        ({"type": "number", "minimum": 0}, [1, None], {"type": "number", "minimum": 0}),
        ({"type": "string"}, [1], {"type": "string"}),
        ({"type": "boolean"}, [], {"type": "boolean"}),
        ({"title": "Lanes"}, [1], {"type": "integer", "title": "Lanes"}),
        ({"type": "string", "format": "date"}, ["2024-02-29"], {"type": "string", "format": "date"}),
        ({"type": "string", "format": "date"}, ["2023-02-29"], {"type": "string"}),
        ({"type": "string", "format": "date"}, ["2024-02-29T10:00:00Z"], {"type": "string"}),
        (
            {"type": "string", "format": "date-time"},
            ["2024-02-29T10:00:00Z", "2024-02-29T10:00:00.25+01:00"],
            {"type": "string", "format": "date-time"},
        ),
        ({"type": "string", "format": "date-time"}, ["2024-02-29T25:00:00Z"], {"type": "string"}),
        (
            {"type": "array", "items": {"type": "integer"}},
            [[1], [], [2.6]],
            {"type": "array", "items": {"type": "number"}},
        ),
        (None, ["2024-02-29"], {"type": "string"}),
        (None, [2**60 + 1, 0.5], {"type": "string"}),
        (None, [["a,]"], [{"b": [1]}]], {"type": "array"}),
    ],
)
def test_a_declared_type_stands_while_it_holds_every_value(live, declared, values, expected):
    roads = live.collection(schema={"properties": {"a": declared} if declared else {}})
    for value in values:
        live.add(roads, point(1, 1, a=value))
    assert live.get(f"/collections/{roads}/schema")["properties"]["a"] == {**expected, "x-ogc-propertySeq": 1}


def test_a_late_shape_or_height_widens_the_geometry(live):
    roads = live.collection(schema={"properties": {"geometry": {"format": "geometry-point"}}})
    live.add(roads, *row_of_points(1200))
    assert described(live, roads) == {"geometry": "geometry-point"}
    live.add(roads, feature({"type": "MultiPoint", "coordinates": [[20, 70]]}))
    assert described(live, roads) == {"geometry": "geometry-point-or-multipoint"}
    live.add(roads, point(20, 70, 5))
    assert described(live, roads) == {"geometry": "geometry-any"}


def test_fields_keep_their_order_and_too_many_are_refused(live, roads):
    names = [f"f{number}" for number in range(1500, 0, -1)]
    live.add(roads, point(1, 1, **dict.fromkeys(names, 1)))
    assert list(described(live, roads)) == ["geometry", *names]
    [wide] = live.add(roads, point(1, 1, **{f"g{number}": 1 for number in range(70_000)}))
    assert "declare a schema" in live.get(f"/collections/{roads}/schema", 413)["detail"]
    live.commit(delete(roads, wide))
    assert list(described(live, roads)) == ["geometry", *names]


def test_a_declaration_chooses_among_more_fields_than_qgis_can_show(live, roads):
    live.add(roads, point(1, 1, **{f"f{number}": 2.6 for number in range(2500)}))
    assert len(described(live, roads)) == 2501
    qgis = {"User-Agent": "Mozilla/5.0 QGIS/34407/Debian"}
    assert "declare a schema" in live.call("GET", f"/collections/{roads}", 413, headers=qgis).text
    live.call(
        "PATCH", f"/collections/{roads}", 200, json={"schema": {"properties": {"f7": {"type": "integer"}}}}
    )
    assert described(live, roads) == {"geometry": "geometry-point", "f7": "number"}
    live.call("GET", f"/collections/{roads}", 200, headers=qgis)


# The first 1,200 features have the first value, if any, and a later one has the second.
LATE = {
    "width": (2, 2.6),
    "rare": (None, "only here"),
    "rare_number": (None, 0.5),
    "osm": (7, 2**40 + 1),
    "rare_long": (None, 2**50 + 1),
    "way": (2**62, 2**62 + 1),
    "tags": (None, ["a", "b,c"]),
    "counts": ([1], [2, 3]),
    "object": (None, {"a": [1]}),
    "objects": (None, [{"a": 1}, 2]),
    "flags": (None, [True, False]),
    "built": ("1999-12-31", "2024-02-29"),
    "seen": ("1999-12-31T10:00:00Z", "2024-02-29T10:00:01+01:00"),
    "km": (1, 2.5),
    "km/h": (30, 50),
}
# GDAL has no type for these pairs, and reads them as text.
AS_TEXT = {"code": (301, "0301"), "huge": (7, 2**62 + 1), "heights": ([1], [2.6, 3.25])}


def read_late_values(live, ogr2ogr):
    roads = live.collection()
    first, last = ({name: pair[which] for name, pair in (LATE | AS_TEXT).items()} for which in (0, 1))
    first = {name: value for name, value in first.items() if value is not None}
    live.add(roads, *row_of_points(1200, **first), point(20, 70, **last))
    command = [*ogr2ogr, "-f", "GeoJSON", "/vsistdout/", f"OAPIF:{live.url}", roads]
    read = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["features"]
    assert len(read) == 1201
    for source, copy in ((first, read[0]["properties"]), (last, read[-1]["properties"])):
        for name, value in source.items():
            if name in AS_TEXT:
                value = [str(one) for one in value] if isinstance(value, list) else str(value)
            assert copy[name] == value, name


def test_gdal_reads_late_values_whole(live):
    read_late_values(live, ["ogr2ogr"])


def read_with_gdal(live, ogr2ogr, properties, **options):
    """More than a first page of features have the first properties, and a later one has the second."""
    roads = live.collection(**options)
    early, late = properties
    shapes = [*row_of_points(30), point(20, 70)]
    live.add(
        roads, *({**new, "id": n, "properties": early if n < 30 else late} for n, new in enumerate(shapes))
    )
    command = [*ogr2ogr, "-f", "GeoJSON", "/vsistdout/", f"OAPIF:{live.url}", roads]
    return subprocess.run(command, capture_output=True, text=True)


# An early and a late value, and what GDAL gives for them. Text stands in where no other type can be had.
SAMPLED = [
    ((2, 2.6), (2, 2.6)),
    ((2.5, 2**40), (2.5, 2**40)),
    ((2, 2**40 + 1), (2, 2**40 + 1)),
    ((2**40, 2**62 + 1), (2**40, 2**62 + 1)),
    ((2, 2**62 + 1), ("2", str(2**62 + 1))),
    ((2, "n/a"), ("2", "n/a")),
    ((True, "n/a"), ("true", "n/a")),
    ((None, "late"), (None, "late")),
    ((None, 2.6), (None, "2.6")),
    ((["a"], ["b", "c"]), (["a"], ["b", "c"])),
]


def read_sampled_names(live, ogr2ogr):
    for name in ("km/h", "/", "", "id"):
        # ogr2ogr takes a field of long integers that has no name for the feature's id.
        for written, expected in SAMPLED if name else SAMPLED[:3]:
            properties = [{"n": 1} if value is None else {name: value, "n": 1} for value in written]
            done = read_with_gdal(live, ogr2ogr, properties, ids="client")
            assert done.returncode == 0 and "Warning" not in done.stderr, done.stderr
            first, *_, last = json.loads(done.stdout)["features"]
            assert (first["properties"].get(name), last["properties"][name]) == expected, name
    for properties in (
        [{"km/h": [1]}, {"km/h": [2.6]}],
        [{}, {"km/h": ["a"]}],
        [{"from/to": "2024-02-29"}, {"from/to": "always"}],
        [{"km/h": 1}, {"KM/H": 2}],
    ):
        done = read_with_gdal(live, ogr2ogr, properties)
        assert done.returncode != 0 and "GDAL would misread the property" in done.stderr, properties


def test_gdal_reads_or_refuses_names_that_a_schema_cannot_give_it(live):
    read_sampled_names(live, ["ogr2ogr"])


def test_only_gdal_gets_a_widened_page(live, roads):
    live.add(roads, point(1, 1, **{"km/h": 2}), point(20, 70, **{"km/h": "n/a", "a/b": 1}))
    assert live.search(roads, limit=1)["features"][0]["properties"] == {"km/h": 2}
