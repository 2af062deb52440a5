#!/usr/bin/python3
"""The office beside a light mix, on many nodes of which a few keep standing still, as rented machines do.

VARDE names the program.
"""

import argparse
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import peer_traffic
from national import Nation, measure
from servers import Setup, running, scratch_folder

RATE_OF_A_NODE = 25
STALL_SECONDS = (0.02, 0.3)


def stall(cluster: Nation, node: int, share: float, until: float) -> None:
    while time.monotonic() < until:
        seconds = random.uniform(*STALL_SECONDS)
        cluster.signal(node, signal.SIGSTOP)
        try:
            time.sleep(seconds)
        finally:
            cluster.signal(node, signal.SIGCONT)
        time.sleep(random.expovariate(share / (1 - share) / seconds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="2M")
    parser.add_argument("--nodes", type=int, default=60, help="each takes two ports [%(default)s]")
    parser.add_argument("--slow", type=int, default=6, help="how many of them stall [%(default)s]")
    parser.add_argument("--share", type=float, default=0.25, help="of the time, below 1 [%(default)s]")
    parser.add_argument("--office", type=float, default=4, help="its users a second [%(default)s]")
    parser.add_argument("--seconds", type=int, default=40, help="of the run [%(default)s]")
    parser.set_defaults(memory_mb=256)
    given = parser.parse_args()
    if not 0 < given.share < 1 or not 0 <= given.slow < given.nodes:
        parser.error("--share must lie between 0 and 1, and --slow must be below --nodes")

    setup = Setup.of(given)
    with scratch_folder(setup) as folder, running(cluster := Nation(setup, folder, given.nodes)):
        print(f"loaded in {cluster.load():.0f} s into {len(cluster.status()['shards'])} shards")

        def meanwhile(*_: object) -> None:
            until = time.monotonic() + given.seconds
            slow = random.sample(range(1, given.nodes + 1), given.slow)
            before = peer_traffic.packets_sent(cluster)
            with ThreadPoolExecutor(given.slow + 1) as pool:
                stalls = [pool.submit(stall, cluster, node, given.share, until) for node in slow]
                time.sleep(given.seconds)
            for each in stalls:
                each.result()
            links = len(peer_traffic.packets_sent(cluster) - before) / given.nodes
            print(f"the mean node has used {links:.0f} links")

        load = ["--rate", RATE_OF_A_NODE * given.nodes, "--office", given.office, "--edits", 0]
        measure(cluster, [[*load, "--seed", random.getrandbits(40)]], given.seconds, meanwhile)


if __name__ == "__main__":
    main()
