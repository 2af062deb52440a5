"""What the real GDAL makes of its sample and its schema, also if one is lost."""

import json
import subprocess
from contextlib import contextmanager

import pytest
import requests
from gis import gdal_links
from relay import relay_to
from service import point

from gis_clients.test_profiles import BOTH


def copy(ogr2ogr, url, collection, *options):
    command = [*ogr2ogr, "-f", "GeoJSON", "/vsistdout/", *options, f"OAPIF:{url}/gdal", collection]
    return subprocess.run(command, capture_output=True, text=True, timeout=120)


def values_in(done):
    assert done.returncode == 0 and "ERROR" not in done.stderr, done.stderr
    found = sorted(json.loads(done.stdout)["features"], key=lambda one: one["geometry"]["coordinates"])
    return [{k: v for k, v in one["properties"].items() if v is not None and k != "id"} for one in found]


@contextmanager
def losing(service, part, after_sending=False):
    """The URL of a proxy that fails the first request with that part."""
    lost = []
    with relay_to(service.url) as relay:

        class Loses(relay.RequestHandlerClass):
            def do_GET(self):
                if lost or part not in self.path:
                    return self.relay()
                lost.append(self.path)
                if after_sending:
                    requests.get(service.url + self.path, headers=dict(self.headers), timeout=60)
                return self.send_error(502)

        relay.RequestHandlerClass = Loses
        yield relay.url
    assert lost


@contextmanager
def hiding_the_sample(service, collection):
    """The URL of a proxy that fetches the sample under another opening, so that no node has a note of it."""
    hidden = []
    with relay_to(service.url) as relay:

        class Hides(relay.RequestHandlerClass):
            def do_GET(self):
                if not hidden and "/items" in self.path:
                    hidden.append(self.path)
                    other = gdal_links(service, collection)
                    other.get("/schema", profile="geojson")
                    self.path = other.url.removeprefix(service.url) + self.path[self.path.index("/items") :]
                self.relay()

        relay.RequestHandlerClass = Hides
        yield relay.url
    assert hidden


@pytest.mark.parametrize("ogr2ogr", BOTH)
def test_gdal_looks_up_one_id_exactly(live, ogr2ogr):
    houses = live.collection(ids="client")
    live.add(houses, *(point(n, 1, name=name) | {"id": name} for n, name in enumerate("aAb")))
    assert values_in(copy(ogr2ogr, live.url, houses, "-where", "id = 'a'")) == [{"name": "a"}]


@pytest.mark.parametrize("ogr2ogr", BOTH)
@pytest.mark.parametrize("size", [1, 10])
def test_the_id_stays_the_first_field(live, roads, ogr2ogr, size):
    ids = live.add(roads, point(1, 1, a=1, z=1), point(2, 2, b=1))
    done = copy(ogr2ogr, live.url, roads, "-oo", f"PAGE_SIZE={size}")
    found = [next(iter(one["properties"].items())) for one in json.loads(done.stdout)["features"]]
    assert sorted(found) == [("id", id) for id in sorted(ids)]


@pytest.mark.parametrize("ogr2ogr", BOTH)
@pytest.mark.parametrize("size", [1, 10, 1000])
@pytest.mark.parametrize("code", [50, "1-2-3"])
def test_a_first_page_that_is_taken_for_the_sample_is_true(live, roads, ogr2ogr, size, code):
    stored = [{"name": f"Road {n}", "speed": 30 + n, "lit": False, "km/h": code} for n in range(3)]
    ids = live.add(roads, *(point(1 + n, 1, 7, **values) for n, values in enumerate(stored)))
    with hiding_the_sample(live, roads) as url:
        done = copy(ogr2ogr, url, roads, "-oo", f"PAGE_SIZE={size}", "-limit", str(min(size, 3)))
    if done.returncode != 0:  # Its first page differs from its sample.
        assert ogr2ogr != ["ogr2ogr"] and "open it again" in done.stderr
        return
    found = json.loads(done.stdout)["features"]
    assert len(found) == min(size, 3)
    for road in found:
        n = ids.index(road["properties"].pop("id"))
        assert {k: v for k, v in road["properties"].items() if v is not None} == stored[n]
        assert road["geometry"]["coordinates"] == [1 + n, 1, 7]


def test_a_sample_has_no_feature_that_is_not_stored(live, roads):
    live.add(roads, point(1, 1, lanes=2), point(2, 2, 5, name="High Street"))
    layer = gdal_links(live, roads)
    layer.get("/schema", profile="geojson")
    found, stored = layer.get("/items", limit=10)["features"], live.features(roads)
    assert [[one[part] for part in ("id", "geometry", "properties")] for one in found] == [
        [one[part] for part in ("id", "geometry", "properties")] for one in stored
    ]


@pytest.mark.parametrize("ogr2ogr", BOTH)
@pytest.mark.parametrize("part", ["/schema", "/items"])
def test_gdal_fails_if_a_request_for_its_fields_never_arrives(live, roads, ogr2ogr, part):
    live.add(roads, point(1, 1, **{"km/h": "1-2-3"}))
    with losing(live, part) as url:
        done = copy(ogr2ogr, url, roads)
    assert done.returncode != 0 and "open it again" in done.stderr


@pytest.mark.parametrize("ogr2ogr", BOTH)
@pytest.mark.parametrize("size", [1, 10])
@pytest.mark.parametrize("code", ["A", "1-2-3"])
def test_gdal_makes_up_no_number_for_a_missing_field_named_id(live, ogr2ogr, size, code):
    houses = live.collection(ids="client")
    live.add(houses, *(point(1, 1) | {"id": name, "properties": {"id": 5, "code": code}} for name in "abc"))
    live.call("PUT", f"/collections/{houses}/items/{live.ids(houses)[-1]}", 204, json=point(1, 1, code=code))
    found = json.loads(copy(ogr2ogr, live.url, houses, "-oo", f"PAGE_SIZE={size}").stdout)["features"]
    assert [house["properties"].get("id") for house in found] == [5, 5, None]
