"""What 0.4.0 saved is restored, and its archive goes on through an upgrade."""

from concurrent.futures import ThreadPoolExecutor

from backup.mock_bucket import mock_bucket
from backup.test_archive import archived, refusal, spans, start
from backup.test_exact_restores import assert_has_the_other_rules, lift_one_rule, restored_at, root_of
from backup.test_kept_moments import add_road, roads_in
from cluster import varde, wait_until
from service import Service

from upgrade.releases import V040
from upgrade.test_upgrade import PATIENCE, is_well
from upgrade.test_versions import FORMAT


def test_an_archive_goes_on_through_an_upgrade(make_cluster, tmp_path):
    with V040.installed():
        cluster = make_cluster(nodes=3)
    live, folder = Service(cluster.url), tmp_path / "archive"
    live.collection(id="roads")
    start(live, folder)
    commits = [archived(live, add_road(live))]
    for node in cluster.nodes:
        with V040.installed():
            assert roads_in(folder, "--at", commits[-1]) == len(commits)
        node.stop()
        node.start()
        wait_until(lambda: all(map(is_well, cluster.nodes)), PATIENCE)
        commits.append(archived(live, add_road(live)))
    wait_until(lambda: cluster.status()["format"] == FORMAT, PATIENCE)
    commits.append(archived(live, add_road(live)))
    assert len(spans(live)) == 1
    assert [roads_in(folder, "--at", commit) for commit in commits] == [1, 2, 3, 4, 5]
    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, folder)
    assert restored.features("roads") == live.features("roads")


def test_a_stopped_archive_is_not_given_a_retention_unasked(make_cluster, tmp_path):
    with V040.installed():
        cluster = make_cluster(nodes=1)
        start(Service(cluster.url), tmp_path / "archive", retentionSeconds=90 * 86_400)
        varde("archive", "stop", "--url", cluster.url)
        cluster.down()
    cluster.up()
    command = ["archive", "start", "--url", cluster.url, tmp_path / "archive"]
    assert "pass --keep" in refusal(*command)
    varde(*command, "--keep", "90d")


def test_a_link_without_dates_keeps_the_rules_that_were_not_lifted(make_cluster):
    with V040.installed():
        live = Service(make_cluster(nodes=1).url)
    with mock_bucket() as bucket:
        assert_has_the_other_rules(restored_at(make_cluster, bucket, lift_one_rule(live, bucket)))


def test_a_backups_accounts_may_add_up_to_more_than_a_request_holds(make_cluster, tmp_path):
    names = [f"tablet{n}" for n in range(4800)]
    grant = {"role": "editor", "collections": [f"c{n:03}".ljust(120, "x") for n in range(120)]}

    def add(first):
        service = root_of(source)
        for name in names[first::8]:
            service.call("PUT", f"/accounts/{name}", 200, json=grant)

    with V040.installed(), ThreadPoolExecutor(8) as pool:
        source = make_cluster(nodes=1, memory="2GB", tls=True)
        list(pool.map(add, range(8)))
        root_of(source).run("backup", tmp_path / "backup")
        source.down()
    restored = root_of(make_cluster(nodes=1, memory="2GB", tls=True))
    restored.run("restore", tmp_path / "backup")
    assert sorted(one["name"] for one in restored.get("/accounts")["accounts"]) == sorted(names)


def test_a_backup_during_an_upgrade_is_one_that_the_release_restores(make_cluster, tmp_path):
    with V040.installed():
        cluster = make_cluster(nodes=3)
    live = Service(cluster.url)
    live.collection(id="roads")
    add_road(live)
    cluster.nodes[0].stop()
    cluster.nodes[0].start()
    wait_until(lambda: all(map(is_well, cluster.nodes)), PATIENCE)
    varde("backup", "--url", cluster.nodes[0].url, tmp_path / "backup")
    with V040.installed():
        restored = Service(make_cluster(nodes=1).url)
        varde("restore", "--url", restored.url, tmp_path / "backup")
    assert restored.features("roads") == live.features("roads") != []
