"""A collection that 0.3.0 damaged is closed wherever it is restored."""

from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from cluster import varde, wait_until
from service import Service, point

from upgrade.releases import V030
from upgrade.test_released_catalogue import WELLS, Site, restart


def test_one_whose_erased_crs_is_hidden_is_closed_in_a_young_cluster(make_cluster, tmp_path):
    with V030.installed():
        site = Site(make_cluster(nodes=5, threads=1, shard_features=40))
        site.make_large()
        sound = site.live.collection()
        site.live.add(sound, point(180, 90))
        with site.checking():
            site.checkpoint()
            restart(site.keepers)
        site.live.call("PATCH", WELLS, 200, json={"title": "later"})
        varde("backup", "--url", site.live.url, tmp_path / "backup")
        site.cluster.down()
    # Time leapt at the restarts, and only a restored cluster's is surely further on.
    young = restore(make_cluster, backed_up(Service(make_cluster(nodes=1).url), tmp_path / "empty"))
    for name in (sound, "wells"):
        varde("restore", "--url", young.url, tmp_path / "backup", "--collection", name, "--as", name)
    closed = wait_until(lambda: young.status().get("closedCollections"))
    assert [one["id"] for one in closed] == ["wells"]
