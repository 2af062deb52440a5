"""Known issues of archives."""

import shutil

from cluster import varde, wait_until
from known import ever, fails_from_here
from service import Service

from backup.mock_bucket import PLACE
from backup.test_archive import archived, spans, start
from backup.test_kept_moments import add_road, outlast_upkeep


def is_listed(live, moment):
    return any(span["from"] <= moment <= span["to"] for span in spans(live))


def test_moments_behind_a_lost_part_of_a_base_are_not_listed(own_map, tmp_path, request):
    folder = tmp_path / "archive"
    add_road(own_map)
    start(own_map, folder)
    [base] = folder.glob(f"parts/{0:016x}*")
    shutil.rmtree(base)
    moment = archived(own_map, add_road(own_map))
    outlast_upkeep(own_map)
    listed = is_listed(own_map, moment)
    checked = varde("backup", "verify", folder, "--at", moment, check=False)
    fails_from_here(request, "a loss is noticed only by a merge that reads the part")
    assert checked.returncode == 0 or not listed


def test_a_new_archiver_does_not_list_the_moments_behind_a_known_loss(make_cluster, bucket, request):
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
    listed_again = ever(lambda: is_listed(live, lost))
    fails_from_here(request, "only the archiver's memory has the loss")
    assert not listed_again
