#!/usr/bin/python3
"""Times a search from the call to a GeoDataFrame: Varde's Python client beside GeoPandas on PostGIS.

Both hold the same map and get the same boxes by turns, and their frames must be equal. PostGIS has a column
for each property, as its users would. Needs what compare.py does.
"""

import argparse
import statistics
import sys
import time
import warnings
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import geopandas
import psycopg2
import shapely
from servers import HERE, Postgis, Setup, postgis
from servers import varde as varde_cluster

sys.path.insert(0, str(HERE.parent.parent / "clients/python"))

from varde import BBox, Client

SIZES = {10: 200, 100: 200, 1000: 40, 10_000: 8}  # About how many features, and how many such searches.
COLUMNS = (
    "CREATE TABLE wide AS SELECT n, shape, survey, more.*, geom AS geometry FROM nordkart,"
    " json_to_record(properties::json)"
    " AS more(kind text, class text, name text, source text, updated text, accuracy_cm integer)",
    "CREATE INDEX wide_geometry ON wide USING gist (geometry)",
    "CLUSTER wide USING wide_geometry",
    "VACUUM (FREEZE, ANALYZE) wide",
    "ALTER DATABASE postgres SET jit = off",
)
SEARCH = "SELECT * FROM wide WHERE ST_Intersects(geometry, ST_MakeEnvelope(%s, %s, %s, %s, 4326))"


def boxes(database: Postgis, features: int, count: int) -> list[BBox]:
    """Each is around the centres of a random building's nearest neighbours."""
    rows = database.sql(
        "SELECT ST_XMin(box), ST_YMin(box), ST_XMax(box), ST_YMax(box) FROM"
        f" (SELECT geometry AS at FROM wide WHERE kind = 'building' ORDER BY random() LIMIT {count})"
        " AS places, LATERAL (SELECT ST_Extent(ST_Centroid(geometry)) AS box FROM (SELECT geometry FROM wide"
        f" WHERE kind = 'building' ORDER BY geometry <-> at LIMIT {features * 6 // 10}) AS near) AS around"
    )
    edges = (map(float, row.split("|")) for row in rows.splitlines())
    return [(west, south, east, north) for west, south, east, north in edges]


def contents(frame: Any) -> list[object]:
    frame = frame.sort_values("n")
    return [frame.geometry.to_wkb().tolist(), frame.drop(columns="geometry").to_dict("list")]


def measure(readers: dict[str, Callable[[BBox], Any]], areas: list[BBox]) -> str:
    """A row of the table. The first pass warms both databases, and compares their answers."""
    found = []
    for area in areas:
        ours, theirs = (read(area) for read in readers.values())
        if contents(ours) != contents(theirs):
            raise RuntimeError(f"the frames for {area} differ")
        found.append(len(ours))
    seconds = defaultdict(list)
    for turn, area in enumerate(areas * 2):
        for name in sorted(readers, reverse=turn % 2 == 1):
            started = time.perf_counter()
            readers[name](area)
            seconds[name].append(time.perf_counter() - started)
    ours, theirs = (1000 * statistics.median(seconds[name]) for name in readers)
    return f"| {statistics.median(found):,.0f} | {ours:.2f} | {theirs:.2f} | {theirs / ours:.2f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1M")
    setup = Setup.of(parser.parse_args())
    warnings.filterwarnings("ignore", "pandas only supports SQLAlchemy")  # Which would only slow it down.
    with varde_cluster(setup) as ours, postgis(setup.beside()) as theirs:
        ours.load()
        theirs.load()
        theirs.sql(*COLUMNS)
        client, connection = Client(ours.url), psycopg2.connect(theirs.address)
        connection.autocommit = True
        readers: dict[str, Callable[[BBox], Any]] = {
            "Varde": lambda area: client.search("nordkart", area).to_geopandas(),
            "PostGIS": lambda area: geopandas.read_postgis(SEARCH, connection, "geometry", params=area),
        }
        print(f"GeoPandas {geopandas.__version__}, Shapely {shapely.__version__}; medians\n")
        print("| Features | Varde, ms | PostGIS, ms | Times as fast |\n| --: | --: | --: | --: |")
        for features, count in SIZES.items():
            print(measure(readers, boxes(theirs, features, count)), flush=True)


if __name__ == "__main__":
    main()
