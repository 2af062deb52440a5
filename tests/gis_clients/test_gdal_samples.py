"""What the real GDAL makes of its sample and its schema, also if one is lost."""

import json
import subprocess
from contextlib import contextmanager

import pytest
import requests
from relay import relay_to
from service import feature, line, point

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


@pytest.mark.parametrize("ogr2ogr", BOTH)
def test_gdal_finds_the_ids_of_a_filter(live, ogr2ogr):
    houses, names = live.collection(ids="client"), ["B", "B#1", "C?", "D"]
    live.add(houses, *(point(n, 1, name=name) | {"id": name} for n, name in enumerate(names)))
    for where, meant in {
        "id = 'B#1'": ["B#1"],
        "id = 'C?' OR id = 'D'": ["C?", "D"],
        "id = 'B' OR name = 'D'": ["B", "D"],
        "NOT (id = 'B')": names[1:],
        "id = 'E'": [],
    }.items():
        found = values_in(copy(ogr2ogr, live.url, houses, "-where", where))
        assert [house["name"] for house in found] == meant, where


@pytest.mark.parametrize("ogr2ogr", BOTH)
@pytest.mark.parametrize("size", [1, 10])
def test_the_id_stays_the_first_field(live, roads, ogr2ogr, size):
    ids = live.add(roads, point(1, 1, a=1, z=1), point(2, 2, b=1))
    done = copy(ogr2ogr, live.url, roads, "-oo", f"PAGE_SIZE={size}")
    found = [next(iter(one["properties"].items())) for one in json.loads(done.stdout)["features"]]
    assert sorted(found) == [("id", id) for id in sorted(ids)]


def plot(*height):
    ring = [[x, y, *height] for x, y in ((1, 1), (1, 2), (2, 2), (1, 1))]
    return feature({"type": "MultiPolygon", "coordinates": [[ring]]})


@pytest.mark.parametrize("ogr2ogr", BOTH)
@pytest.mark.parametrize("shape", [lambda *z: point(1, 1, *z), lambda *z: line((1, 1, *z), (2, 2, *z)), plot])
def test_gdal_declares_heights_that_its_first_page_lacks(live, tmp_path, ogr2ogr, shape):
    wells, file = live.collection(ids="client"), tmp_path / "wells.shp"
    live.add(wells, *(shape() | {"id": n} for n in range(60)))
    last = live.ids(wells)[-1]
    for heights in (False, True):
        command = [*ogr2ogr, "-overwrite", "-oo", "PAGE_SIZE=10", file, f"OAPIF:{live.url}/gdal", wells]
        subprocess.run(command, timeout=120, check=True)
        copied = json.loads(subprocess.check_output(["ogr2ogr", "-f", "GeoJSON", "/vsistdout/", file]))
        assert len(copied["features"]) == 60
        shapes = json.dumps([well["geometry"] for well in copied["features"]])
        assert ("1.0, 1.0, " in shapes, "1.0, 1.0, 5.0" in shapes) == (heights, heights)
        live.call("PUT", f"/collections/{wells}/items/{last}", 204, json=shape(5))
        for path in tmp_path.glob("wells.*"):
            path.unlink()


@pytest.mark.parametrize("ogr2ogr", BOTH)
def test_gdal_keeps_late_fields_though_its_schema_was_lost_on_the_way_back(live, roads, ogr2ogr):
    stored = [{"width": 1, "code": 1} for _ in range(30)]
    stored[-1] = {
        "width": 2.5,
        "code": "12B",
        "lit": True,
        "ref": 2**40,
        "built": "2024-02-29",
        "note": "1-2-3",
    }
    live.add(roads, *(point(1 + n, 1 + n, **values) for n, values in enumerate(stored)))
    with losing(live, "/schema", after_sending=True) as url:
        found = values_in(copy(ogr2ogr, url, roads, "-oo", "PAGE_SIZE=10"))
    assert found == [{"width": 1, "code": "1"}] * 29 + stored[-1:]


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
