"""Splits and merges of the same roads in one save."""

from qgis.core import QgsRectangle, QgsVectorLayerEditUtils
from service import Service, update

from qgis_plugin.editing import edit, merge, save, split
from qgis_plugin.roads import Roads, X, Y, road

A, B = [(0, 0), (400, 0)], [(400, 0), (800, 0)]


def at(layer, x):
    return next(layer.getFeatures(QgsRectangle(X + x - 1, Y - 1, X + x + 1, Y + 1))).id()


def split_and_merge(layer):
    split(layer, 300)
    merge(layer, at(layer, 350), at(layer, 500))


def merge_and_split(layer):
    merge(layer, at(layer, 350), at(layer, 500))
    split(layer, 600)


def test_a_colleagues_fix_reaches_all_its_ground_and_no_other_unasked(cluster):
    for play in (split_and_merge, merge_and_split):
        for fixed, (west, east) in (("a", (0, 400)), ("b", (400, 800))):
            live = Service(cluster.url)
            roads = Roads(live, road(*A, name="a", limit=50), road(*B, name="b", limit=50))
            theirs, layer = live.workspace(), roads.layer()
            theirs.commit(update(roads.name, roads.ids[fixed], limit=30))
            edit(layer)
            play(layer)
            save(layer)
            refusal = theirs.post("/commit", status=409)
            assert all(clash["contested"] for clash in refusal["conflicts"])
            theirs.post("/rebase", {"upTo": refusal["upTo"], "others": "mine"})
            theirs.post("/commit")
            for found in live.features(roads.name, crs=live.get(f"/collections/{roads.name}")["storageCrs"]):
                ends = sorted(found["geometry"]["coordinates"][end][0] - X for end in (0, -1))
                assert (found["properties"]["limit"] == 30) == (ends[0] < east - 1 and west + 1 < ends[1])


def test_a_merge_is_saved_where_clients_choose_the_ids(cluster):
    features = (road(*vertices, name=name) | {"id": name} for name, vertices in (("a", A), ("b", B)))
    roads = Roads(Service(cluster.url), *features, ids="client")
    layer = roads.layer()
    merge(layer, *edit(layer).values())
    save(layer)
    assert len(Service(cluster.url).ids(roads.name)) == 1


def test_a_piece_of_a_merged_piece_is_not_stated_as_one_of_the_first_road(cluster):
    live = Service(cluster.url)
    roads = Roads(live, road(*A, name="a"), road((400, 0), (500, 0), name="b"))
    layer = roads.layer()
    edit(layer)
    split(layer, 250)
    piece, other = (layer.getFeature(at(layer, x)) for x in (300, 450))
    assert piece.id() < 0
    # As QGIS's tool does when the piece is chosen to stay.
    whole = piece.geometry().combine(other.geometry()).mergeLines()
    tools = QgsVectorLayerEditUtils(layer)
    assert tools.mergeFeatures(piece.id(), [piece.id(), other.id()], piece.attributes(), whole)[0]
    split(layer, 450)
    save(layer)
    last = max(roads.features(), key=lambda one: min(x for x, _ in one["geometry"]["coordinates"]))
    (version,) = live.get(f"/collections/{roads.name}/items/{last['id']}/history")["versions"]
    assert roads.ids["a"] not in (version.get("splitFrom"), *version.get("joinedFrom", ()))
