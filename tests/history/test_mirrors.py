"""A copy that follows the feed as docs/reference/api.md says equals the map, whatever comes between."""

import pytest
from backup.test_restore_chains import backed_up, lead_of
from backup.test_restored_clients import restore
from cluster import wait_until
from history_helpers import start_with_a_wrong_clock
from python_client.test_python_client import TOWN, varde
from service import Service, delete, insert, point, update
from staff import Staff


def road(name, **properties):
    return insert("roads", {**point(9.5, 47.1, **properties), "id": name})


def contents(mirror):
    return {one.id: one.properties for one in mirror.features("roads")}


def lose_coverage(live, mirror):
    since = {"collections": "roads", "since": mirror.up_to}
    wait_until(lambda: live.call("GET", "/changes", None, params=since).status_code == 410)


@pytest.mark.parametrize("pin_runs_out", [False, True])
def test_what_came_and_went_around_a_loss_of_coverage_does_not_stay(make_cluster, pin_runs_out):
    live = Service(make_cluster(nodes=1, recent_window=2).url)
    live.collection(id="roads", ids="client")
    live.commit(road("bridge", state="open"), road("ford"))
    with varde.Client(live.url) as db, db.mirror("roads", TOWN) as mirror:
        live.commit(road("detour"), update("roads", "bridge", state="closed"), delete("roads", "ford"))
        mirror.sync()
        assert contents(mirror) == {"bridge": {"state": "closed"}, "detour": {}}
        live.commit(delete("roads", "detour"), update("roads", "bridge", state="open"), road("ford"), road(7))
        if pin_runs_out:
            db.pins()[0].release()
        else:
            db.search = None  # Nothing is downloaded again.
        lose_coverage(live, mirror)
        mirror.sync()
        assert contents(mirror) == {"bridge": {"state": "open"}, "ford": {}, 7: {}}
        live.commit(delete("roads", "7"))
        mirror.sync()
        assert mirror.get("roads", 7) is None and len(db.pins()) == 1
    assert not live.get("/snapshots")["snapshots"]


def test_an_account_that_may_not_pin_keeps_a_mirror(make_cluster):
    staff = Staff(make_cluster(nodes=1, tls=True))
    staff.kari.collection(id="roads", ids="client")
    staff.kari.commit(road("bridge"))
    token = staff.root.call("PUT", "/accounts/tablet", 200, json={"role": "reader"}).json()["token"]
    with varde.Client(staff.root.url, token=token, ca_file=str(staff.cluster.dir / "tls/ca.crt")) as db:
        quota = [db.pin() for _ in range(10)]
        mirror = db.mirror("roads", TOWN)
        assert len(db.pins()) == len(quota)
        staff.kari.commit(road("ford"))
        mirror.sync()
        assert contents(mirror) == {"bridge": {}, "ford": {}}


def test_a_feed_can_begin_at_the_present(live, roads):
    before = live.add(roads, point(1, 1))
    start = live.get("/changes", collections=roads, since="now")
    [after] = live.add(roads, point(2, 2))
    assert not start["commits"] and live.ids(roads, snapshot=start["resume"]) == before
    [commit] = live.get("/changes", collections=roads, since=start["resume"])["commits"]
    assert commit["changes"][0]["id"] == after
    live.get(
        "/changes", 410, collections=roads, since=start["resume"].replace(start["upTo"], commit["commit"])
    )


def test_no_other_cluster_accepts_a_resume_token(make_cluster, monkeypatch, tmp_path):
    source = Service(make_cluster(nodes=1).url)
    source.collection(id="roads", ids="client", historySeconds=10**8)
    folder = backed_up(source, tmp_path / "backup")
    twins = [restore(make_cluster, folder) for _ in range(2)]
    behind, ahead = sorted(twins, key=lambda twin: lead_of(Service(twin.url)))
    here, twin = Service(behind.url), Service(ahead.url)
    here.commit(road("here"))
    twin.commit(road("there"))
    tokens = [other.get("/changes", collections="roads", since="now")["resume"] for other in (source, twin)]
    mirror = varde.Client(twin.url).mirror("roads")
    mirror.sync()

    # By then the other restore's timestamps are in this one's history.
    behind.down()
    start_with_a_wrong_clock(monkeypatch, tmp_path, 8 * 86_400)
    behind.up()
    for token in tokens:
        assert "another cluster" in here.get("/changes", 410, collections="roads", since=token)["detail"]
        here.search("roads", 410, snapshot=token)
    mirror._db = varde.Client(here.url)  # Without the session, which would give the move away too.
    mirror.sync()
    assert contents(mirror) == {"here": {}}
