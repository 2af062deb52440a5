"""varde import with --upsert, --workspace and --atomic."""

import json
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import VARDE, varde, wait_until
from service import point, update

PADDING = "x" * 4000  # So that a few thousand features fill one of the chunks in which a file is read.


def numbered(ids, **properties):
    return [{**point(id % 100, id % 77, **properties), "id": id} for id in ids]


@pytest.fixture
def load(cluster, tmp_path):
    def run(collection, features, *options, check=True):
        path = tmp_path / "in.ndjson"
        path.write_text("".join(json.dumps(one) + "\n" for one in features))
        return varde("import", "--url", cluster.url, "--collection", collection, path, *options, check=check)

    return run


def values(service, collection):
    return {one["id"]: one["properties"].get("v") for one in service.features(collection, properties="v")}


def open_workspaces(live):
    return {one["id"] for one in live.get("/workspaces")["workspaces"]}


def test_upsert_replaces_and_adds(live, load):
    load("parcels", numbered(range(3), v=1, old=True), "--upsert")
    assert load("parcels", numbered(range(2, 5), v=2), check=False).returncode == 1
    load("parcels", numbered(range(1, 6), v=3), "--upsert")
    assert values(live, "parcels") == {0: 1, 1: 3, 2: 3, 3: 3, 4: 3, 5: 3}
    assert live.item("parcels", 1)["properties"] == {"v": 3}


@pytest.mark.parametrize("options", [[], ["--atomic"]])
def test_of_features_with_one_id_the_last_wins(live, load, options):
    parcels = live.collection(ids="client")
    rounds = [{**one, **point(-v, v, v=v, pad=PADDING)} for v in range(12) for one in numbered(range(1500))]
    load(parcels, rounds, "--upsert", "--threads=8", *options)
    assert values(live, parcels) == dict.fromkeys(range(1500), 11)


def test_an_edited_export_updates_features_whose_ids_the_server_made(cluster, live, roads, load):
    kept, changed, gone = live.add(roads, *(point(n, n, v=n) for n in range(3)))
    exported = json.loads(varde("export", "--url", cluster.url, "--collection", roads).stdout)["features"]
    by_id = {one["id"]: one for one in exported}
    live.call("DELETE", f"/collections/{roads}/items/{gone}", 204)
    lines = [by_id[changed] | point(50, 50, v=10), by_id[gone], point(9, 9, v=9), *numbered([7], v=7)]
    done = load(roads, lines, "--upsert", check=False)
    reasons = dict(re.findall(r"^line (\d+): (.*)$", done.stderr, re.MULTILINE))
    assert done.returncode == 1 and sorted(reasons) == ["2", "4"]
    assert "has been deleted" in reasons["2"] and "makes its own ids" in reasons["4"]
    found = values(live, roads)
    assert (found.pop(kept), found.pop(changed), list(found.values())) == (0, 10, [9])
    assert live.ids(roads, bbox="49,49,51,51") == [changed]


@pytest.mark.parametrize(
    ("features", "options", "reason"),
    [
        ([point(1, 1)], ["--upsert"], "first ones have none"),
        (numbered([1]), ["--upsert", "--ids=server"], "only one of them"),
        (numbered([1]), ["--workspace=0000000000000001"], "no such workspace"),
        (numbered([1]), ["--workspace=../cluster"], "expected a workspace's id"),
        (numbered([1]), ["--workspace", ""], "expected a workspace's id"),
        (numbered([1]), ["--atomic", "--resume=1-1"], "excludes"),
    ],
)
def test_options_that_cannot_work_create_nothing(live, load, features, options, reason):
    done = load("never", features, *options, check=False)
    assert done.returncode != 0 and reason in done.stderr
    live.get("/collections/never", 404)


def test_an_import_into_a_workspace_shows_only_its_real_changes_and_waits_for_the_commit(live, load):
    load("yearly", numbered(range(10_000), v=1))
    edit = live.workspace()
    new = numbered(range(9_998), v=1) + numbered(range(9_998, 10_001), v=2)
    load("yearly", new, "--upsert", "--workspace", edit.get("")["id"])
    listed = [change for page in edit.pages("/changes") for change in page["changes"]]
    assert {one["id"]: one["change"] for one in listed} == {
        9998: "updated",
        9999: "updated",
        10000: "inserted",
    }
    assert values(live, "yearly") == dict.fromkeys(range(10_000), 1)
    edit.post("/commit")
    assert values(live, "yearly") == {one["id"]: one["properties"]["v"] for one in new}
    assert "committed" in load("yearly", new, "--workspace", edit.get("")["id"], check=False).stderr


def test_a_resumed_import_into_a_workspace_stores_nothing_twice(live, roads, load):
    edit = live.workspace()
    features = [point(n / 1e3, 1, v=n) for n in range(20_000)]
    options = ["--workspace", edit.get("")["id"]]
    [value] = re.findall(r"--resume (\S+)", load(roads, features, *options).stderr)
    load(roads, features, *options, "--resume", value)
    assert sorted(values(edit, roads).values()) == list(range(20_000))


def test_an_atomic_import_appears_at_once(live, roads, load):
    before, counts = open_workspaces(live), set()
    with ThreadPoolExecutor() as pool:
        running = pool.submit(load, roads, [point(n / 1e3, n % 50) for n in range(30_000)], "--atomic")
        while not running.done():
            counts.add(len(live.features(roads, properties="")))
    assert "committed at" in running.result().stderr
    assert counts <= {0, 30_000} and len(live.features(roads)) == 30_000
    assert open_workspaces(live) == before


@pytest.mark.parametrize("last", [point(500, 1), "no feature"])
def test_one_bad_record_undoes_an_atomic_import(live, roads, load, last):
    before = open_workspaces(live)
    done = load(roads, [*(point(n / 1e3, 1) for n in range(10_000)), last], "--atomic", check=False)
    assert (
        done.returncode == 1 and "line 10001" in done.stderr and "nothing was put on the map" in done.stderr
    )
    assert live.features(roads) == [] and open_workspaces(live) == before


@pytest.mark.parametrize("trouble", ["interrupt", "clash"])
def test_an_atomic_import_that_cannot_finish_names_its_workspace(cluster, live, trouble):
    parcels = live.collection(ids="client")
    live.add(parcels, *numbered([0], v=0))
    before = open_workspaces(live)
    command = [VARDE, "import", "--url", cluster.url, "--collection", parcels, "-", "--atomic", "--upsert"]
    command = ["env", "--default-signal=INT", *command]  # A shell's background jobs inherit it ignored.
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as running:
        running.stdin.writelines(json.dumps(one) + "\n" for one in numbered(range(6000), v=1, pad=PADDING))
        running.stdin.flush()
        (id,) = wait_until(lambda: open_workspaces(live) - before)
        wait_until(lambda: live.get(f"/workspaces/{id}/changes", limit=1)["changes"])
        if trouble == "interrupt":
            running.send_signal(signal.SIGINT)
            running.wait()
        else:
            live.commit(update(parcels, 0, v=2))
        said = running.communicate()[1]
    assert running.returncode != 0 and len(values(live, parcels)) == 1
    assert f"varde workspace {'discard' if trouble == 'interrupt' else 'commit'} {id}" in said
    varde("workspace", "commit", id, "--keep=theirs", "--url", cluster.url)
    assert trouble == "interrupt" or values(live, parcels) == dict.fromkeys(range(6000), 1) | {0: 2}
