"""What other requests do to a collection while its new rules are being checked."""

import itertools
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from secrets import token_hex

import pytest
from cluster import ROOT, varde, wait_until
from service import Service, feature, insert, point
from upgrade.test_old_reads import key_at

sys.path.insert(0, str(ROOT / "clients/python"))

import varde as library

RULES = {"enforce": True, "noOverlap": True}
SQUARE = feature({"type": "Polygon", "coordinates": [[[0, 0], [1, 0], [1, 1], [0, 1], [0, 0]]]})


class Site:
    """No check can end while one node is paused, since it has the only replica of a shard."""

    def __init__(self, cluster):
        keys = [f"{number << 56:016x}" for number in range(1, 12)]
        Service(cluster.url).call("POST", "/cluster/splits", 204, json={"keys": keys})

        def placed():
            status = cluster.status()
            holders = {node for shard in status["shards"] for node in shard["replicas"]}
            return status["moves"] == 0 and holders - set(status["catalogue"]["replicas"])

        self.holder = cluster.node(min(wait_until(placed, 60)))
        self.url = cluster.node(cluster.status()["catalogue"]["replicas"][0]).url

    @property
    def live(self):
        return Service(self.url)

    def patch(self, name, status, body):
        return self.live.call("PATCH", f"/collections/{name}", status, json=body).json()

    def described(self, name):
        return self.live.get(f"/collections/{name}")

    def await_state(self, name, state):
        wait_until(lambda: self.described(name).get("proposedRules", {}).get("state") == state)

    @contextmanager
    def stalled(self):
        with ThreadPoolExecutor() as pool:
            self.holder.pause()
            try:
                yield pool
            finally:
                self.holder.resume()


@pytest.fixture(scope="module")
def site(make_module_cluster):
    return Site(make_module_cluster(nodes=2, replicas=1))


def parcels(site, overlapping, **options):
    name = site.live.collection(**options)
    site.live.add(name, *[SQUARE] * (2 if overlapping else 1))
    return name


def test_a_request_for_rules_undoes_nothing_that_came_while_it_waited(site):
    name = parcels(site, overlapping=False)
    with site.stalled() as pool:
        first = pool.submit(site.patch, name, None, RULES | {"title": "first", "description": "first"})
        site.await_state(name, "checking")
        second = pool.submit(site.patch, name, None, {"historySeconds": 1000, "title": "second"})
        wait_until(lambda: site.described(name).get("historySeconds") == 1000)
    first.result(), second.result()
    site.await_state(name, None)
    wanted = RULES | {"historySeconds": 1000, "title": "second", "description": "first"}
    assert site.described(name).items() >= wanted.items()


def test_refused_rules_change_nothing_also_after_a_202(site):
    name = parcels(site, overlapping=True, title="old", schema={"properties": {"old": {}}})
    body = RULES | {"title": "new", "historySeconds": 1000, "schema": {"properties": {"new": {}}}}
    with site.stalled():
        site.patch(name, 202, body)
    site.await_state(name, "refused")
    assert site.described(name)["title"] == "old" and "historySeconds" not in site.described(name)
    assert set(site.live.get(f"/collections/{name}/schema")["properties"]) == {"geometry", "old"}


def test_other_rules_wait_their_turn(site):
    name, roads = parcels(site, overlapping=False), site.live.collection()
    with site.stalled() as pool:
        pool.submit(site.patch, name, None, RULES)
        site.await_state(name, "checking")
        site.patch(name, 503, {"notCrossedBy": [roads]})
    site.await_state(name, None)
    assert site.described(name).items() >= (RULES | {"notCrossedBy": []}).items()


def test_clients_do_not_take_rules_that_vanished_for_rules_that_stand(site):
    names = [parcels(site, overlapping=False) for _ in range(2)]
    client = library.Client(site.url, route=False)
    command = ("collection", "rules", names[1], "--enforce", "--no-overlap", "--url", site.url)
    with site.stalled() as pool:
        python = pool.submit(client.set_rules, names[0], no_overlap=True)
        shell = pool.submit(varde, *command, check=False)
        for name in names:
            site.await_state(name, "checking")
        site.patch(names[1], 202, RULES)  # By its end, both have had their own 202.
        list(pool.map(lambda name: site.patch(name, 200, {"enforce": False}), names))
        with pytest.raises(library.Conflict):
            python.result(timeout=30)
        assert "another request ended the check" in shell.result(timeout=30).stderr


def test_the_repeat_of_a_202_gives_the_verdict(site):
    name = parcels(site, overlapping=True)
    request = {"json": RULES, "headers": {"Idempotency-Key": "verdict"}}
    with site.stalled():
        site.live.call("PATCH", f"/collections/{name}", 202, **request)
    site.await_state(name, "refused")
    site.patch(name, 200, {"enforce": True})
    problem = site.live.call("PATCH", f"/collections/{name}", 422, **request).json()
    assert problem["violations"][0]["rule"] == "noOverlap"


@pytest.mark.parametrize(
    ("time", "status"),
    [
        ("2024-01-01T12:00:00+99:99", 422),
        ("2024-01-01T12:00:00.Z", 422),
        ("2023-02-29T12:00:00Z", 422),
        ("2016-12-31T23:59:60Z", 200),
        ("2024-01-01t12:00:00z", 200),
        ("2024-01-01T12:00:00.5-01:30", 200),
    ],
)
def test_times_are_those_of_rfc_3339(site, time, status):
    name = site.live.collection(enforce=True, schema={"properties": {"at": {"format": "date-time"}}})
    site.live.commit(insert(name, point(1, 1, at=time)), status=status)


def received_bytes(live):
    metrics = live.call("GET", "/metrics", 200).text
    return float(re.search(r"^varde_peer_received_bytes_total (\S+)", metrics, re.MULTILINE)[1])


def test_no_commit_goes_beneath_one_from_the_check_that_ends_a_rule(make_cluster):
    """The check lasts at least until its node has fetched the features. A commit may miss that time."""
    count, size = 20_000, 200
    cluster = make_cluster(nodes=2, replicas=1)
    live, east = Service(cluster.url), key_at(100, 60)
    live.call("POST", "/cluster/splits", 204, json={"keys": [east]})
    name, wells = live.collection(**RULES), live.collection()
    live.add(name, SQUARE)
    for _ in range(10):
        live.add(name, *(point(100, 60, noise=token_hex(size // 2)) for _ in range(count // 10)))

    def node_without_them():
        status = cluster.status()
        _, holders = max(
            (one["keys"][0], one["replicas"]) for one in status["shards"] if one["keys"][0] <= east
        )
        return status["moves"] == 0 and [node for node in cluster.nodes if node.id not in holders]

    url = wait_until(node_without_them, 120)[0].url
    live, path = Service(url), f"/collections/{name}"
    halfway = received_bytes(live) + count * size / 2
    ending = {"noOverlap": False, "schema": {"properties": {"noise": {"type": "string"}}}}

    def overwrite(x):
        receipt = live.search(wells, bbox=f"{x},4,{x + 0.001},6")["receipt"]
        return receipt, live.commit(insert(wells, point(x + 0.0005, 5)))["commit"]

    receipt, ruled = overwrite(4)
    with ThreadPoolExecutor() as pool:
        patch = pool.submit(Service(url).call, "PATCH", path, None, json=ending)
        for turn in itertools.count():
            latest = overwrite(5 + turn / 500)
            if patch.done() or received_bytes(live) > halfway:
                break
            receipt, ruled = latest
        assert patch.result().status_code in (200, 202)
    wait_until(lambda: "proposedRules" not in live.get(path), 120)
    assert live.commit(insert(name, SQUARE), reads=[receipt], status=409)["code"] == "conflict"
    assert live.get(f"{path}/count", bbox="0,0,1,1", snapshot=ruled)["count"] == 1
