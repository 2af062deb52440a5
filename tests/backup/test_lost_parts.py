"""An archive lists only the moments that can be restored."""

import shutil

from cluster import varde, wait_until
from history_helpers import start_with_a_wrong_clock
from known import ever
from service import Service

from backup.mock_bucket import PLACE
from backup.test_archive import archived, spans, start
from backup.test_kept_moments import add_road, roads_in, trouble


def is_listed(live, moment):
    return any(span["from"] <= moment <= span["to"] for span in spans(live))


def test_moments_behind_a_lost_part_of_a_base_are_not_listed(own_map, tmp_path):
    folder = tmp_path / "archive"
    add_road(own_map)
    start(own_map, folder)
    [base] = folder.glob(f"parts/{0:016x}*")
    moment = archived(own_map, add_road(own_map))
    shutil.rmtree(base)
    wait_until(lambda: not is_listed(own_map, moment))
    assert "missing" in trouble(own_map)
    wait_until(lambda: spans(own_map))  # From a new base.
    assert roads_in(folder, "--at", archived(own_map, add_road(own_map))) == 3


def test_an_older_base_stands_in_for_one_that_has_lost_a_part(own_map, tmp_path):
    folder = tmp_path / "archive"
    add_road(own_map)
    start(own_map, folder, retentionSeconds=1, stepSeconds=0.5)
    wait_until(lambda: len(list(folder.glob(f"index/{0:016x}-{'?' * 16}"))) > 1)
    start(own_map, folder, retentionSeconds=3600)
    wait_until(lambda: not own_map.get("/cluster/archive")["writingBase"])
    moment = archived(own_map, add_road(own_map))
    shutil.rmtree(max(folder.glob(f"parts/{0:016x}*")))
    wait_until(lambda: "missing" in trouble(own_map))
    assert is_listed(own_map, moment) and roads_in(folder, "--at", moment) == 2


def test_a_new_archiver_does_not_list_the_moments_behind_a_known_loss(make_cluster, bucket):
    cluster = make_cluster(nodes=1)
    live = Service(cluster.url)
    live.collection(id="roads")
    start(live, PLACE, **bucket.keys)
    bucket.before = lambda sent: (200, b"") if sent.method == "PUT" and "/parts/1" in sent.key else None
    for _ in range(3):  # A link that is alone in its window is not read.
        lost = archived(live, add_road(live))
    bucket.before = lambda _: None
    wait_until(lambda: len(spans(live)) > 1 and not is_listed(live, lost), 60)
    start(live, PLACE, stepSeconds=3600, **bucket.keys)  # So that no merge finds the loss again.
    cluster.nodes[0].stop()
    cluster.up()
    assert not ever(lambda: is_listed(live, lost))


def test_a_new_start_does_not_list_what_was_lost_after_the_stop(own_map, tmp_path):
    folder = tmp_path / "archive"
    add_road(own_map)
    start(own_map, folder)
    moment = archived(own_map, add_road(own_map))
    varde("archive", "stop", "--url", own_map.url)
    [base] = folder.glob(f"parts/{0:016x}*")
    shutil.rmtree(base)
    start(own_map, folder, stepSeconds=3600)
    assert not is_listed(own_map, moment)


def test_moments_are_listed_again_once_their_part_is_put_back(own_map, tmp_path):
    folder = tmp_path / "archive"
    start(own_map, folder)
    moment = archived(own_map, add_road(own_map))
    [base] = folder.glob(f"parts/{0:016x}*")
    base.rename(tmp_path / "away")
    wait_until(lambda: not is_listed(own_map, moment))
    (tmp_path / "away").rename(base)
    wait_until(lambda: is_listed(own_map, moment) and not trouble(own_map))


def test_a_lost_index_is_trouble_until_it_is_put_back(own_map, tmp_path):
    folder = tmp_path / "archive"
    start(own_map, folder)
    moment = archived(own_map, add_road(own_map))
    [index] = folder.glob(f"index/{0:016x}-{'?' * 16}")
    index.rename(tmp_path / "away")
    wait_until(lambda: spans(own_map) and not is_listed(own_map, moment))  # From a new base.
    wait_until(lambda: trouble(own_map))
    status = varde("archive", "status", "--url", own_map.url, check=False)
    assert status.returncode == 2 and "an index is missing" in status.stdout
    (tmp_path / "away").rename(index)
    wait_until(lambda: is_listed(own_map, moment) and not trouble(own_map))
    assert roads_in(folder, "--at", moment) == 1


def start_with_two_bases(live, folder, **terms):
    """Returns the first one's index. A gap lies between them."""
    start(live, folder, **terms)
    archived(live, add_road(live))
    varde("archive", "stop", "--url", live.url)
    start(live, folder, **terms)
    archived(live, add_road(live))
    return min(folder.glob(f"index/{0:016x}-{'?' * 16}"))


def await_upkeep(live, folder):
    """Until a whole round of it has ended, and its trouble is recorded."""
    for _ in range(2):  # It removes what the chain bypasses.
        since = int(archived(live, add_road(live)), 16)
        stray = folder / f"parts/{since - 1:016x}-{since:016x}/{1:016x}"
        draft = folder.parent / "draft"  # Upkeep looks only once into a folder that it finds empty.
        draft.mkdir()
        (draft / stray.name).touch()
        draft.rename(stray.parent)
        wait_until(lambda stray=stray: not stray.exists(), 60)
    archived(live, add_road(live))


def test_moments_that_expired_under_the_last_archiver_are_no_trouble(make_cluster, tmp_path):
    cluster, folder = make_cluster(nodes=1), tmp_path / "archive"
    live = Service(cluster.url)
    live.collection(id="roads")
    index = start_with_two_bases(live, folder)
    cluster.nodes[0].kill()
    index.unlink()  # As upkeep does under a shorter retention, before the next link records it.
    shutil.rmtree(folder / "parts" / index.name)
    cluster.up()
    live = Service(cluster.url)
    await_upkeep(live, folder)
    assert "missing" not in trouble(live)


def test_a_lost_index_is_trouble_though_a_fast_clock_calls_it_old(make_cluster, monkeypatch, tmp_path):
    start_with_a_wrong_clock(monkeypatch, tmp_path, 0)
    live, folder = Service(make_cluster(nodes=1).url), tmp_path / "archive"
    live.collection(id="roads")
    index = start_with_two_bases(live, folder, retentionSeconds=3600)
    (tmp_path / "next").symlink_to(str(2 * 3_600_000))
    (tmp_path / "next").rename(tmp_path / "error")
    wait_until(lambda: len(list(folder.glob(f"index/{0:016x}-{'?' * 16}"))) > 2, 60)  # The second is old too.
    index.unlink()
    wait_until(lambda: "an index is missing" in trouble(live))
