"""Real QGIS, without a screen, edits in a workspace. `make test-qgis` fetches it and runs this."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from api.test_api_schema import read_late_values, read_sampled_names
from qgis_prefix import PREFIX, in_prefix
from service import Service, insert, line, point

pytestmark = pytest.mark.skipif(not PREFIX, reason="run it with make test-qgis")


def python(folder, *arguments):
    command = in_prefix("python", *arguments)
    environment = {**os.environ, "QT_QPA_PLATFORM": "offscreen", "QGIS_CUSTOM_CONFIG_PATH": str(folder)}
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)
    assert done.returncode == 0, done.stderr
    return done.stdout


def edit_in_qgis(folder, url, collection, changes):
    script = f"""
from qgis.core import QgsApplication, QgsGeometry, QgsPointXY, QgsVectorLayer
application = QgsApplication([], False)
application.initQgis()
layer = QgsVectorLayer("url='{url}' typename='{collection}'", "roads", "OAPIF")
assert layer.startEditing()
{changes}
assert layer.commitChanges(), layer.commitErrors()
del layer
application.exitQgis()
"""
    python(folder, "-c", script)


@pytest.mark.parametrize(
    ("crs", "ids", "origin"),
    [
        ("OGC:CRS84", "server", [10.123456789, 60.25]),
        ("OGC:CRS84", "client", [10.123456789, 60.25, 120]),
        ("EPSG:25833", "server", [262000.123456789, 6649000]),
        ("EPSG:3006", "client", [674000.123456789, 6580000]),
    ],
)
def test_open_edit_save_and_commit(cluster, tmp_path, crs, ids, origin):
    live = Service(cluster.url)
    roads = live.collection(storageCrs=crs, ids=ids)
    x, y, *z = origin

    def in_axis_order(vertices):
        return [vertex[1::-1] if crs == "EPSG:3006" else vertex for vertex in vertices]

    old, new = [origin, [x + 1, y + 1, *z]], [[round(x), y + 2, *z], [round(x) + 2, y + 2, *z]]
    names = ["widened", "moved", "removed", *(f"other {number}" for number in range(1200))]
    shapes = [
        {**line(*in_axis_order(old), name=name, lanes=1), "id": number} for number, name in enumerate(names)
    ]
    live.commit(*(insert(roads, shape) for shape in shapes), headers={"Content-Crs": crs})
    before = live.features(roads)
    edit = live.workspace()

    wkt = f"LINESTRING{' Z' if z else ''} ({', '.join(' '.join(map(str, vertex)) for vertex in new)})"
    seen = python(tmp_path, Path(__file__).parent.with_name("qgis_session.py"), edit.url, roads, wkt)
    assert json.loads(seen) == {"count": len(names), "crs": crs, "wide": ["widened"]}

    assert live.features(roads) == before
    edit.post("/commit")
    after = {one["properties"]["name"]: one for one in live.features(roads, crs=crs)}
    assert set(after) == {*names, "added"} - {"removed"}
    assert after["widened"]["properties"]["lanes"] == 4
    for name, vertices in {"widened": old, "added": new, "moved": new}.items():
        assert after[name]["geometry"]["coordinates"] == in_axis_order(vertices)


EXPRESSIONS = r"""
"code" = 301
"code" <> 301
"code" > 40
"code" IN (301, 7, NULL)
"code" NOT IN (301, 7)
"code" BETWEEN 7 AND 301
"code" = '301'
"lanes" > -1
"lanes" BETWEEN -2 AND 1
"lanes" IN (-2, '2')
"lanes" = '2'
"lanes" LIKE '1%'
"lanes" * 2 - 1 > "width"
"lanes" % 2 = 0
"lanes" / 4 = 0.5
-"lanes" ^ 2 = 4
"lanes" IS 2
"lanes" IS NOT 2
"lanes" = NULL OR "lanes" = 2
"width" >= -0.5e0
"width" = '2.5'
"lit" IS NULL
"lit" = 'true'
"lit" IS TRUE
"lit" = false
"lit" = true AND "lanes" > 0
("lanes" > 1) = true
"name" = 'it''s'
"name" = 'C:\\new'
"name" = 'one\ntwo'
"name" LIKE 'C:\\n%'
"name" LIKE '100\\%'
"name" ILIKE 'STRAßE'
"name" ILIKE 'stra_e'
"name" LIKE '%%47%'
"name" NOT ILIKE 'strasse'
"lanes" = 0 AND "name" NOT ILIKE 'stra_e'
"name" = '+47 1'
"name" + ' not ' = 'it''s not '
"width" + 1 < 1e21
"name" + "code" = 'it''s301'
"2020" = 5
"2nd" = 5
intersects_bbox($geometry, geom_from_wkt('LINESTRING(10.5 59, 12.5 61)'))
""".strip().splitlines()
# QGIS would send only a part of these, or something else.
UNSENDABLE = r"""
"lit" = true AND upper("name") = 'IT''S'
"lanes" >= 0 AND "2020" = 5
"lit" = true AND "name" || '' = '100%'
intersects_bbox($geometry, geom_from_wkt('LINESTRING(10.5 59, 12.5 61)')) AND abs("lanes") = 2
"lanes" // 8 = 1
"lanes" = 2 AND TRUE
1 = 1 AND "lanes" = 2
"lanes" = 12 AND "ref" = 3
""".strip().splitlines()
KEYWORDS = ["not", "true", "False", "null", "and", "or", "is", "in", "like", "between", "date", "casei"]
CAPITALS = ["NOT", "TRUE", "FALSE", "NULL", "AND", "IN", "IS", "END", "DATE"]
FORMS = ['"{}" = 5', '"lanes" < "{}"', '"{}" IS NULL', 'NOT "{}" IN (5, 6)', '"{}" > 1 AND "lit" = true']
FORMS += ['"{}" = 5 AND "name" NOT ILIKE \'IT_S\'', '"{}" NOT BETWEEN 1 AND 5']


@pytest.mark.parametrize("keywords", [[], KEYWORDS, CAPITALS], ids=["plain", "keywords", "capitals"])
def test_filters_select_the_same_at_the_server(cluster, tmp_path, keywords):
    live = Service(cluster.url)
    roads = live.collection()
    columns = {
        "code": ["301", "0301", "7", "A12", "301.0", None],
        "lanes": [2, -2, 0, 12, None, 1],
        "width": [2.5, -0.5, None, 30.0, 1.0, 0.25],
        "lit": [True, False, None, True, False, True],
        "name": ["it's", "C:\\new", "one\ntwo", "100%", "Straße", "+47 1"],
        **{odd: [5, 6, None, 5, 0, 1] for odd in ("2020", "2nd", *keywords)},
        "Ref": [3, 3, 3, 0, 0, 0],
        "ref": [0, 1, 2, 3, 4, 5],
    }
    live.add(
        roads, *(point(10 + n, 60, n=n, **{key: row[n] for key, row in columns.items()}) for n in range(6))
    )
    many = " OR ".join(f'"lanes" = {lanes}' for lanes in range(60))
    script = Path(__file__).parent.with_name("qgis_filters.py")
    others = [form.format(word) for word in keywords for form in FORMS] or UNSENDABLE
    selected = json.loads(python(tmp_path, script, live.url, roads, many, '"ref" = 3', *EXPRESSIONS, *others))
    differing = [
        (text, remote, local) for text, (remote, local) in selected.items() if remote != local or not local
    ]
    assert not differing, str(differing)


@pytest.mark.parametrize("declared", [{}, {"schema": {"properties": {"width": {"type": "integer"}}}}])
def test_a_split_keeps_what_only_a_late_feature_has(cluster, tmp_path, declared):
    live = Service(cluster.url)
    roads = live.collection(**declared)
    late = {"width": 2.6, "surface": "gravel", "osm": 2**62 + 1, "lit": True, "refs": ["E6", "E18"]}
    late |= {"geometry": "straight", "km/h": 2.5}
    early = [line((10 + x / 1000, 60), (10 + x / 1000, 60.1), width=2) for x in range(1500)]
    live.add(roads, *early, {**line((20, 70), (22, 70)), "properties": late})
    edit = live.workspace()
    edit_in_qgis(tmp_path, edit.url, roads, "layer.splitFeatures([QgsPointXY(21, 69), QgsPointXY(21, 71)])")
    edit.post("/commit")
    assert [half["properties"] for half in live.features(roads, bbox="19,69,23,71")] == [late, late]


def test_a_layer_is_shown_or_refused_however_wide(cluster, tmp_path):
    live = Service(cluster.url)
    layers = [live.collection(), live.collection(), live.collection(schema={"properties": {"f7": {}}})]
    for layer, width in zip(layers, (1990, 2500, 2500), strict=True):
        live.add(layer, point(1, 1, **{f"f{number}": 1 for number in range(width)}))
    script = f"""
from qgis.core import QgsApplication, QgsVectorLayer
application = QgsApplication([], False)
application.initQgis()
for name in {layers}:
    layer = QgsVectorLayer(f"url='{live.url}' typename='{{name}}'", name, "OAPIF")
    print(len(list(layer.getFeatures())) if layer.isValid() else "refused")
del layer
application.exitQgis()
"""
    assert python(tmp_path, "-c", script).split() == ["1", "refused", "1"]


def test_a_recent_gdal_reads_late_values_whole(live):
    read_late_values(live, in_prefix("ogr2ogr"))
    read_sampled_names(live, in_prefix("ogr2ogr"))


def test_edits_reach_the_feature_and_the_keys_that_they_name(cluster, tmp_path):
    live = Service(cluster.url)
    roads = live.collection(ids="client")
    endings = ["", "#1", "?a=b", "/123", "/", "//1", "/../kept", "%231", "%"]
    endings += [" ", " +å&;", "\\1", "\t", "[1]:@"]
    ids = [start + ending for start in ("gone", "edited") for ending in endings] + ["kept"]
    tags = {"a": 1, "b": 1, "c": {"d": 1, "e": 1}}
    live.add(roads, *({**point(1, 1, name=id, tags=tags), "id": id} for id in ids))
    changes = """
for feature in list(layer.getFeatures()):
    if feature["name"] in ("gone", "edited", "kept"):
        continue
    if feature["name"].startswith("gone"):
        layer.deleteFeature(feature.id())
    else:
        layer.changeAttributeValue(feature.id(), layer.fields().indexOf("tags"), {"a": 1, "c": {"e": 2}})
        layer.changeGeometry(feature.id(), QgsGeometry.fromWkt("POINT (2 2)"))
"""
    edit_in_qgis(tmp_path, live.url, roads, changes)
    found = {one["id"]: (one["geometry"]["coordinates"], one["properties"]) for one in live.features(roads)}
    expected = {id: ([2, 2], {"name": id, "tags": {"a": 1, "c": {"e": 2}}}) for id in ids if "edited" in id}
    assert found == expected | {id: ([1, 1], {"name": id, "tags": tags}) for id in ("gone", "edited", "kept")}


def test_owslib_writes(cluster, tmp_path):
    live = Service(cluster.url)
    roads = live.collection()
    replaced, deleted = live.add(roads, point(1, 1), point(2, 2))
    edit = live.workspace()
    script = f"""
from owslib.ogcapi.features import Features
client = Features({edit.url!r})
client.collection_item_create({roads!r}, {point(3, 3)})
client.collection_item_update({roads!r}, {replaced!r}, {point(4, 4)})
client.collection_item_delete({roads!r}, {deleted!r})
"""
    python(tmp_path, "-c", script)
    assert sorted(one["geometry"]["coordinates"] for one in edit.features(roads)) == [[3, 3], [4, 4]]


def test_owslib_overwrites_no_colleague(live, roads, tmp_path):
    [road] = live.add(roads, point(1, 1, lanes=1))
    script = f"""
from owslib.ogcapi.features import Features
client, item = Features({live.url!r}), ({roads!r}, {road!r})
def refused(write, *more):
    try:
        write(*item, *more)
    except RuntimeError as error:
        return '"stale"' in str(error)
stale, [theirs] = client.collection_item(*item), client.collection_items({roads!r})["features"]
theirs["properties"]["lanes"] = 2
client.collection_item_update(*item, theirs)
assert refused(client.collection_item_update, stale) and refused(client.collection_item_delete)
assert client.collection_item(*item)["properties"]["lanes"] == 2
client.headers["If-Match"] = client.collection_item(*item)["etag"]
client.collection_item_delete(*item)
"""
    python(tmp_path, "-c", script)
    assert live.ids(roads) == []


def test_equal_new_features_fail_the_save_with_the_reason(live, roads, tmp_path):
    live.add(roads, point(0, 0, n=0))
    changes = """
from qgis.core import QgsFeature
for _ in range(2):
    new = QgsFeature(layer.fields())
    new["n"] = 1
    new.setGeometry(QgsGeometry.fromWkt("POINT (1 1)"))
    layer.addFeature(new)
for _ in range(3):
    assert not layer.commitChanges()
    assert "exactly like this one" in "".join(layer.commitErrors()), layer.commitErrors()
layer.changeAttributeValue(min(layer.editBuffer().addedFeatures()), layer.fields().indexOf("n"), 2)
import re, urllib.request
urllib.request.urlopen(re.search("open (http[^ ]+) in a browser", "".join(layer.commitErrors()))[1])
"""
    edit_in_qgis(tmp_path, live.url, roads, changes)
    assert sorted(one["properties"]["n"] for one in live.features(roads)) == [0, 1, 2]


def test_a_script_is_told_that_its_equal_features_were_not_all_added(live, roads, tmp_path):
    live.add(roads, point(0, 0, n=0))
    changes = """
from qgis.core import QgsFeature, QgsFeatureSink
new = QgsFeature(layer.fields())
new.setGeometry(QgsGeometry.fromWkt("POINT (1 1)"))
assert not layer.dataProvider().addFeatures([new, new], QgsFeatureSink.FastInsert)[0]
"""
    edit_in_qgis(tmp_path, live.url, roads, changes)
    assert len(live.ids(roads)) == 2


def test_a_copied_number_among_text_is_stored_as_the_user_says(live, roads, tmp_path):
    live.add(roads, point(0, 0, code=2), point(1, 1, code="A"))
    changes = """
import re, urllib.request
copy = next(feature for feature in layer.getFeatures() if feature["code"] == "2")
copy.setGeometry(QgsGeometry.fromWkt("POINT (9 9)"))
layer.addFeature(copy)
assert not layer.commitChanges()
urllib.request.urlopen(re.search("Open (http[^ ]+) in a browser", "".join(layer.commitErrors()))[1])
"""
    edit_in_qgis(tmp_path, live.url, roads, changes)
    assert [one["properties"] for one in live.features(roads, bbox="8,8,10,10")] == [{"code": 2}]


SPLIT = """
list(layer.getFeatures())
layer.splitFeatures([QgsPointXY(21, 69), QgsPointXY(21, 71)])
"""
AWKWARD = {
    "quoted": '"a"=>"b" D:\\',
    'a "name"': 1,
    "refs": ["E6", "E18"],
    "objects": [{"a": 1}],
    "tags": {"osm": 2**62 + 1},
    "time": "12:30",
    "day": "2024/02/29",
    "seen": "2024-02-29T12:00:00.123456+02:00",
    "built": "2024-02-29",
    "mixed": ["a"],
    "unsigned": 2**63 + 5,
    "empty": "",
    "lanes": 2,
    "lit": False,
    "id": "R7",
}
DECLARED = {
    "lanes": {"type": ["integer", "null"]},
    "lit": {"type": ["boolean", "null"]},
    "seen": {"type": "string", "format": "date-time"},
    "built": {"type": "string", "format": "date"},
}


@pytest.mark.parametrize("declared", [{}, {"schema": {"properties": DECLARED}, "enforce": True}])
def test_a_split_and_a_far_copy_keep_every_value_and_vertex(cluster, tmp_path, declared):
    live = Service(cluster.url)
    roads = live.collection(**declared)
    ends = [20.123456789, 70.123456789], [22.123456789, 70.123456789]
    early = [line((10 + x / 1000, 60), (10 + x / 1000, 60.1), mixed="text") for x in range(20)]
    live.add(roads, *early, {**line(*ends), "properties": AWKWARD})
    copy = """
from qgis.core import QgsFeature
copy = QgsFeature(next(feature for feature in layer.getFeatures() if feature["lanes"] == 2))
assert (copy["time"], copy["refs"], copy["id"]) == ("12:30", '["E6","E18"]', "R7"), copy.attributes()
copy.setGeometry(QgsGeometry.fromWkt("LINESTRING (30 70, 31 70)"))
layer.addFeature(copy)
"""
    edit_in_qgis(tmp_path, live.url, roads, SPLIT + copy)
    found = live.features(roads, bbox="19,69,32,71")
    assert [one["properties"] for one in found] == [AWKWARD] * 3
    vertices = [vertex for one in found for vertex in one["geometry"]["coordinates"]]
    assert all(end in vertices for end in ends) and len({tuple(vertex) for vertex in vertices}) == 5


def test_a_split_in_a_very_wide_layer_keeps_the_undeclared_fields(cluster, tmp_path):
    live = Service(cluster.url)
    roads = live.collection(schema={"properties": {"f7": {"type": "integer"}}})
    wide = {f"f{number}": number for number in range(2500)}
    live.add(roads, line((20, 70), (22, 70), **wide))
    edit_in_qgis(tmp_path, live.url, roads, SPLIT)
    assert [half["properties"] for half in live.features(roads)] == [wide, wide]


def test_own_saves_follow_each_other_until_a_colleague_comes_between(cluster, tmp_path):
    live = Service(cluster.url)
    fields = {
        "geometry": {"format": "geometry-point"},
        "lanes": {"type": "integer"},
        "id": {"type": "string"},
    }
    roads = live.collection(schema={"properties": fields})
    changes = f"""
import json, urllib.request
from qgis.core import QgsFeature
new = QgsFeature(layer.fields())
new["lanes"], new["id"] = 1, "R7"
new.setGeometry(QgsGeometry.fromWkt("POINT (1 1)"))
assert layer.addFeature(new)
for lanes in (2, 3, 4):
    assert layer.commitChanges(False), layer.commitErrors()
    [road] = layer.getFeatures()
    layer.changeAttributeValue(road.id(), layer.fields().indexOf("lanes"), lanes)
    layer.changeGeometry(road.id(), QgsGeometry.fromWkt(f"POINT ({{lanes}} 1)"))
items = "{live.url}/collections/{roads}/items"
[stored] = json.load(urllib.request.urlopen(items))["features"]
fix = b'{{"properties": {{"lanes": 9}}}}'
urllib.request.urlopen(urllib.request.Request(items + "/" + stored["id"], fix, method="PATCH"))
assert not layer.commitChanges()
layer.rollBack()
layer.startEditing()
"""
    edit_in_qgis(tmp_path, live.url, roads, changes)
    [road] = live.features(roads)
    assert (road["geometry"]["coordinates"], road["properties"]) == ([3, 1], {"lanes": 9, "id": "R7"})


def test_draws_detailed_tiles_and_overviews(live, roads, tmp_path):
    for part in range(3):
        live.add(roads, *(point(10 + n % 100 / 400, 60 + (n // 100 + 50 * part) / 1200) for n in range(5000)))
    script = f"""
from qgis.core import *
from qgis.PyQt.QtCore import QSize
application = QgsApplication([], False)
application.initQgis()
url = "{live.url}/collections/{roads}/tiles/WebMercatorQuad/{{z}}/{{y}}/{{x}}"
layer = QgsVectorTileLayer(f"type=xyz&url={{url}}&zmax=22", "tiles")
settings = QgsMapSettings()
settings.setLayers([layer])
settings.setDestinationCrs(layer.crs())
settings.setOutputSize(QSize(400, 400))
east, north = 1113195, 8399738
for reach in (100_000, 700):
    settings.setExtent(QgsRectangle(east - reach, north - reach, east + reach, north + reach))
    job = QgsMapRendererSequentialJob(settings)
    job.start()
    job.waitForFinished()
    image = job.renderedImage()
    inked = [(x, y) for x in range(400) for y in range(400) if image.pixelColor(x, y).name() != "#ffffff"]
    print(min(x for x, _ in inked), max(y for _, y in inked), max(x for x, _ in inked))
del layer, settings, job
application.exitQgis()
"""
    edges = [int(edge) for edge in python(tmp_path, "-c", script).split()]
    assert edges == pytest.approx([200, 200, 255, 200, 200, 359], abs=7)


def test_its_gdal_follows_the_links_to_tiles(live, roads, tmp_path):
    live.add(roads, point(10.75, 59.91, name="Oslo"))
    script = f"""
from osgeo import gdal
edges = ["MINX=1193000", "MINY=8376000", "MAXX=1199000", "MAXY=8382000"]
source = gdal.OpenEx("OGCAPI:{live.url}/collections/{roads}", gdal.OF_VECTOR, open_options=edges)
for one in source.GetLayerByName("Zoom level 14"):
    print(one["name"], *map(round, one.geometry().GetPoint_2D()))
"""
    assert python(tmp_path, "-c", script).split() == ["Oslo", "1196684", "8379728"]
