"""Reverting what no single transaction could write: a large landing, and a whole import."""

import json
import re

from cluster import varde
from history_helpers import outlast_window, revert, settings
from service import Service, delete, insert, point, update


def test_a_landing_of_over_256_mib_is_reverted(make_cluster):
    live = Service(make_cluster(nodes=1).url)
    roads = live.collection()
    made = [live.add(roads, point(n, 1, text="x" * 10_000_000))[0] for n in range(28)]
    edit = live.workspace()
    for one in made:
        edit.commit(delete(roads, one))
    revert(live, edit.post("/commit")["commit"]).post("/commit")
    assert live.get(f"/collections/{roads}/count")["count"] == 28
    assert len(live.item(roads, made[-1])["properties"]["text"]) == 10_000_000


def test_an_import_is_reverted_as_a_whole(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, shard_features=1500)
    live = Service(cluster.url)
    wells = live.collection(ids="client")

    def well(number, **properties):
        return {**point(number % 70, number // 70, **properties), "id": number}

    live.add(wells, *(well(n, depth=n) for n in range(2000)))
    expected = live.features(wells)
    # The first thousand come twice.
    lines = [json.dumps(well(n % 4000, wrong=n, text="x" * 2000)) for n in range(5000)]
    (tmp_path / "wrong.geojsonl").write_text("\n".join(lines))
    told = varde(
        "import", "--url", live.url, "--collection", wells, "--upsert", tmp_path / "wrong.geojsonl"
    ).stderr
    command = re.search("to undo this import: varde (.*)", told)[1].split()
    live.commit(update(wells, 7, depth=-1), insert(wells, well(4500)))
    outlast_window(live, seconds=3)

    undo = Service(f"{live.url}/workspaces/{varde(*command, '--url', live.url).stdout.strip()}")
    refusal = undo.post("/commit", status=409)
    assert [clash["id"] for clash in refusal["conflicts"]] == [7]
    undo.post("/rebase", {"upTo": refusal["upTo"], "others": "mine"})
    undo.post("/commit")
    live.commit(delete(wells, 4500))
    assert live.features(wells) == expected

    live.post(f"/commits/{live.search(wells)['snapshot']}/revert?batch=another", {}, 404)
    settings(live, undoSeconds=1)
    outlast_window(live)
    live.post(f"/commits/{command[1]}/revert?batch={command[3]}", {}, 410)


def test_a_batch_is_reverted_only_where_it_wrote(own_map, tmp_path):
    live, batch = own_map, {"Varde-Batch": "wrong"}
    before = live.commit(insert("roads", point(1, 1)))
    copied = live.commit(insert("roads", point(2, 2)), headers=batch)["ids"]
    varde("backup", "--url", live.url, tmp_path / "backup")
    varde("restore", "--url", live.url, tmp_path / "backup", "--collection", "roads", "--as", "copy")
    expected = live.features("copy")
    live.commit(update("copy", copied[0], lanes=2), insert("copy", point(3, 3)), headers=batch)

    undo = live.post(f"/commits/{before['commit']}/revert?batch=wrong", {}, 201)["id"]
    live.post(f"/workspaces/{undo}/commit")
    assert live.ids("roads") == before["ids"] and live.features("copy") == expected
