#!/usr/bin/python3
"""How many round trips between zones each request takes. Fails if it misses a target.

Clients are next to every zone. Like tunnel.py, it needs root and /dev/net/tun.
"""

import argparse
import random
import sys
from functools import partial
from typing import Any

from per_host import CLIENTS
from servers import GATES, Report, Setup, p99, running, scratch_folder
from tunnel import BETWEEN_ZONES, Tunnelled

LOADS: dict[str, list[object]] = {
    "routed": ["--rate", 600, "--office", 2],
    "plain": ["--rate", 200, *CLIENTS["plain"]],
}
# The round trips that may come on top of a gate, at p99.
TARGETS = {
    ("routed", "search"): 0,
    ("plain", "search"): 1,
    ("routed", "fix"): 2,
    ("routed", "street commit"): 4,
}


def is_led_from(zone: str, status: dict[str, Any]) -> bool:
    zones = {node["id"]: node["zone"] for node in status["nodes"]}
    return not zone or all(zones.get(shard["leader"]) == zone for shard in status["shards"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1M")
    parser.add_argument("--nodes", type=int, default=9, help="[%(default)s]")
    parser.add_argument("--round-trip", type=float, default=30, help="in milliseconds [%(default)s]")
    parser.add_argument("--seconds", type=int, default=20, help="of each run [%(default)s]")
    parser.add_argument("--leader-zones", nargs="+", default=["", "1"], help="in turn [none, then 1]")
    parser.set_defaults(memory_mb=400)
    given = parser.parse_args()

    setup = Setup.of(given)
    reports: dict[str, Report] = {}
    with scratch_folder(setup) as folder, running(cluster := Tunnelled(setup, folder, given.nodes)):
        cluster.load()
        cluster.cost[BETWEEN_ZONES] = given.round_trip / 2000
        for zone in given.leader_zones:
            cluster.call("PATCH", "/cluster/settings", {"leaderZone": zone})
            cluster.wait_for(partial(is_led_from, zone), limit=60)
            for clients, load in LOADS.items():
                print(
                    f"\n{clients} clients, and leaders in {f'zone {zone}' if zone else 'every zone'}",
                    flush=True,
                )
                reports[clients] = cluster.offer([[*load, "--seed", random.getrandbits(40)]], given.seconds)

    missed = False
    for (clients, kind), trips in TARGETS.items():
        took, most = p99(reports[clients], kind), GATES.get(kind, GATES["fix"]) + trips * given.round_trip
        print(f"p99 of a {clients} client's {kind}: {took:.0f} ms (at most {most:.0f})")
        missed |= not 0 < took <= most
    sys.exit(missed)


if __name__ == "__main__":
    main()
