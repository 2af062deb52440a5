"""Known issues of what real QGIS shows. `make test-qgis` runs this."""

from known import fails_from_here
from relay import relay_to
from service import point

from gis_clients import test_api_qgis
from gis_clients.test_real_qgis_layers import in_qgis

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
