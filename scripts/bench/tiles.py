#!/usr/bin/python3
"""Vector tiles: their cost beside ST_AsMVT, the time and size of wide ones, and what overviews cost the mix.

Tiles are chosen around random features, so towns get most. Each must have as many features as PostGIS gives.
"""

import argparse
import http.client
import json
import math
import os
import random
import statistics
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import psycopg2
from indexes import LonePostgis
from osgeo import gdal
from servers import Postgis, Setup, Varde, running, scratch_folder, varde
from wide_requests import MAP

Place = tuple[int, int, int]  # Zoom, row and column.
CLIENTS = 6  # As many connections as a browser opens.

# The best case for PostGIS: projected and parsed beforehand, in the order of its index.
PREPARE = [
    "CREATE TABLE tiled AS SELECT n, properties::jsonb, ST_Transform(geom, 3857) AS geom"
    " FROM nordkart ORDER BY geom",
    "CREATE INDEX ON tiled USING gist (geom)",
    "VACUUM (FREEZE, ANALYZE) tiled",
]
TILE = "ST_TileEnvelope(%(z)s, %(x)s, %(y)s)"
AROUND = "ST_TileEnvelope(%(z)s, %(x)s, %(y)s, margin => 64.0 / 4096)"
AS_MVT = """SELECT ST_AsMVT(rows, 'nordkart')
FROM (SELECT n, {}, ST_AsMVTGeom({}, {}) FROM {} WHERE geom && {}) rows"""
PREPARED = AS_MVT.format("properties", "geom", f"{TILE}, 4096, 64", "tiled", AROUND)
# The table of the other benchmarks, which is in degrees as Varde's is.
AS_STORED = AS_MVT.format(
    "properties::jsonb",
    "ST_Transform(geom, 3857)",
    f"{TILE}, 4096, 64",
    "nordkart",
    f"ST_Transform({AROUND}, 4326)",
)


class Fetched(NamedTuple):
    body: bytes
    milliseconds: float
    lag: float | None


class Tiles:
    def __init__(self, cluster: Varde) -> None:
        self.nodes = [http.client.HTTPConnection(node["url"].split("/")[2]) for node in cluster.listing()]

    def get(self, place: Place) -> Fetched:
        """From any node. It waits for an overview that is being drawn."""
        node, began = random.choice(self.nodes), time.perf_counter()
        while True:
            node.request("GET", f"/collections/nordkart/tiles/WebMercatorQuad/{'/'.join(map(str, place))}")
            reply = node.getresponse()
            body, lag = reply.read(), reply.getheader("Varde-Lag")
            if reply.status < 300:
                return Fetched(body, 1000 * (time.perf_counter() - began), lag if lag is None else float(lag))
            if b"still being drawn" not in body:
                raise RuntimeError(body.decode())


def place_of(position: list[float], zoom: int) -> Place:
    north = math.asinh(math.tan(math.radians(position[1]))) / math.pi
    return zoom, int((1 - north) / 2 * 2**zoom), int((position[0] + 180) / 360 * 2**zoom)


def cpu_seconds(pid: int) -> float:
    return (
        sum(int(stat.read_text().split()[0]) for stat in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9
    )


def cluster_seconds(cluster: Varde) -> float:
    return sum(cpu_seconds(node["pid"]) for node in cluster.listing())


def count_features(tile: bytes) -> int:
    gdal.FileFromMemBuffer(name := f"/vsimem/{os.getpid()}.mvt", tile)
    source = gdal.OpenEx(name) if tile else None
    return int(source.GetLayer(0).GetFeatureCount()) if source else 0


class Rival:
    def __init__(self, database: Postgis) -> None:
        self.cursor: Any = psycopg2.connect(database.address).cursor()
        self.cursor.execute("SET max_parallel_workers_per_gather = 0; SET jit = off; SELECT pg_backend_pid()")
        self.pid: int = self.cursor.fetchone()[0]

    def positions(self, count: int) -> list[list[float]]:
        self.cursor.execute(
            "SELECT ST_AsGeoJSON(ST_PointOnSurface(geom)) FROM nordkart ORDER BY random() LIMIT %s", [count]
        )
        return [json.loads(text)["coordinates"] for [text] in self.cursor.fetchall()]

    def get(self, place: Place, query: str = PREPARED) -> Fetched:
        began = time.perf_counter()
        self.cursor.execute(query, dict(zip("zyx", place, strict=True)))
        return Fetched(bytes(self.cursor.fetchone()[0]), 1000 * (time.perf_counter() - began), None)


def cost(
    places: list[Place], clients: Sequence[Callable[[Place], Fetched]], used: Callable[[], float]
) -> float:
    """Milliseconds of CPU for each tile. The clients share them."""
    before = used()
    with ThreadPoolExecutor(len(clients)) as pool:
        list(pool.map(list, (map(get, places[i :: len(clients)]) for i, get in enumerate(clients))))
    return 1000 * (used() - before) / len(places)


def compare_detail(cluster: Varde, rivals: list[Rival], count: int) -> None:
    print("CPU ms of a tile\nzoom  features  clients  Varde  PostGIS  prepared  ratios")
    clients = [Tiles(cluster) for _ in rivals]
    for zoom in (14, 16, 18) * 3:
        places = [place_of(position, zoom) for position in rivals[0].positions(count * (zoom - 13))]
        counts = []
        for place in places:
            counts.append(ours := count_features(clients[0].get(place).body))
            # PostGIS drops what rounds to nothing, and its search goes by boxes.
            if abs(ours - (theirs := count_features(rivals[0].get(place).body))) > 2 + ours / 100:
                raise RuntimeError(f"tile {place} has {ours} features, and {theirs} in PostGIS")
        places *= 2 ** (zoom - 14)
        for warms_up, many in ((True, len(rivals)), (False, len(rivals)), (False, 1)):
            spent = cost(places, [one.get for one in clients[:many]], lambda: cluster_seconds(cluster))
            others = [
                cost(
                    places,
                    [partial(one.get, query=query) for one in rivals[:many]],
                    lambda: sum(cpu_seconds(one.pid) for one in rivals),
                )
                for query in (AS_STORED, PREPARED)
            ]
            figures = "".join(f"{one:8.2f}" for one in (spent, *others, *(spent / one for one in others)))
            if not warms_up:
                print(f"{zoom:4}{statistics.mean(counts):10.0f}{many:8}{figures}", flush=True)


def time_wide(cluster: Varde, rival: Rival, count: int) -> None:
    tiles, began, positions = Tiles(cluster), cluster_seconds(cluster), rival.positions(count)
    first = tiles.get((0, 0, 0))
    print(
        f"All overviews took {first.milliseconds / 1000:.1f} s"
        f" and {cluster_seconds(cluster) - began:.1f} CPU-seconds."
    )
    print(
        "zoom  tiles  overviews  most KB  first ms: median  most  again: median  most"
        "  one in PostGIS: ms      KB"
    )
    for zoom in range(14):
        places = list(dict.fromkeys(place_of(position, zoom) for position in positions))
        firsts, agains = ([tiles.get(place) for place in places] for _ in "12")
        times = [[one.milliseconds for one in some] for some in (firsts, agains)]
        theirs = rival.get(places[0]) if zoom in (7, 10, 13) else None
        print(
            f"{zoom:4}{len(places):7}{sum(one.lag is not None for one in firsts):11}"
            f"{max(len(one.body) for one in firsts) / 1000:9.0f}"
            + "".join(f"{statistics.median(some):16.1f}{max(some):7.1f}" for some in times)
            + (f"{theirs.milliseconds:18.0f}{len(theirs.body) / 1000:8.0f}" if theirs else "")
        )


def watch(cluster: Varde, positions: list[list[float]], stop: threading.Event, seen: list[Fetched]) -> None:
    tiles = Tiles(cluster)
    while not stop.wait(0.5):
        seen.append(tiles.get(place_of(random.choice(positions), random.randrange(14))))
        cluster.call("GET", f"{MAP}/items?filter=n%3D{random.randrange(1000)}")


def beside_the_mix(cluster: Varde, load: list[object], in_use: bool) -> None:
    shards = [shard for shard in cluster.status()["shards"] if shard.get("bbox") and shard["features"]]
    boxes = (",".join(map(str, shard["bbox"])) for shard in shards)
    pages = (cluster.call("GET", f"{MAP}/items?limit=10&bbox={box}")["features"] for box in boxes)
    positions = [first_position(random.choice(page)["geometry"]["coordinates"]) for page in pages if page]
    cluster.call("GET", f"{MAP}/count?filter=true")  # Both kinds of run begin with warm caches.
    stop, seen = threading.Event(), list[Fetched]()
    watcher = threading.Thread(target=watch, args=(cluster, positions, stop, seen))
    if in_use:
        cluster.call("PATCH", MAP, {"indexes": [{"fields": ["n"]}]})
        Tiles(cluster).get((0, 0, 0))
        while cluster.call("GET", MAP)["indexes"][0]["state"] != "ready":
            time.sleep(0.1)
        watcher.start()
    try:
        [report] = cluster.bench(*load)
    finally:
        stop.set()
    row = f"* {'With' if in_use else 'Without'}: {report['perCpuSecond']:.0f} a CPU-second, "
    row += f"p99 {report['search']['p99']:.1f} and {report['fix']['p99']:.1f} ms"
    if in_use:
        watcher.join()
        row += f", lag {max(one.lag or 0 for one in seen):.0f} s"
        row += f", slowest tile {max(one.milliseconds for one in seen):.0f} ms"
    print(row, flush=True)


def first_position(coordinates: Any) -> list[float]:
    return first_position(coordinates[0]) if isinstance(coordinates[0], list) else list(coordinates)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    Setup.add_arguments(parser, features="3M")
    parser.add_argument("--tiles", type=int, default=40, help="in each sample [%(default)s]")
    parser.add_argument(
        "--mix", type=int, metavar="RATE", help="instead, what overviews and an index cost the mix"
    )
    parser.add_argument("--seconds", type=int, default=70, help="of each run of the mix [%(default)s]")
    parser.add_argument("--pairs", type=int, default=3, help="of runs, without and with [%(default)s]")
    given = parser.parse_args()
    setup = Setup.of(given)
    if given.mix:
        for _ in range(given.pairs):
            load = ["--rate", given.mix, "--seconds", given.seconds, "--seed", random.getrandbits(32)]
            for in_use in random.sample([False, True], 2):
                with varde(setup) as cluster:  # Overviews end only with their nodes.
                    cluster.load()
                    cluster.even_out()
                    beside_the_mix(cluster, load, in_use)
        return
    with varde(setup) as cluster:
        cluster.load()
        cluster.even_out()
        with scratch_folder(setup) as folder, running(database := LonePostgis(setup.beside(), folder)):
            database.load()
            database.sql(*PREPARE)
            rivals = [Rival(database) for _ in range(CLIENTS)]
            compare_detail(cluster, rivals, given.tiles)
            time_wide(cluster, rivals[0], given.tiles)


if __name__ == "__main__":
    main()
