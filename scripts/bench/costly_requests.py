"""The costliest requests that docs/reference/limits.md allows.

A case prepares a cluster that has the mix's map and an empty collection `c`, and returns the job to measure.
"""

import math
import sys
import time
import uuid
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from itertools import count
from urllib.parse import urlencode

from neighbour import (
    AREA,
    BBOX,
    Json,
    Neighbour,
    RefusedError,
    encoded,
    feature,
    inserts,
    items,
    point,
    side_by_side,
    updates,
)
from servers import HERE, run

Job = Callable[[], object]
Case = Callable[[Neighbour], Job]

CASES: dict[str, Case] = {}
FILTER_BYTES = 256 << 10


def case(prepare: Case) -> Case:
    CASES[prepare.__name__.replace("_", "-")] = prepare
    return prepare


def joined(terms: Iterable[str], glue: str, size: int = FILTER_BYTES - 100) -> str:
    taken = []
    for term in terms:
        if (size := size - len(term) - len(glue)) < 0:
            break
        taken.append(term)
    return glue.join(taken)


def alternatives(first: int = 1) -> str:
    """These filters match nothing that the cases store. This one becomes a set."""
    return joined((f"v={-v}" for v in count(first)), " OR ")


def sums() -> str:
    """Every term must be computed for every feature."""
    return joined((f"v+1<{-v}" for v in count(1)), " OR ")


def ring(vertices: int, digits: int) -> list[list[float]]:
    turns = (2 * math.pi * (i % (vertices - 1)) / (vertices - 1) for i in range(vertices))
    return [[round(6.6 + 0.5 * math.cos(a), digits), round(58.35 + 0.3 * math.sin(a), digits)] for a in turns]


def outline(vertices: int) -> str:
    return f"S_INTERSECTS(geometry,POLYGON(({','.join(f'{x} {y}' for x, y in ring(vertices, 5))})))"


def patterns() -> str:
    return " OR ".join(f"CASEI(text) LIKE '%{'a_' * 120}{i}%'" for i in range(63))


def longest_text() -> Json:
    return point(text="ab" * 8_000_000)


def most_vertices() -> Json:
    return feature("Polygon", [ring(2_000_000, 7)])


def expect(found: object, wanted: object) -> None:
    if found != wanted:
        raise RefusedError(f"wrong answer: {found} instead of {wanted}")


def search_for(client: Neighbour, features: int, **parameters: object) -> Job:
    target = items(limit=10_000, **parameters)
    return lambda: expect(sum(page["numberReturned"] for page in client.pages(target)), features)


def commit_of(client: Neighbour, writes: list[Json], reads: Iterable[str] = ()) -> Job:
    body = encoded({"reads": list(reads), "writes": writes})
    return lambda: client.send("POST", "/transactions", body)


def receipts_of(client: Neighbour, filters: Iterable[str], service: str = "") -> list[str]:
    def read(text: str) -> str:
        return str(client.get(items(service, bbox=BBOX, filter=text))["receipt"])

    return side_by_side(read, filters, threads=1 if service else 4)


@case
def nothing(_client: Neighbour) -> Job:
    return lambda: time.sleep(1)


@case
def filter_of_alternatives(client: Neighbour) -> Job:
    client.add_points(100_000)
    return search_for(client, 0, filter=alternatives())


@case
def filter_of_sums(client: Neighbour) -> Job:
    client.add_points(1000)
    return search_for(client, 0, filter=sums())


@case
def filter_on_many_shards(client: Neighbour) -> Job:
    client.add_points(20_000)
    client.shard_small(2000, 200)
    return search_for(client, 0, filter=alternatives())


@case
def filter_in_another_crs(client: Neighbour) -> Job:
    client.call("POST", "/collections", {"id": "utm", "storageCrs": "EPSG:25833"})
    client.write(inserts((point(v=v) for v in range(5000)), "utm"))
    target = f"/collections/utm/items?{urlencode({'filter': outline(14_000), 'limit': 10_000})}"
    return lambda: client.pages(target)


@case
def filter_on_a_long_text(client: Neighbour) -> Job:
    client.write(inserts([longest_text()]))
    return search_for(client, 0, filter=patterns())


@case
def filter_on_most_vertices(client: Neighbour) -> Job:
    client.write(inserts([most_vertices()]))
    places = " OR ".join(f"S_INTERSECTS(geometry,POINT({6.11 + i / 1e4} 58.06))" for i in range(64))
    return search_for(client, 0, filter=places)


@case
def longest_url(client: Neighbour) -> Job:
    client.add_points(2000)
    return search_for(client, 2000, properties=joined((f"p{i}" for i in count()), ",", 800_000))


@case
def pile_on_one_point(client: Neighbour) -> Job:
    since = client.now()
    [receipt] = receipts_of(client, ["v < 0"])
    client.write(inserts(feature("Point", [6.5, 58.4], v=v) for v in range(200_000)))

    def job() -> None:
        search_for(client, 0, filter="v < 0")()
        client.get(items(limit=10_000))
        client.get(f"/changes?collections=c&since={since}&filter=v%3C0")
        commit_of(client, [], [receipt])()

    return job


@case
def full_pages(client: Neighbour) -> Job:
    client.write(inserts(point(text=uuid.uuid4().hex * 94) for _ in range(20_000)), batch=200)
    return lambda: side_by_side(lambda _: len(client.send("GET", items(limit=10_000))), range(64), 64)


@case
def pages_in_another_crs(client: Neighbour) -> Job:
    client.write(inserts(feature("Polygon", [ring(5000, 7)]) for _ in range(500)), batch=10)
    return lambda: client.send("GET", items(limit=10_000, crs="EPSG:3857"))


@case
def read_most_vertices(client: Neighbour) -> Job:
    [id] = client.write(inserts([most_vertices()]))
    since = client.now()
    client.write(updates([id], v=1))
    feed = f"/changes?collections=c&since={since}&"
    starts = (f"/collections/c/items/{id}?", items(bbox=BBOX) + "&", feed)
    return lambda: [len(client.send("GET", a + b)) for a in starts for b in ("", "crs=EPSG:3857")]


@case
def read_long_texts(client: Neighbour) -> Job:
    [id] = client.write(inserts([longest_text()]))
    target = f"/collections/c/items/{id}"
    return lambda: side_by_side(lambda _: len(client.send("GET", target)), range(64), 64)


@case
def schema_of_most_names(client: Neighbour) -> Job:
    client.write(inserts(point(**{f"p{n}_{i}": i for i in range(100)}) for n in range(490)), batch=50)
    targets = ("/collections/c/schema", "/collections/c/queryables", "/collections/nordkart/schema")
    return lambda: [client.send("GET", target) for target in targets]


@case
def commit_of_most_points(client: Neighbour) -> Job:
    return commit_of(client, inserts(point(v=v) for v in range(450_000)))


@case
def commit_of_most_updates(client: Neighbour) -> Job:
    return commit_of(client, updates(client.add_points(300_000), v=1))


@case
def commit_of_most_bytes(client: Neighbour) -> Job:
    ids = client.write(inserts(point(text="ab" * 30_000) for _ in range(2000)), batch=20)
    return commit_of(client, updates(ids, v=1))


@case
def write_most_vertices(client: Neighbour) -> Job:
    body = encoded(most_vertices())

    def job() -> None:
        item = f"/collections/c/items/{client.call('POST', '/collections/c/items', body)['id']}"
        client.send("PATCH", item, {"properties": {"v": 1}})
        client.send("PUT", item, body)
        client.send("DELETE", item)

    return job


@case
def write_most_json(client: Neighbour) -> Job:
    return commit_of(client, inserts(point(list=[0] * 3_900_000) for _ in range(3)))


@case
def write_on_most_shards(client: Neighbour) -> Job:
    west, south, east, north = AREA
    corners = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    ids = client.write(inserts([feature("Polygon", [corners])]))
    client.shard_small(150, 2300)
    changes = count()
    return lambda: client.write(updates(ids, v=next(changes)))


@case
def write_one_feature_together(client: Neighbour) -> Job:
    ids = client.add_points(1)
    return lambda: side_by_side(lambda v: client.write(updates(ids, v=v)), range(256), 256)


def commit_after_changes(client: Neighbour, filters: Iterable[str], changes: int) -> Job:
    receipts = receipts_of(client, filters)
    client.add_points(changes)
    return commit_of(client, inserts([point(v=1)]), receipts)


@case
def receipts_of_values(client: Neighbour) -> Job:
    return commit_after_changes(client, (f"v = {-v}" for v in range(1, 10_001)), 20_000)


@case
def receipts_of_ranges(client: Neighbour) -> Job:
    return commit_after_changes(client, (f"v > {v}.2 AND v < {v}.8" for v in range(10_000)), 20_000)


@case
def receipts_of_patterns(client: Neighbour) -> Job:
    return commit_after_changes(client, (f"v LIKE '%{v}x%'" for v in range(10_000)), 20_000)


@case
def receipts_of_longest_filters(client: Neighbour) -> Job:
    return commit_after_changes(client, map(alternatives, range(1, 170)), 20_000)


@case
def receipts_that_clash(client: Neighbour) -> Job:
    receipts = receipts_of(client, (f"v = {-v}" for v in range(1, 10_001)))
    client.add_points(20_000)
    client.write(inserts([point(v=-7)]))
    body = encoded({"reads": receipts, "writes": inserts([point(v=1)])})
    return lambda: expect(len(client.call("POST", "/transactions", body, [409])["conflicts"]), 1)


@case
def feed_of_a_backlog(client: Neighbour) -> Job:
    feed = f"/changes?collections=c&limit=10000&since={client.now()}"
    client.add_points(200_000)
    filtered = urlencode({"filter": alternatives()})
    return lambda: [len(client.pages(f"{feed}&{more}")) for more in ("net=true", "net=false", filtered)]


@case
def feed_of_most_collections(client: Neighbour) -> Job:
    names = [f"n{i}" for i in range(4000)]
    side_by_side(lambda name: client.send("POST", "/collections", {"id": name}), names, 32)
    query = {"collections": ",".join(names), "since": client.now(), "filter": alternatives()}
    return lambda: client.send("GET", f"/changes?{urlencode(query)}")


@case
def review_of_many_reads(client: Neighbour) -> Job:
    space = client.open_workspace()
    receipts_of(client, (f"v = {-v}" for v in range(1, 5001)), space)
    client.add_points(20_000)

    def job() -> None:
        expect(client.get(f"{space}/conflicts")["conflicts"], [])
        first = client.get(f"{space}/dependencies")["dependencies"][0]["id"]
        client.get(f"{space}/dependencies/{first}")
        client.send("DELETE", f"{space}/dependencies/{first}")

    return job


@case
def review_of_a_costly_read(client: Neighbour) -> Job:
    space = client.open_workspace()
    receipts_of(client, [sums()], space)
    client.add_points(1000)
    return lambda: expect(client.get(f"{space}/conflicts")["conflicts"], [])


@case
def hold_of_costly_reads(client: Neighbour) -> Job:
    """The mix's fixes are compared with them, and none clashes."""
    space = client.open_workspace()
    reads = [(alternatives(v), BBOX) for v in range(1, 5)]
    reads += [(f"v = {-v}", "6.1,58.1,6.13,58.13") for v in range(1000)]
    for text, box in reads:
        client.get(f"{space}/collections/nordkart/items?{urlencode({'filter': text, 'bbox': box})}")
    client.write(inserts([point(v=1)]), space)

    def job() -> None:
        client.send("POST", f"{space}/hold")
        time.sleep(3)
        client.send("DELETE", f"{space}/hold")
        client.send("POST", f"{space}/commit")

    return job


@case
def rebase_of_many_clashes(client: Neighbour) -> Job:
    ids = client.add_points(100_000)
    space = client.open_workspace()
    client.write(updates(ids, v="mine"), space)
    client.write(updates(ids, v="theirs"))

    def job() -> None:
        listed = client.pages(f"{space}/conflicts?limit=10000")
        expect(sum(len(page["conflicts"]) for page in listed), len(ids))
        client.send("POST", f"{space}/rebase", {"upTo": listed[0]["upTo"], "others": "mine"})
        client.send("POST", f"{space}/commit")
        time.sleep(3)

    return job


@case
def discard_a_large_workspace(client: Neighbour) -> Job:
    space = client.open_workspace()
    client.write(inserts(point(v=v) for v in range(300_000)), space)
    receipts_of(client, (f"v = {-v}" for v in range(1, 11)), space)

    def job() -> None:
        client.get(space)
        client.send("DELETE", f"{space}/dependencies")
        client.send("DELETE", space)
        time.sleep(4)

    return job


def fill_catalogue(client: Neighbour, method: str) -> None:
    def describe(index: int) -> None:
        name, description = str(index).ljust(128, "n"), {"description": uuid.uuid4().hex * 2000}
        if method == "POST":
            client.send(method, "/collections", {"id": name} | description)
        else:
            client.send(method, f"/collections/{name}", description)

    side_by_side(describe, range(4090), 32)


@case
def most_collections(client: Neighbour) -> Job:
    def job() -> None:
        fill_catalogue(client, "POST")
        fill_catalogue(client, "PATCH")
        client.send("GET", "/collections")

    return job


@case
def restart_with_most_collections(client: Neighbour) -> Job:
    """Only its memory tells anything: every node restarts before the mix begins."""
    fill_catalogue(client, "POST")
    fill_catalogue(client, "PATCH")
    client.cluster.stop()
    client.cluster.cluster("up")
    client.threads.connection.close()
    return lambda: client.send("GET", "/collections")


@case
def most_pins(client: Neighbour) -> Job:
    def job() -> None:
        pins = side_by_side(lambda _: client.call("POST", "/snapshots", {})["id"], range(49_000), 32)
        side_by_side(lambda _: client.open_workspace(), range(10_000), 32)
        for target in ("/snapshots", f"/snapshots/{pins[0]}", "/workspaces", "/cluster"):
            client.send("GET", target)
        client.send("DELETE", f"/snapshots/{pins[0]}")

    return job


@case
def most_accounts(client: Neighbour) -> Job:
    def job() -> None:
        names = [f"/accounts/{str(i).ljust(64, 'n')}" for i in range(99_000)]
        side_by_side(lambda name: client.send("PUT", name, {"role": "reader"}), names, 32)
        client.send("GET", "/accounts")
        client.send("DELETE", names[0])

    return job


@case
def most_splits(client: Neighbour) -> Job:
    def job() -> None:
        client.send("POST", "/cluster/splits", {"keys": [f"{(512 + i) << 52:016x}" for i in range(1024)]})
        for target in ("/cluster", "/cluster/routes", "/metrics?cluster=true", "/collections/nordkart"):
            client.send("GET", target)
        client.send("GET", f"/commits/{client.now()}", expect=[404])

    return job


@case
def many_connections(client: Neighbour) -> Job:
    def job() -> None:
        with ExitStack() as open_ones:
            for _ in range(10_000):
                connection = client.connect(client.cluster.url)
                open_ones.callback(connection.close)
                connection.send(b"GET /collections HTTP/1.1\r\n")

    return job


@case
def tablets_reconnect(client: Neighbour) -> Job:
    """40,000 with TLS. Their own half of the handshakes must not slow the mix's generator."""
    urls = [node["url"] for node in client.cluster.listing()]
    some = ("chrt", "--idle", 0, sys.executable, HERE / "reconnecting.py", 5000, *urls)
    return lambda: side_by_side(run, [some] * 8)


@case
def backup(client: Neighbour) -> Job:
    cluster = client.cluster
    return lambda: run(
        [cluster.program, "backup", "--url", cluster.url, cluster.folder / uuid.uuid4().hex], quiet=True
    )


@case
def drain(client: Neighbour) -> Job:
    client.cluster.cluster("up", "--nodes", client.cluster.nodes + 1)
    target = f"/cluster/nodes/{client.get('/cluster/nodes')['nodes'][1]['id']}/drain"

    def job() -> None:
        client.send("PUT", target)
        time.sleep(2)
        client.send("DELETE", target)

    return job


@case
def fixed_pages(client: Neighbour) -> Job:
    targets = ("/", "/conformance", "/api", "/map", "/map/main.js", "/cluster/settings", "/health")
    return lambda: [client.send("GET", target) for target in targets]
