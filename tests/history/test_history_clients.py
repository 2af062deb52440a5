"""History and undo from Python and from the command line."""

import json
import sys
from datetime import UTC, datetime, timedelta

import pytest
from cluster import ROOT, varde
from service import delete, point, update

sys.path.insert(0, str(ROOT / "clients/python"))

import varde as client  # noqa: E402


def test_python(cluster):
    with client.Client(cluster.url, crs="EPSG:25833") as db:
        db.create_collection("wells", ids="client", storage_crs="EPSG:25833", history_seconds=3600)
        place = {"type": "Point", "coordinates": [262000.5, 6650000.25]}
        made = db.transact(lambda tx: tx.insert("wells", place, {"depth": 1}, id="way/7"))
        bad = db.transact(lambda tx: tx.delete("wells", "way/7"))
        undo = db.revert(bad.timestamp, name="Oops")
        assert db.get("wells", "way/7") is None and undo.name == "Oops"
        undo.commit()

        versions = db.history("wells", "way/7")
        assert [one.commit for one in versions[1:]] == [bad.timestamp, made.timestamp]
        assert versions[0].feature == versions[2].feature and versions[1].feature is None
        assert versions[0].feature.geometry == place and versions[0].author is None and versions.since is None
        assert abs(versions[0].time - datetime.now(UTC)) < timedelta(minutes=1)
        assert db.history("wells", "way/7", limit=2) == versions[:2]
        assert [len(db.search("wells", snapshot=one.time.isoformat())) for one in versions] == [1, 0, 1]
        with pytest.raises(client.NotFound):
            db.history("wells", "absent")
        db.keep_history("wells", 0)
        with pytest.raises(client.NotFound):
            db.revert(db.search("wells").snapshot)


def test_command_line(cluster, live, roads):
    def run(*arguments, **options):
        return varde(*arguments, "--url", cluster.url, **options)

    assert run("collection", "history", roads).stdout == "No history is kept.\n"
    assert "(365 days)" in run("collection", "history", roads, "--keep", "365d").stdout
    (road,) = live.add(roads, point(1, 1, lanes=1))
    for lanes in range(2, 104):
        live.commit(update(roads, road, lanes=lanes))
    bad = live.commit(delete(roads, road))["commit"]
    workspace = run("revert", bad).stdout.strip()
    run("workspace", "commit", workspace)

    lines = run("history", roads, road).stdout.splitlines()
    assert lines[1].startswith(bad)
    assert [line.split("Z: ")[1] for line in lines[:-1]] == [
        'inserted {"lanes":103}',
        "deleted",
        *(f'changed "lanes" {lanes - 1} -> {lanes}' for lanes in range(103, 1, -1)),
    ]
    assert lines[-1].endswith('{"lanes":1}')
    assert run("history", roads, road, "--limit", 3).stdout.splitlines() == lines[:3]
    listed = [json.loads(line) for line in run("history", roads, road, "--json").stdout.splitlines()]
    assert len(listed) == 105 and listed[1]["feature"] is None
    assert "has had no feature" in run("history", roads, "absent", check=False).stderr
    assert "not a commit" in run("revert", "yesterday", check=False).stderr
    assert run("collection", "history", roads, "--keep", "0").stdout == "No history is kept.\n"
