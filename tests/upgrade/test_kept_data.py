"""Data folders that earlier versions wrote must still open, and give the answers that they gave then.

A release with a new format adds its own, and replaces none. In tests:
python3 -m upgrade.test_kept_data VERSION
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

import pytest
import requests
from api.test_api_schema import assert_schema_is_true
from api.test_compact_pages import BINARY, read_pages
from cluster import free_ports, lone_node, wait_until
from service import Service, delete, insert, line, point, update

from upgrade.releases import is_well_as_a_copy

KEPT = Path(__file__).parents[1] / "kept"


def post(url, body=None, **headers):
    reply = requests.post(url, json=body or {}, headers=headers)
    reply.raise_for_status()
    return reply.json()


def features(url):
    return sorted(requests.get(url).json()["features"], key=lambda feature: str(feature["id"]))


def write_folder(folder):
    port = free_ports(2)
    url = f"http://127.0.0.1:{port}"
    with lone_node(folder / "data", port, "--found", "--threads=2", "--shard-features=100"):
        post(f"{url}/collections", {"id": "roads"})
        post(f"{url}/collections", {"id": "poles", "ids": "client"})
        roads = [line((9 + i / 300, 47), (9 + i / 300, 47 + 1 / 3000), lanes=i) for i in range(300)]
        ids = post(f"{url}/transactions", {"writes": [insert("roads", road) for road in roads]})["ids"]
        poles = [
            {**point(9.5, 47.1, 450.5, name="Trøndelag", big=2**63 - 1), "id": name} for name in (7, "a")
        ]
        post(f"{url}/transactions", {"writes": [insert("poles", pole) for pole in poles]})
        pinned = post(f"{url}/snapshots")["snapshot"]
        workspace = "/workspaces/" + post(f"{url}/workspaces", {"name": "redraw"})["id"]
        post(f"{url}{workspace}/transactions", {"writes": [update("roads", ids[0], lanes=-1)]})
        post(f"{url}/transactions", {"writes": [update("roads", each, lit=True) for each in ids[100:200]]})
        wait_until(lambda: len(requests.get(f"{url}/cluster").json()["shards"]) > 2)
        wait_until(lambda: list(folder.glob("data/*/*.data")))
        # The last commit is only in the log.
        last = {"writes": [delete("roads", ids[1])]}
        result = post(f"{url}/transactions", last, **{"Idempotency-Key": "last"})
        items = "/collections/roads/items?limit=1000"
        paths = [
            items,
            f"{items}&snapshot={pinned}",
            f"{workspace}{items}&track=false",
            "/collections/poles/items",
        ]
        answers = {path: features(url + path) for path in paths}
    expected = {"answers": answers, "workspace": workspace, "edited": ids[0], "retry": [last, result]}
    (folder / "expected.json").write_text(json.dumps(expected))


@pytest.mark.parametrize("archive", sorted(path.name for path in KEPT.glob("*.tar.xz")))
def test_a_kept_folder_opens(archive, tmp_path):
    with tarfile.open(KEPT / archive) as kept:
        kept.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    port = free_ports(2)
    url = f"http://127.0.0.1:{port}"
    with lone_node(tmp_path / "data", port):
        wait_until(lambda: is_well_as_a_copy(url))
        for path, answer in expected["answers"].items():
            assert features(url + path) == answer
        old, new = (read_pages(Service(url), "roads", BINARY + kind, limit=70) for kind in ("", ";version=2"))
        assert new[:2] == (2, old[1])
        for root in ("", expected["workspace"]):
            assert_schema_is_true(Service(url + root), "roads")
        request, result = expected["retry"]
        assert post(f"{url}/transactions", request, **{"Idempotency-Key": "last"}) == result
        post(f"{url}{expected['workspace']}/commit")
        edited = requests.get(f"{url}/collections/roads/items/{expected['edited']}").json()
        assert edited["properties"] == {"lanes": -1}


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        write_folder(Path(scratch))
        with tarfile.open(KEPT / f"{sys.argv[1]}.tar.xz", "x:xz") as made:
            made.add(scratch, ".")
