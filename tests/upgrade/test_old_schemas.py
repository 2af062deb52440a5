"""kept/schemas has a backup by 0.1.0 of one collection, "wells", which was made with SCHEMA."""

import tarfile
from pathlib import Path

from cluster import varde
from service import Service, insert, point

SCHEMA = {"required": ["name"], "properties": {"name": {"type": "string"}}}


def test_a_schema_that_lost_its_keywords_is_asked_for_again(make_cluster, tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "kept/schemas/0.1.0.tar.xz") as kept:
        kept.extractall(tmp_path)
    live = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", live.url, tmp_path / "backup")
    assert "again" in live.call("PATCH", "/collections/wells", 422, json={"enforce": True}).json()["detail"]
    live.call("PATCH", "/collections/wells", 200, json={"enforce": True, "schema": SCHEMA})
    live.commit(insert("wells", point(1, 1)), status=422)


def test_a_new_schema_without_keywords_is_not(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    wells = live.collection(schema={"properties": SCHEMA["properties"]})
    for enforce in (True, False, True):
        live.call("PATCH", f"/collections/{wells}", 200, json={"enforce": enforce})
