"""Releases up to 0.4.0 stored the catalogue without the description that waits with new rules.

In each scene the released program has done that damage.
"""

import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any

import pytest
import requests
from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from cluster import Node, varde, wait_until
from known import fails_from_here
from service import Service, point

from upgrade.releases import FORMAT
from upgrade.scenes import PATIENCE, Scene, format_at, is_well, revived

WELLS, FEATURES = "/collections/wells", 600
LONG_SCHEMA = {"properties": {"a": {"description": "x" * 60_000}}}


def described(node: Node) -> Any:
    return requests.get(node.url + WELLS, timeout=30).json()


def restart(nodes: Iterable[Node]) -> None:
    for node in nodes:
        node.kill()
        node.start()


class Site:
    """Three nodes keep the catalogue. The other two are a shard's majority, and so can hold up a check."""

    def __init__(self, scene: Scene, storage: str = "EPSG:25833") -> None:
        self.cluster = cluster = scene.start(5, threads=1, shard_features=40)
        first = Service(cluster.url)
        first.post("/collections", {"id": "wells", "storageCrs": storage, "title": "old"}, 201)
        first.add("wells", *(point(15 + n / 1000, 60) for n in range(FEATURES)))
        wait_until(self.is_spread, PATIENCE)
        self.live = Service(self.keepers[0].url)

    def is_spread(self) -> bool:
        status = self.cluster.status()
        self.keepers = [node for node in self.cluster.nodes if node.id in status["catalogue"]["replicas"]]
        self.others = [node for node in self.cluster.nodes if node not in self.keepers]
        pair = {node.id for node in self.others}
        held = any(pair <= set(shard["replicas"]) for shard in status["shards"])
        return held and len(pair) == 2 and status["moves"] == 0

    def make_large(self) -> None:
        for _ in range(18):
            self.live.collection(schema=LONG_SCHEMA)

    def checkpoint(self) -> None:
        """The catalogue takes one after 32 MiB of commands, even of those that fail."""

        def files(node: Node) -> set[str]:
            found = set()
            for path in node.data.glob("lane-*/*.data"):
                with suppress(FileNotFoundError), path.open("rb") as file:
                    if file.read(8) == b"VardeCat":
                        found.add(str(path))
            return found

        before = {node: files(node) for node in self.keepers}
        for _ in range(40):
            done = all(files(node) - known for node, known in before.items())
            for _ in range(40):
                self.live.post("/collections", {"id": "wells", "schema": LONG_SCHEMA}, 409)
            if done:
                return
        pytest.fail("no checkpoint was taken")

    @contextmanager
    def checking(self) -> Iterator[None]:
        """Rules that came with a title are being checked throughout the block."""
        for node in self.others:
            node.pause()
        with ThreadPoolExecutor() as pool:
            pool.submit(
                requests.patch, self.live.url + WELLS, json={"title": "new", "enforce": True}, timeout=30
            )
            try:
                wait_until(lambda: all("proposedRules" in described(node) for node in self.keepers))
                time.sleep(1.5)  # Caches are saved twice a second.
                yield
            finally:
                for node in self.others:
                    node.resume()
        wait_until(lambda: described(self.keepers[0]).get("enforce"), PATIENCE)

    def settle(self) -> None:
        wait_until(lambda: is_well(self.keepers[0]), PATIENCE)

    def facts(self, **more: Any) -> Any:
        return {"keepers": [node.id for node in self.keepers], **more}

    def expect_everywhere(self, title: str) -> None:
        made = self.live.collection()
        for count, node in enumerate(self.cluster.nodes):
            service = Service(node.url)
            assert service.get(WELLS)["title"] == title
            assert len(service.features("wells", bbox="14,59,16,61")) == FEATURES
            assert len(service.features(made)) == count
            service.add("wells", point(17, 60))
            service.add(made, point(17, 60))


def has_only_closed_collections(node: Node) -> bool:
    status = varde("status", "--url", node.url, check=False)
    problems = status.stdout.rpartition("\n\n")[2].splitlines()
    problems = [line for line in problems if not line.endswith("See its log.") or "takes no work" in line]
    return status.returncode == 2 and all(" is closed, since " in line for line in problems)


def upgraded(scene: Scene, *, closes: bool = False) -> Site:
    cluster, is_done = scene.reopen(), has_only_closed_collections if closes else is_well
    wait_until(lambda: all(is_done(node) and format_at(node) == FORMAT for node in cluster.nodes), PATIENCE)
    keepers = [cluster.node(number) for number in scene.facts["keepers"]]
    return revived(Site, cluster=cluster, keepers=keepers, live=Service(keepers[0].url))


from_each_release = pytest.mark.parametrize("version", ["0.3.0", "0.4.0"])


def frozen_cache(scene):
    site = Site(scene)
    frozen = site.keepers[-1]
    with site.checking():
        restart([frozen])
    Service(frozen.url).get(f"/collections/{site.live.collection()}", 404)
    return site.facts()


@from_each_release
def test_a_node_whose_cache_has_frozen_follows_again(kept, version):
    upgraded(kept(frozen_cache, version)).expect_everywhere("new")


def erase_the_crs(site):
    site.make_large()
    with site.checking():
        site.checkpoint()
        restart(site.keepers)
    assert described(site.keepers[0])["storageCrs"].endswith("CRS84")


def erased_crs(scene):
    erase_the_crs(site := Site(scene))
    commits = []
    for name in ("wells", site.live.collection()):
        workspace = "/workspaces/" + site.live.post("/workspaces", {"name": name}, 201)["id"]
        site.live.call("POST", f"{workspace}/collections/{name}/items", 201, json=point(15, 60))
        commits.append(workspace + "/commit")
    return site.facts(commits=commits)


@from_each_release
def test_a_collection_that_has_lost_its_crs_is_closed_until_that_is_named(kept, version):
    site = upgraded(kept(erased_crs, version), closes=True)
    assert "'wells' is closed" in varde("status", "--url", site.live.url, check=False).stdout
    for shown in (site.live.get(WELLS), site.live.get("/collections")["collections"][-1]):
        assert "storageCrs" not in shown and "erased its storageCrs" in shown["closed"]
    for node in site.cluster.nodes:
        assert "PATCH that names its storageCrs" in Service(node.url).search("wells", 503)["detail"]
    site.live.call("PATCH", WELLS, 503, json={"title": "again"})
    site.live.call("PATCH", WELLS, 200, json={"title": "again", "storageCrs": "EPSG:25833"})
    site.expect_everywhere("again")
    site.live.call("PATCH", WELLS, 400, json={"storageCrs": "EPSG:25832"})
    assert "closed" not in site.live.get(WELLS)
    site.settle()


@from_each_release
def test_a_closed_collection_takes_no_workspace_and_is_restored_closed(kept, version, make_cluster, tmp_path):
    site = upgraded(scene := kept(erased_crs, version), closes=True)
    of_wells, of_a_sound_one = scene.facts["commits"]
    varde("backup", "--url", site.live.url, tmp_path / "backup")
    assert "is closed" in site.live.call("POST", of_wells, 503).text
    for _ in range(2):
        site.live.call("POST", of_a_sound_one, 200)

    restored = Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, tmp_path / "backup")
    assert "is closed" in restored.search("wells", 503)["detail"]
    restored.call("PATCH", WELLS, 200, json={"storageCrs": "EPSG:25833"})
    assert len(restored.features("wells", bbox="14,59,16,61")) == FEATURES


def hidden_erasure(scene):
    """0.4.0 kept the CRS with its conversion too."""
    site = Site(scene)
    sound = site.live.collection()
    site.live.add(sound, point(180, 90), point(-180, -90), {**point(0, 0), "geometry": None})
    erase_the_crs(site)
    site.live.call("PATCH", WELLS, 200, json={"title": "later"})
    varde("backup", "--url", site.live.url, scene.folder / "backup")
    return site.facts(sound=sound)


def test_an_erased_crs_is_found_although_a_later_patch_has_hidden_that(kept):
    site = upgraded(kept(hidden_erasure, "0.3.0"), closes=True)
    assert [one["id"] for one in site.cluster.status()["closedCollections"]] == ["wells"]
    site.live.search("wells", 503)
    site.live.call("PATCH", WELLS, 200, json={"storageCrs": "EPSG:25833"})
    site.expect_everywhere("later")


def test_such_a_collection_is_closed_in_a_young_cluster_too(kept, make_cluster, tmp_path):
    scene = kept(hidden_erasure, "0.3.0")
    # Time leapt at the restarts, and only a restored cluster's is surely further on.
    young = restore(make_cluster, backed_up(Service(make_cluster(nodes=1).url), tmp_path / "empty"))
    for name in (scene.facts["sound"], "wells"):
        varde("restore", "--url", young.url, scene.folder / "backup", "--collection", name, "--as", name)
    closed = wait_until(lambda: young.status().get("closedCollections"))
    assert [one["id"] for one in closed] == ["wells"]


def hidden_erasure_in_degrees(scene):
    site = Site(scene, storage="EPSG:4258")
    assert described(site.keepers[0])["storageCrs"].endswith("4258")
    erase_the_crs(site)
    site.live.call("PATCH", WELLS, 200, json={"title": "later"})
    return site.facts()


def test_an_erased_crs_in_degrees_is_found_although_a_patch_has_followed(kept, request):
    """A known issue. See journal/bugs/closed-collections-unnamed.md."""
    shown = upgraded(kept(hidden_erasure_in_degrees, "0.3.0")).live.get(WELLS)
    fails_from_here(request, "its rows are those of a collection that was made in CRS84")
    assert "closed" in shown or shown["storageCrs"].endswith("4258")


def change_after_a_bad_checkpoint(site):
    """A replica that the released program restarts after this misses a hundred commands."""
    site.make_large()
    with site.checking():
        site.checkpoint()
    for title in (*map(str, range(98)), "last"):
        site.live.call("PATCH", WELLS, 200, json={"title": title})
    time.sleep(1.5)


def differing_replicas(scene):
    change_after_a_bad_checkpoint(site := Site(scene))
    leader = site.cluster.status()["catalogue"]["leader"]
    restart([next(node for node in site.keepers[1:] if node.id != leader)])
    site.settle()
    site.checkpoint()
    return site.facts()


@from_each_release
def test_replicas_that_differ_go_on_from_the_one_that_has_missed_nothing(kept, version):
    site = upgraded(kept(differing_replicas, version))
    wait_until(lambda: any("differs from its leader's" in node.log.read_text() for node in site.keepers))
    wait_until(lambda: site.cluster.status()["edition"] > 1 << 32)
    for node in site.keepers:
        restart([node])
        site.settle()
        site.expect_everywhere("last")


def mixed_collections(scene):
    change_after_a_bad_checkpoint(site := Site(scene))
    restart(site.keepers)
    site.settle()
    names, stored = [], []
    while len(stored) < 3:
        names.append(name := f"made-{len(names)}")
        site.live.post("/collections", {"id": name}, 201)
        if site.live.call("POST", f"/collections/{name}/items", None, json=point(1, 1, of=name)).ok:
            stored.append(name)
    assert stored != names, "the caches have skipped no command"
    time.sleep(1.5)  # Only a saved cache shows that it has mixed them.
    return site.facts(names=names, stored=stored)


@from_each_release
def test_undone_changes_return_and_mixed_collections_are_closed(kept, version):
    site = upgraded(scene := kept(mixed_collections, version), closes=True)
    names, stored = scene.facts["names"], scene.facts["stored"]
    site.expect_everywhere("last")
    for node in site.cluster.nodes:
        for name in (names[0], *stored):
            assert "may have mixed its features" in Service(node.url).search(name, 503)["detail"]
    for name in names:
        if not site.live.call("GET", f"/collections/{name}/items", None).ok:
            site.live.call("PATCH", f"/collections/{name}", 200, json={"storageCrs": "CRS84"})
    assert [found["properties"]["of"] for name in names for found in site.live.features(name)] == stored
