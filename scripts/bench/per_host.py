#!/usr/bin/python3
"""What an operation costs in a large cluster: packets between nodes, and the servers' processor time.

Each node leads about as many shards as on the national map. VARDE names the program, which may be 0.3.0.
"""

import argparse
import random
import time
from collections import Counter

import peer_traffic
from national import Nation, measure
from servers import Setup, running, scratch_folder

CLIENTS: dict[str, list[str]] = {"routed": [], "plain": ["--geojson", "--any-node", "--no-token"]}
CAPTURE_SECONDS = 5


def pad_with_empty_shards(cluster: Nation, wanted: int) -> None:
    """Cuts the empty land before the map. Those shards spread after each round, as a load's do."""
    first_cut = int(cluster.status()["shards"][1]["keys"][0], 16)
    for growth in (30, 1):
        missing = (wanted - len(cluster.status()["shards"])) // growth
        cuts = [f"{random.randrange(1, first_cut // 2):016x}" for _ in range(missing)]
        for start in range(0, len(cuts), 500):
            cluster.call("POST", "/cluster/splits", {"keys": sorted(cuts[start : start + 500])})
        cluster.wait_for(lambda status: True)


def count(cluster: Nation, rate: int, seconds: int, kinds: bool) -> None:
    every = peer_traffic.packets_sent(cluster, bare=True)
    sent, cpu, began = peer_traffic.packets_sent(cluster), cluster.cpu_seconds(), time.monotonic()
    time.sleep(seconds - 3 - CAPTURE_SECONDS * kinds)
    every = peer_traffic.packets_sent(cluster, bare=True) - every
    sent, cpu = peer_traffic.packets_sent(cluster) - sent, cluster.cpu_seconds() - cpu
    took = time.monotonic() - began
    each = f"{len(sent) / cluster.nodes:.0f} links in use and {cpu / took / cluster.nodes:.2%} of a core"
    if not rate:
        print(f"at rest a node has {sent.total() / took / cluster.nodes:.0f} packets a second, {each}")
        return
    if kinds:
        print(peer_traffic.tally(cluster, CAPTURE_SECONDS).table(rate))
    print(
        f"{sent.total() / took / rate:.3f} packets ({every.total() / took / rate:.3f} with bare "
        f"acknowledgements) and {1e6 * cpu / took / rate:.0f} microseconds for each operation; "
        f"a node has {each}"
    )


def run(cluster: Nation, name: str, seconds: int, kinds: bool) -> None:
    print(f"\n{name}")
    if name == "rest":
        count(cluster, 0, min(seconds, 15), kinds=False)
        return
    clients, _, each = name.partition(":")
    rate = int(each) * cluster.nodes
    load = ["--rate", rate, "--seed", random.getrandbits(40), *CLIENTS[clients]]
    measure(cluster, [load], seconds, lambda *_: count(cluster, rate, seconds, kinds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="30M")
    parser.add_argument("--nodes", type=int, default=21, help="each takes two ports [%(default)s]")
    parser.add_argument("--leaders", type=int, default=200, help="add empty shards up to this [%(default)s]")
    parser.add_argument(
        "--runs",
        default="routed:570,plain:285",
        help="`rest`, or the clients and their operations a second for each node [%(default)s]",
    )
    parser.add_argument("--seconds", type=int, default=125, help="of each run [%(default)s]")
    parser.add_argument("--kinds", action="store_true", help="also tell messages apart, with tcpdump")
    parser.set_defaults(memory_mb=1024)
    given = parser.parse_args()

    setup = Setup.of(given)
    with scratch_folder(setup) as folder, running(cluster := Nation(setup, folder, given.nodes)):
        print(f"loaded in {cluster.load():.0f} s into {len(cluster.status()['shards'])} shards")
        pad_with_empty_shards(cluster, given.leaders * given.nodes)
        led = Counter(shard["leader"] for shard in cluster.status()["shards"])
        print(f"{given.nodes} nodes lead {min(led.values())} to {max(led.values())} shards each")
        for name in given.runs.split(","):
            run(cluster, name, given.seconds, given.kinds)


if __name__ == "__main__":
    main()
