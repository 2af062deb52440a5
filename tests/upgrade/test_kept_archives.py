"""What a release has archived or backed up is restored, and its archive goes on after the upgrade."""

import base64
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from backup.mock_bucket import mock_bucket
from backup.test_archive import archived, refusal, spans, start
from backup.test_exact_restores import assert_has_the_other_rules, lift_one_rule, restored_at, root_of
from backup.test_kept_moments import add_road, roads_in
from cluster import varde
from service import Service

TABLETS = [f"tablet{n}" for n in range(4800)]


def destination(scene):
    """The catalogue has this path, so it is the same in every run. Whoever has the port has it too."""
    link = Path(f"/tmp/varde-scene-{scene.port}-archive")
    link.unlink(missing_ok=True)
    link.symlink_to(scene.folder)
    return link / "archive"


def running_archive(scene):
    live = Service(scene.start(3).url)
    live.collection(id="roads")
    start(live, destination(scene))
    return {"commits": [archived(live, add_road(live)) for _ in range(2)], "roads": live.features("roads")}


@pytest.mark.parametrize("version", ["0.4.0", "0.5.0", "0.6.0"])
def test_an_archive_is_restored(kept, version, make_cluster):
    scene = kept(running_archive, version)
    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, scene.folder / "archive")
    assert restored.features("roads") == scene.facts["roads"]


@pytest.mark.parametrize("version", ["0.4.0", "0.5.0", "0.6.0"])
def test_an_archive_goes_on_through_an_upgrade(kept, version, make_cluster):
    scene = kept(running_archive, version)
    folder = destination(scene)
    live = Service(scene.upgraded().url)
    commits = [*scene.facts["commits"], archived(live, add_road(live))]
    assert len(spans(live)) == 1
    assert [roads_in(folder, "--at", commit) for commit in commits] == [1, 2, 3]
    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, folder)
    assert restored.features("roads") == live.features("roads")


def stopped_archive(scene):
    url = scene.start().url
    start(Service(url), destination(scene), retentionSeconds=90 * 86_400)
    varde("archive", "stop", "--url", url)


def test_a_stopped_archive_is_not_given_a_retention_unasked(kept):
    scene = kept(stopped_archive, "0.4.0")
    command = ["archive", "start", destination(scene), "--url", scene.upgraded().url]
    assert "pass --keep" in refusal(*command)
    varde(*command, "--keep", "90d")


def lifted_rule(scene):
    with mock_bucket() as bucket:
        commit = lift_one_rule(Service(scene.start().url), bucket)
        scene.forget_the_cluster()
        objects = {key: base64.b64encode(value).decode() for key, value in bucket.objects.items()}
    return {"commit": commit, "objects": objects}


def test_a_link_without_dates_keeps_the_rules_that_were_not_lifted(kept, make_cluster):
    facts = kept(lifted_rule, "0.4.0").facts
    with mock_bucket() as bucket:
        bucket.objects.update({key: base64.b64decode(value) for key, value in facts["objects"].items()})
        assert_has_the_other_rules(restored_at(make_cluster, bucket, facts["commit"]))


def many_accounts(scene):
    grant = {"role": "editor", "collections": [f"c{n:03}".ljust(120, "x") for n in range(120)]}
    source = scene.start(memory="2GB", tls=True)

    def add(first):
        service = root_of(source)
        for name in TABLETS[first::8]:
            service.call("PUT", f"/accounts/{name}", 200, json=grant)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add, range(8)))
    root_of(source).run("backup", scene.folder / "backup")
    scene.forget_the_cluster()


def test_a_backups_accounts_may_add_up_to_more_than_a_request_holds(kept, make_cluster):
    restored = root_of(make_cluster(nodes=1, memory="2GB", tls=True))
    restored.run("restore", kept(many_accounts, "0.4.0").folder / "backup")
    assert sorted(one["name"] for one in restored.get("/accounts")["accounts"]) == sorted(TABLETS)
