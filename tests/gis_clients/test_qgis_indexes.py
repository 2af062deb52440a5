"""QGIS is offered no parameters for indexed fields. A layer that 0.4.0 has opened still sends them."""

import json
from pathlib import Path

from gis import qgis_layer
from service import Service, point

from gis_clients import test_api_qgis

REFS = ["E6", "e6", "A+1", "A 1", "it's & = #", "Åsvei", "100%", "a\\b", "x%20y", ""]


def roads_in(live: Service) -> str:
    roads = live.collection(indexes=[{"fields": ["ref", "n"]}, {"fields": ["width", "limit", "blå"]}])
    live.add(roads, *(point(n, 1, n=n, ref=ref, width=n / 3, limit=n, blå="æ") for n, ref in enumerate(REFS)))
    return str(roads)


def test_only_indexed_fields_are_parameters_and_only_for_qgis(live: Service) -> None:
    roads = roads_in(live)
    layer = qgis_layer(live, roads)

    def numbers(query: str) -> list[int]:
        return sorted(
            one["properties"]["n"] for page in layer.pages(f"/items?{query}") for one in page["features"]
        )

    [operation] = layer.get(layer.url.split("/collections")[0] + "/api")["paths"].values()
    assert [one.get("name") for one in operation["get"]["parameters"]] == [None, "filter-lang"]
    assert numbers("ref=E6") == numbers("ref=E6&n=0") == [0]
    assert numbers("ref=A+1") == [2] and numbers("ref=A%201") == [3]
    assert numbers("n=1&n=2") == []
    assert numbers("bl%C3%A5=%C3%A6&limit=3") == list(range(len(REFS)))
    assert "write IN" in layer.get("/items?ref=x%20y", 400)["detail"]
    layer.get("/items?other=1", 400)
    live.get(f"/collections/{roads}/items?ref=E6", 400)


@test_api_qgis.pytestmark
def test_real_qgis_shows_the_same_rows_as_of_a_local_layer(live: Service, tmp_path: Path) -> None:
    texts = [ref.replace("\\", "\\\\").replace("'", "''") for ref in REFS if ref != "x%20y"]
    expressions = [f"\"ref\" = '{text}'" for text in texts] + [
        "\"ref\" IN ('x%20y')",
        '"n" = 3',
        "\"n\" = '3'",
        '"ref" = \'E6\' OR "n" = 1',
        '"blå" = \'æ\' AND abs("n") = 1',
        '"blå" = \'æ\' AND "n" // 2 = 1 AND TRUE',
        '"limit" = 2',
        f'"width" = {1 / 3}',
    ]
    script = Path(__file__).parent.with_name("qgis_filters.py")
    selected = json.loads(test_api_qgis.python(tmp_path, script, live.url, roads_in(live), *expressions))
    for expression, (remote, local) in selected.items():
        assert remote == local != [], expression


@test_api_qgis.pytestmark
def test_neither_real_qgis_nor_gdal_within_it_sends_the_field(live: Service, tmp_path: Path) -> None:
    roads = roads_in(live)
    script = f"""
import json
from qgis.core import QgsApplication, QgsNetworkAccessManager, QgsNetworkRequestParameters, QgsVectorLayer
application = QgsApplication([], False)
application.initQgis()
urls, found = [], []
signal = QgsNetworkAccessManager.instance().requestAboutToBeCreated[QgsNetworkRequestParameters]
signal.connect(lambda asked: urls.append(asked.request().url().toString()))
sources = {{"OAPIF": "url='{live.url}' typename='{roads}'", "ogr": "OAPIF:{live.url}|layername={roads}"}}
for provider, source in sources.items():
    layer = QgsVectorLayer(source, "roads", provider)
    assert layer.isValid() and layer.setSubsetString('"n" = 3')
    urls.clear()
    numbers = [feature["n"] for feature in layer.getFeatures()]
    application.processEvents()
    found.append([numbers, any("n=3" in url or "filter=" in url for url in urls)])
    del layer
print(json.dumps(found))
"""
    assert json.loads(test_api_qgis.python(tmp_path, "-c", script)) == [[[3], False], [[3], False]]
