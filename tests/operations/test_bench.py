"""varde generate and varde bench. These check answers and never speed."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import requests
from cluster import VARDE, free_ports, varde

SHORT = ("--rate", 300, "--seconds", 3, "--warm-up", 0, "--samples", 1000)


@pytest.fixture(scope="module")
def bench(make_module_cluster, tmp_path_factory):
    cluster = make_module_cluster(shard_features=4000)
    records = tmp_path_factory.mktemp("records")
    for part in ("1/2", "2/2"):
        varde("generate", "--url", cluster.url, "--features", "30k", "--part", part)

    def run(*options):
        return varde("bench", "--url", cluster.url, "--records", records, *options)

    run.records = records
    return run


def test_a_map_depends_only_on_seed_and_size():
    whole = varde("generate", "--features", "20k", "--threads", 1).stdout
    parts = [varde("generate", "--features", "20k", "--part", f"{part}/3").stdout for part in (1, 2, 3)]
    assert "".join(parts) == whole
    assert sorted(json.loads(line)["properties"]["n"] for line in whole.splitlines()) == list(range(20_000))
    assert varde("generate", "--features", "20k", "--seed", 2).stdout != whole


@pytest.mark.parametrize(
    "mode",
    [
        (),
        ("--geojson", "--gzip", "--any-node", "--no-token"),
        ("--geojson", "--gzip", "--far", "--reconnect"),
        ("--geojson",),
        ("--own-connections",),
        ("--hot-city", "--inserts", 20),
    ],
)
def test_the_mix_with_long_edits_gives_right_answers(bench, tmp_path, mode):
    edits = ("--edits", 4, "--edit-seconds", 1, "--edit-size", 100, "--contested", 0.5)
    bench(*SHORT, *edits, *mode, "--json", tmp_path / "report")
    report = json.loads((tmp_path / "report").read_text())
    assert (report["wrong"], report["failed"], report["edits"]["refusedNeedlessly"]) == (0, 0, 0)
    assert report["checked"] > 0
    assert report["edits"]["landed"] > 0


def test_the_office_gives_right_answers_beside_the_mix(bench, tmp_path):
    bench(*SHORT, "--office", 10, "--json", tmp_path / "report")
    report = json.loads((tmp_path / "report").read_text())
    assert (report["wrong"], report["failed"]) == (0, 0)
    assert all(report[request]["count"] > 0 for request in ("first page", "conflicts", "street commit"))


def test_the_office_checks_its_clashes(bench, tmp_path):
    bench(*SHORT, "--office", 100, "--hot-city", "--rank", 8, "--json", tmp_path / "report")
    report = json.loads((tmp_path / "report").read_text())
    assert (report["wrong"], report["failed"]) == (0, 0)
    assert report["conflicts"]["count"] > report["street commit"]["count"]


def test_simultaneous_runs_merge(bench, tmp_path):
    earlier = set(bench.records.iterdir())
    shared = (*SHORT, "--seed", 5, "--start-at", int(time.time()) + 2)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda part: bench(*shared, "--part", part), ["1/2", "2/2"]))
    varde("bench", "--json", tmp_path / "report", "--report", *set(bench.records.iterdir()) - earlier)
    report = json.loads((tmp_path / "report").read_text())
    assert (report["offered"], report["wrong"]) == (300, 0)
    assert report["checked"] > 0


def test_the_floor_gives_replies_of_the_size_asked_for(tmp_path):
    address = f"127.0.0.1:{free_ports(1)}"
    with subprocess.Popen([VARDE, "floor", "--listen", address, "--scratch", tmp_path]) as floor:
        try:
            options = ("--floor", f"http://{address}", "--reply-bytes", 5000, "--records", tmp_path)
            varde("bench", *SHORT, *options, "--json", tmp_path / "report")
            assert len(requests.get(f"http://{address}/123").content) == 123
            assert requests.get(f"http://{address}/99999999999").status_code == 404
        finally:
            floor.terminate()
    report = json.loads((tmp_path / "report").read_text())
    assert report["failed"] == 0
    assert report["fix"]["count"] > 0
    assert report["meanReplyBytes"] == pytest.approx(5000 * report["meanResult"] / 107, rel=0.02)


def test_the_oracle_notices_a_write_that_it_was_not_told_of(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    varde("generate", "--features", "1k", "--output", tmp_path / "map.ndjson")
    varde("import", "--url", cluster.url, "--collection", "nordkart", tmp_path / "map.ndjson")
    command = ("bench", "--url", cluster.url, "--features", "1k", "--fixes", 0, "--edits", 0, *SHORT)
    assert "0 wrong" in varde(*command, "--records", tmp_path / "a").stdout

    items = f"{cluster.url}/collections/nordkart/items"
    for road in requests.get(items, params={"filter": "kind='road'", "limit": 50}).json()["features"]:
        requests.delete(f"{items}/{road['id']}").raise_for_status()
    done = varde(*command, "--records", tmp_path / "a", check=False)
    assert done.returncode == 1
    assert "is missing" in done.stdout
    assert "NOT CHECKED" in varde(*command, "--records", tmp_path / "b").stdout


def test_long_edits_of_the_same_roads_give_right_answers(bench, tmp_path):
    edits = ("--edits", 6, "--edit-seconds", 1, "--edit-size", 500, "--contested", 0.7)
    bench(*SHORT, *edits, "--hot-city", "--json", tmp_path / "report")
    report = json.loads((tmp_path / "report").read_text())
    assert (report["wrong"], report["edits"]["refusedNeedlessly"]) == (0, 0)
    assert report["checked"] > 0
