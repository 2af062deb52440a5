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


def test_an_edit_during_the_rescue_does_not_pass_for_a_loss(make_cluster, tmp_path):
    def lost(url):
        for name in ("missed", "doomed"):
            write(url, name, "Point", [10, 60], "lost")

    old = [f"old-{number}" for number in range(40)]
    ahead, url = tear(make_cluster, tmp_path, old, lost)
    for name in old[:5]:
        delete(url, name)
    edits = {
        "bbox=10%2C60": lambda: [write(url, name, "Point", [10, 60], "old") for name in old[:5]],
        "/items/doomed": lambda: delete(url, "doomed"),
    }
    with relay_to(url) as relay:
        relay.after_read = lambda path: [edits.pop(part)() for part in list(edits) if part in path]
        varde("admin", "rescue", "--data", ahead.data, "--url", relay.url, tmp_path / "out")
    assert not edits
    lines = (tmp_path / "out/c.geojsonl").read_text().splitlines()
    assert sorted(json.loads(line)["id"] for line in lines) == ["last", "missed"]


def test_features_that_overlap_share_their_answers(make_cluster, tmp_path):
    """An answer for each of them would take time and memory by the square of their number."""

    def write_squares(url):
        for number in range(60):
            x, y = 10 + number % 8 / 1e4, 60 + number // 8 / 1e4
            ring = [[x, y], [x + 0.1, y], [x + 0.1, y + 0.1], [x, y + 0.1], [x, y]]
            write(url, f"photo-{number}", "Polygon", [ring], "same")

    ahead, url = tear(make_cluster, tmp_path, [], write_squares)
    write_squares(url)
    with relay_to(url) as relay:
        said = varde("admin", "rescue", "--data", ahead.data, "--url", relay.url, tmp_path / "out").stdout
    assert "/c.geojsonl: 1 features" in said
    assert 0 < sum("bbox=" in path for path in relay.read) < 10
