"""Open bugs of what a schema declares, and of how it is served."""

import pytest
from bulk.test_bulk import load
from known import fails_from_here
from service import Service, insert, point

from fields.test_filled import SCHEMA, SURFACE, UUID


def test_a_primary_geometry_of_another_name_is_enforced_or_refused(request, own_map):
    shape = {"x-ogc-role": "primary-geometry", "format": "geometry-polygon"}
    body = {"id": "parcels", "enforce": True, "schema": {"properties": {"outline": shape}}}
    reply = own_map.call("POST", "/collections", None, json=body)
    if reply.ok:
        reply = own_map.call("POST", "/collections/parcels/items", None, json=point(10, 60))
    fails_from_here(request, "only the property `geometry` is read as one")
    assert reply.status_code in (400, 422)


def test_a_code_list_admits_the_codes_that_a_csv_file_brought(request, make_cluster, tmp_path):
    live = Service((cluster := make_cluster(nodes=1)).url)
    paths = live.collection(schema={"properties": {"surface": SURFACE}})
    (file := tmp_path / "paths.csv").write_text("lon,lat,surface\n10,60,2\n")
    load(cluster, paths, file, "--crs", "EPSG:4326")
    [stored] = live.features(paths)
    field = live.get(f"/collections/{paths}/schema")["properties"]["surface"]
    value = stored["properties"]["surface"]
    fails_from_here(request, "the type is widened to text, and the codes stay numbers")
    assert "oneOf" not in field or value in [code["const"] for code in field["oneOf"]]


@pytest.mark.parametrize("spelling", [UUID.upper(), f"{{{UUID}}}"], ids=["upper case", "braces"])
def test_another_spelling_of_a_uuid_is_the_same_key(request, own_map, spelling):
    wells = own_map.collection(schema=SCHEMA)
    own_map.add(wells, point(10, 60, uuid=UUID))
    own_map.commit(insert(wells, point(11, 60, uuid=spelling)), status=None)
    keys = [well["properties"]["uuid"].lower().strip("{}") for well in own_map.features(wells)]
    fails_from_here(request, "UUIDs are compared as text")
    assert keys.count(UUID) == 1
