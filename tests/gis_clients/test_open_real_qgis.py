"""Known issues of what real QGIS shows. `make test-qgis` runs this."""

from known import fails_from_here
from relay import relay_to
from service import point

from gis_clients import test_api_qgis
from gis_clients.test_real_qgis_layers import add_step, in_qgis

pytestmark = test_api_qgis.pytestmark


def test_a_layer_that_lost_a_page_is_saved_whole_or_not_at_all(own_map, tmp_path, request):
    own_map.add("roads", *(point(10 + n / 1e4, 60, n=n) for n in range(3000)))
    node_is_back, copy = tmp_path / "back", tmp_path / "roads.gpkg"
    steps = f"""
list(layer.getFeatures())
application.processEvents()
open("{node_is_back}", "w").close()
options = QgsCoordinateTransformContext(), QgsVectorFileWriter.SaveVectorOptions()
error = QgsVectorFileWriter.writeAsVectorFormatV3(layer, "{copy}", *options)[0]
result = int(error), QgsVectorLayer("{copy}").featureCount()
"""
    with relay_to(own_map.url) as relay:

        class LosesLaterPages(relay.RequestHandlerClass):
            def do_GET(self):
                if "cursor=" not in self.path or node_is_back.exists():
                    self.relay()

        relay.RequestHandlerClass = LosesLaterPages
        error, saved = in_qgis(tmp_path, relay.url, "roads", steps, "pageSize='1000'")
    fails_from_here(request, "QGIS's cache takes a failed download for a finished one")
    assert error or saved == 3000


def test_a_filtered_layer_has_its_true_count(own_map, tmp_path, request):
    own_map.add("roads", *(point(10 + n / 1e4, 60, n=n) for n in range(1500)))
    steps = "assert layer.setSubsetString('n >= 100')\nresult = layer.featureCount()"
    count = in_qgis(tmp_path, own_map.url, "roads", steps)
    fails_from_here(request, "QGIS asks for no count, and stops its own at 1,000")
    assert count in (1400, -1)


def test_a_layer_with_a_limit_counts_no_further(own_map, tmp_path, request):
    own_map.add("roads", *(point(10 + n / 1e4, 60, n=n) for n in range(50)))
    steps = "result = len(list(layer.getFeatures())), layer.featureCount()"
    read, count = in_qgis(tmp_path, own_map.url, "roads", steps, "maxNumFeatures='20'")
    assert read == 20
    fails_from_here(request, "QGIS asks for the count as it does without a limit")
    assert count in (20, -1)


def test_an_open_layer_shows_a_colleagues_fraction_or_nothing(own_map, tmp_path, request):
    own_map.add("roads", point(10, 60, name="old", width=3, house=7, ref=5))
    steps = f"""
assert list(layer.getFeatures())
{add_step(own_map, point(10, 61, name="new", width=2.75, house="12B", ref=5_000_000_000))}
layer.reload()
result = [[one["width"], one["house"], one["ref"]] for one in layer.getFeatures() if one["name"] == "new"]
"""
    shown = in_qgis(tmp_path, own_map.url, "roads", steps)
    fails_from_here(request, "its fields keep their types, and a refused page would cost it other features")
    assert shown in ([], [[2.75, "12B", 5_000_000_000]])
