#!/usr/bin/python3
"""Runs the mix on three nodes while they are restarted in turn. Fails if an operation does.

Other options go to `varde bench`.
"""

import argparse
import sys
from concurrent.futures import ThreadPoolExecutor, wait

from servers import Setup, varde


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    Setup.add_arguments(parser, features="1M")
    given, load = parser.parse_known_args()
    rounds = 0
    with varde(Setup.of(given)) as cluster, ThreadPoolExecutor() as pool:
        cluster.load()
        bench = pool.submit(cluster.bench, "--warm-up", 0, *(load or ["--rate", "10000", "--seconds", "60"]))
        while wait([bench], timeout=5).not_done:
            cluster.cluster("restart")
            rounds += 1
        [report] = bench.result()
    print(f"{rounds} rounds of restarts: {report['failed']} of {report['operations']} operations failed")
    sys.exit(report["failed"] > 0)


if __name__ == "__main__":
    main()
