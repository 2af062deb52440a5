#!/usr/bin/python3
"""Runs the mix by turns on three nodes without TLS, and on three with TLS and an editor's account."""

import argparse
import statistics
from dataclasses import replace

from ops_per_cpu import DEFAULT_LOAD
from servers import Setup, Varde, varde


def per_cpu(cluster: Varde) -> float:
    [report] = cluster.bench(*DEFAULT_LOAD)
    if report["failed"]:
        raise RuntimeError(f"{report['failed']} operations failed at {cluster.url}")
    return float(report["perCpuSecond"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="3M")
    parser.add_argument("--repeats", type=int, default=7, help="[%(default)s]")
    given = parser.parse_args()
    setup = Setup.of(given)
    with varde(setup) as plain, varde(replace(setup.beside(), tls=True)) as secured:
        for cluster in (plain, secured):
            cluster.load()
            cluster.bench(*DEFAULT_LOAD)  # Fills the caches, and lets the shards spread.
        pairs = [(per_cpu(plain), per_cpu(secured)) for _ in range(given.repeats)]
    costs = [1 - with_tls / without for without, with_tls in pairs]
    print("ops per CPU-second:  plain     TLS   cost")
    for (without, with_tls), cost in zip(pairs, costs, strict=True):
        print(f"{without:26.0f}{with_tls:8.0f}{cost:7.0%}")
    print(f"TLS costs a median of {statistics.median(costs):.1%}")


if __name__ == "__main__":
    main()
