"""What clients of the old cluster are told by one that was restored from its backup."""

import re
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import pytest
from cluster import varde, wait_until
from service import Service, insert, next_link, point, update


def key(name):
    return {"headers": {"Idempotency-Key": name}}


def restore(make, folder, nodes=1):
    cluster = make(nodes=nodes)
    Service(cluster.url).call("POST", "/cluster/splits", 204, json={"keys": [f"{1 << 60:016x}"]})
    varde("restore", "--url", cluster.url, folder)
    return cluster


@pytest.fixture(scope="module")
def story(make_module_cluster, tmp_path_factory):
    """The old cluster goes on running, so its later timestamps are of the same moments as the new one's."""
    folder = tmp_path_factory.mktemp("story") / "backup"
    old = Service(make_module_cluster(nodes=1).url)
    wells = old.collection()
    inside, outside = old.add(wells, point(10, 60, depth=1), point(20, 70, depth=1))
    pin = old.post("/snapshots", {"bbox": [9, 59, 11, 61]}, 201, **key("pin"))
    old.commit(update(wells, inside, depth=2), update(wells, outside, depth=2))
    edit = old.workspace()
    path = edit.url.removeprefix(old.url)
    stale = old.search(wells, bbox="49,49,51,51")["receipt"]
    repeats = []
    for root, receipt, status in (
        ("", stale, 200),
        ("", stale, 409),
        (path, edit.search(wells, bbox="0,0,1,1")["receipt"], 200),
    ):
        body = {"reads": [receipt], "writes": [insert(wells, point(50, 50))]}
        request = (root + "/transactions", body, status), key(f"k{len(repeats)}")
        repeats.append((request, old.post(*request[0], **request[1])))
    at = varde("backup", "--url", old.url, folder).stdout.split("snapshot ")[1][:16]
    lost = old.commit(update(wells, inside, depth=3))["commit"]
    cluster = restore(make_module_cluster, folder, nodes=3)
    new = Service(cluster.url)
    return SimpleNamespace(
        folder=folder,
        old=old,
        new=new,
        cluster=cluster,
        wells=wells,
        inside=inside,
        outside=outside,
        pin=pin,
        path=path,
        repeats=repeats,
        at=at,
        lost=lost,
    )


def assert_refuses(service, wells, foreign, known):
    own = service.search(wells)["snapshot"]
    service.get("/changes", 200, collections=wells, since=known)
    service.search(wells, 410, snapshot=foreign)
    service.get(f"/commits/{foreign}", 410)
    for net in ("false", "true"):
        service.get("/changes", 410, collections=wells, since=foreign, net=net)
        service.get("/changes", 410, collections=wells, since=foreign, until=max(own, foreign), net=net)
        service.get("/changes", 410, collections=wells, since=known, until=foreign, net=net)


def test_no_later_time_of_the_old_cluster_is_read(story):
    for later in (story.lost, story.old.search(story.wells)["snapshot"]):
        assert_refuses(story.new, story.wells, later, story.at)
        story.new.item(story.wells, story.inside, 410, snapshot=later)
    story.new.commit({**update(story.wells, story.inside, depth=4), "ifMatch": story.lost}, status=412)


def test_a_restart_does_not_bring_the_clock_back(story):
    for node in story.cluster.nodes:
        node.kill()
    story.cluster.up()
    new = Service(story.cluster.url)
    assert_refuses(new, story.wells, story.old.search(story.wells)["snapshot"], story.at)


def test_a_copy_of_the_backups_moment_follows_on(story):
    new, wells = Service(story.cluster.url), story.wells
    copy = {found["id"]: found for found in story.old.features(wells, snapshot=story.at)}
    new.add(wells, point(30, 30))
    new.commit(update(wells, story.outside, depth=5))
    since = story.at
    while commits := (page := new.get("/changes", collections=wells, since=since, limit=1))["commits"]:
        copy |= {change["id"]: change["feature"] for commit in commits for change in commit["changes"]}
        since = page["upTo"]
    assert copy == {found["id"]: found for found in new.features(wells)}


def test_a_session_from_after_the_backup_is_told_once(story):
    device = Service(story.old.url, token=True)
    device.search(story.wells)
    token = device.http.headers["Varde-Session"]
    device.url = story.cluster.url
    device.search(story.wells, 410)
    assert device.http.headers["Varde-Session"] > token
    device.search(story.wells, 200)


def test_repeats_give_their_first_results_and_other_old_tokens_are_refused(story):
    new = Service(story.cluster.url)
    session = {"Varde-Session": story.old.call("GET", "/collections", 200).headers["Varde-Session"]}
    for ((path, body, status), options), first in story.repeats:
        assert new.post(path, body, status, headers=options["headers"] | session) == first
        new.post(path, body, 400, **key("another"))
        new.post(path, body, 400)
    assert len(new.ids(story.wells, bbox="49,49,51,51")) == 1
    signed_anew = new.get("/snapshots/" + story.pin["id"])["resume"]
    pin = new.post("/snapshots", {"bbox": [9, 59, 11, 61]}, 201, **key("pin"))
    assert pin == {**story.pin, "resume": signed_anew} != story.pin
    new.get(next_link(story.old.search(story.wells, limit=1)).removeprefix(story.old.url), 400)
    new.post(story.path + "/rebase", {"upTo": story.old.get(story.path + "/conflicts")["upTo"]}, 400)


def test_history_that_the_backup_lacks_is_gone_and_not_absent(make_cluster, tmp_path):
    source = make_cluster(nodes=1)
    old = Service(source.url)
    old.call("POST", "/cluster/splits", 204, json={"keys": [f"{1 << 60:016x}"]})
    wells = old.collection()
    inside, outside = old.add(wells, point(10, 60), point(20, 70))
    filler = old.add(wells, *[point(21, 70, pad="x" * 200)] * 5000)
    at = old.post("/snapshots", {"bbox": [9, 59, 11, 61]}, 201)["snapshot"]
    path = old.workspace(bbox=[9, 59, 11, 61]).url.removeprefix(old.url)
    [later] = old.add(wells, point(10.5, 60))
    old.commit(*({"op": "delete", "collection": wells, "id": one} for one in (inside, outside, *filler)))
    old.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 1})
    target = f"/collections/{wells}/items/{outside}?snapshot={at}"
    wait_until(lambda: old.call("GET", target, None).status_code == 410, timeout=120)
    old.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 300})
    varde("backup", "--url", old.url, tmp_path / "backup")

    for url in (old.url, restore(make_cluster, tmp_path / "backup").url):
        for feature, status in ((inside, 200), (later, 404), (outside, 410)):
            Service(url).item(wells, feature, status, snapshot=at)
            Service(url + path).item(wells, feature, status, track="false")
        Service(url + path).commit(update(wells, outside, depth=1), status=410)


def test_restores_are_told_apart_and_their_dates_are_right(story, make_cluster, tmp_path):
    new = Service(story.cluster.url)
    new.post("/snapshots", {}, 201)
    taken = varde("backup", "--url", new.url, tmp_path / "second").stdout
    dates = re.findall(r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d", taken + varde("status", "--url", new.url).stdout)
    assert len(dates) >= 4
    for date in dates:
        assert abs(datetime.fromisoformat(date).replace(tzinfo=UTC) - datetime.now(UTC)) < timedelta(hours=12)

    grandchild = Service(restore(make_cluster, tmp_path / "second").url)
    at = taken.split("snapshot ")[1][:16]
    assert_refuses(grandchild, story.wells, new.search(story.wells)["snapshot"], at)
    grandchild.search(story.wells, 410, snapshot=story.old.search(story.wells)["snapshot"])
    new.search(story.wells, 410, snapshot=grandchild.search(story.wells)["snapshot"])


def test_a_repeat_that_the_empty_cluster_refused_gets_its_first_result_after_the_restore(
    make_cluster, tmp_path
):
    old, new = (Service(make_cluster(nodes=1).url) for _ in range(2))
    wells = old.collection()
    write = insert(wells, point(10, 60))
    first = old.commit(write, **key("kept"))
    patch = {"json": {"title": "Wells"}} | key("title")
    old.call("PATCH", f"/collections/{wells}", 200, **patch)
    new.call("PATCH", f"/collections/{wells}", 404, **patch)
    varde("backup", "--url", old.url, tmp_path / "backup")
    for name in ("kept", "lost"):
        new.commit(write, status=404, **key(name))
    varde("restore", "--url", new.url, tmp_path / "backup")
    assert new.commit(write, **key("kept")) == first
    new.commit(write, status=404, **key("lost"))
    new.call("PATCH", f"/collections/{wells}", 200, **patch)


def test_a_workspaces_request_that_the_empty_cluster_refused_gets_its_first_result(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    old, new = Service(make_cluster(nodes=1).url), Service(cluster.url)
    path = old.workspace().url.removeprefix(old.url) + "/dependencies"
    old.call("DELETE", path, 204, **key("kept"))
    new.call("DELETE", path, 404, **key("kept"))
    varde("backup", "--url", old.url, tmp_path / "backup")
    varde("restore", "--url", new.url, tmp_path / "backup")
    new.call("DELETE", path, 204, **key("kept"))
    cluster.down()
    cluster.up()
    new.call("DELETE", path, 204, **key("kept"))
    varde("backup", "--url", new.url, tmp_path / "again")


def test_a_cluster_that_awaits_a_restore_refuses_no_repeat(make_cluster, tmp_path):
    old = Service(make_cluster(nodes=1).url)
    new = Service(make_cluster(nodes=3, restore="true").nodes[-1].url)
    write = insert(old.collection(), point(10, 60))
    first = old.commit(write, **key("kept"))
    assert "varde restore" in new.commit(write, status=503, **key("kept"))["detail"]
    varde("backup", "--url", old.url, tmp_path / "backup")
    varde("restore", "--url", new.url, tmp_path / "backup")
    assert new.commit(write, **key("kept")) == first
    new.call("PATCH", "/cluster/settings", 422, json={"awaitsRestore": True})


def test_a_cluster_that_awaits_a_restore_can_be_opened_empty(make_cluster):
    live = Service(make_cluster(nodes=1, restore="true").url)
    live.get("/collections", 503)
    assert "varde restore" in varde("status", "--url", live.url, check=False).stdout
    varde("admin", "settings", "--url", live.url, "--repair-after=1h")
    live.get("/collections", 503)
    varde("admin", "settings", "--url", live.url, "--restore=false")
    live.collection()
