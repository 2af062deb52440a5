"""Known issues of the plugin. Each fails."""

from qgis_plugin.desk import set_value, shape
from qgis_plugin.test_pieces import BENT, EAST, WEST, WHOLE, begin, keep, piece, reshaping


def test_keeping_my_shape_takes_its_ground_back_from_their_join(cluster):
    roads, layer, numbers = begin(cluster)
    layer.changeGeometry(numbers["b"], shape((400, 0), (600, 9), (800, 0)))
    roads.commit({"op": "delete", "id": roads.ids["b"]}, reshaping(roads.ids["a"], WHOLE))
    keep(layer, "mine")
    assert sum(vertices[-1][0] - vertices[0][0] for _, vertices in roads.stored()) == 800


def test_my_value_reaches_a_moved_piece_whose_split_has_left_the_history(cluster):
    roads, layer, numbers = begin(cluster)
    set_value(layer, numbers["a"], limit=30)
    _, id = roads.commit(reshaping(roads.ids["a"], WEST), piece(EAST))
    roads.commit(reshaping(id, BENT))
    roads.change("a", lanes=2)
    link = layer.dataProvider().view.site.link
    history = link.history
    link.history = lambda *names: history(*names, limit=1)  # As five minutes later.
    keep(layer, "mine")
    del link.history
    assert [row[1] for row in roads.stored("limit")] == [30, 30, 50]
