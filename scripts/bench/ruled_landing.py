#!/usr/bin/python3
"""Runs the mix while a workspace lands that has moved every junction of 100,000 roads under all their rules.

Runs without a landing come in turn. The roads have joints and generated fields, and a sign refers to each.
"""

import argparse
import math
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from fields import SCHEMA
from joints import Grid, reshape_all
from rules import Api, seconds
from servers import Setup, outside_gates, varde

ROUNDS, ROADS, WARM_UP, SECONDS = 3, 100_000, 3, 15


def put_up_signs(api: Api, grid: Grid) -> None:
    reference = {"collection": grid.name, "onDelete": "cascade"}
    api.call("POST", "/collections", {"id": "signs"})
    api.call("PATCH", "/collections/signs", {"references": {"road": reference}})
    signs = [
        {
            "type": "Feature",
            "geometry": {"type": "Point", "coordinates": grid.places[start]},
            "properties": {"road": id},
        }
        for (start, _), id in grid.ids.items()
    ]
    for first in range(0, len(signs), 5000):
        writes = [
            {"op": "insert", "collection": "signs", "feature": one} for one in signs[first : first + 5000]
        ]
        api.call("POST", "/transactions", {"writes": writes})


def land(api: Api, root: str) -> float:
    time.sleep(WARM_UP + 2)
    return seconds(partial(api.call, "POST", f"{root}/commit"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, "500k")
    parser.add_argument("--rate", type=int, default=5000, help="of the mix [%(default)s]")
    given = parser.parse_args()
    rows = []
    with varde(Setup.of(given)) as cluster, ThreadPoolExecutor(1) as pool:
        cluster.load()
        api, side = Api(cluster.url), math.isqrt(ROADS // 2) + 1
        grid = Grid(api, "roads", side, schema=SCHEMA, enforce=True, joints=["roads"])
        put_up_signs(api, grid)
        cluster.even_out()
        for _ in range(ROUNDS):
            root = reshape_all(api, grid)
            for lands in (False, True):
                landing = pool.submit(land, Api(cluster.url), root) if lands else None
                [report] = cluster.bench("--rate", given.rate, "--warm-up", WARM_UP, "--seconds", SECONDS)
                took = f"{landing.result():.1f}" if landing else "None"
                tails = " | ".join(f"{report[kind]['p99']:.1f}" for kind in ("search", "fix"))
                missed = len(outside_gates(report["timeline"]))
                rows.append(f"| {took} | {tails} | {missed} | {report['passed']} |")
    print(
        "| Landing, s | Search p99, ms | Fix p99, ms | Seconds outside the gates | Passed |", *rows, sep="\n"
    )


if __name__ == "__main__":
    main()
