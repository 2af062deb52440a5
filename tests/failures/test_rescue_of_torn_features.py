"""`varde admin rescue` finds the commits that a feature's area has lost, and its id's shard has kept."""

import json

from cluster import varde
from relay import relay_to

from failures.torn_features import delete, searched, tear, write


def test_searches_agree_with_reads_by_id_after_the_rescue(make_cluster, tmp_path):
    def lost(url):
        write(url, "changed", "Point", [10, 60], "lost")
        write(url, 7, "Point", [10, 60], "lost")
        write(url, "large", "LineString", [[11 + i / 7e4, 61 + i % 2 / 7e3] for i in range(20000)], "lost")
        delete(url, "deleted")

    ahead, url = tear(make_cluster, tmp_path, ["changed", "deleted", "kept"], lost)
    others = {"kept": "old", "untouched": "old", "later": "later"}
    assert searched(url) == {"changed": "old", "deleted": "old", **others}

    def rescue(out):
        return varde("admin", "rescue", "--data", ahead.data, "--url", url, tmp_path / out, check=False)

    first = rescue("first")
    assert "/c.geojsonl: 4 features" in first.stdout
    assert first.returncode == 1 and "searches still find" in first.stderr
    stale = tmp_path / "first/c.doubtful.stale.geojsonl"
    assert json.loads(stale.read_text())["id"] == "deleted"
    for file in (tmp_path / "first/c.geojsonl", stale):
        varde("import", "--collection", "c", "--upsert", "--url", url, file)
    delete(url, "deleted")
    assert searched(url) == {"changed": "lost", "7": "lost", "large": "lost", "last": "lost", **others}
    second = rescue("second")
    assert second.returncode == 0 and "has every feature" in second.stdout, second.stdout + second.stderr


def test_a_crowded_place_is_not_searched_for_each_of_its_features(make_cluster, tmp_path):
    old = [f"old-{number}" for number in range(40)]
    ahead, url = tear(make_cluster, tmp_path, old, lambda url: write(url, "new", "Point", [10, 60], "lost"))
    with relay_to(url) as relay:
        said = varde("admin", "rescue", "--data", ahead.data, "--url", relay.url, tmp_path / "out").stdout
    assert "/c.geojsonl: 2 features" in said
    assert 0 < sum("bbox=" in path for path in relay.read) < 10
