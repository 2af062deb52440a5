#!/usr/bin/python3
"""Runs the mix by turns with one token and with many, on three nodes with TLS.

It leaves out the long edits, which have one token either way and would only dilute the difference.
"""

import argparse
import os
import random
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any

import requests
from servers import HERE, PROGRAMS, Setup, Varde, varde

os.environ.setdefault("VARDE", str(PROGRAMS / "varde"))
sys.path.append(str(HERE.parent.parent / "tests"))
from provider import running_provider  # noqa: E402

GROUPS = 350
ALL_OF_IT = [-179, -89, 179, 89]  # Every write is checked against an area, and none is refused.


class Registrar:
    def __init__(self, cluster: Varde) -> None:
        self.cluster, self.local = cluster, threading.local()

    def put(self, path: str, body: object) -> Any:
        if not hasattr(self.local, "http"):
            self.local.http = requests.Session()
            self.local.http.trust_env, self.local.http.verify = False, str(self.cluster.folder / "tls/ca.crt")
            root = (self.cluster.folder / "tls/root.token").read_text().strip()
            self.local.http.headers["Authorization"] = f"Bearer {root}"
        reply = self.local.http.put(self.cluster.url + path, json=body, timeout=30)
        reply.raise_for_status()
        return reply.content and reply.json()

    def accounts(self, count: int) -> list[str]:
        def make(number: int) -> str:
            return str(self.put(f"/accounts/user{number}", {"groups": [f"town{number % GROUPS}"]})["token"])

        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(make, range(count)))

    def signed_on(self, count: int) -> list[str]:
        with running_provider(self.cluster.folder / "provider") as provider:
            self.put("/issuer", provider.settings)
            ends = time.time() + 86_400
            return [provider.token(f"user{n}", f"town{n % GROUPS}", exp=ends) for n in range(count)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1M")
    parser.add_argument("--tokens", type=int, default=40_000, help="[%(default)s]")
    parser.add_argument("--repeats", type=int, default=7, help="[%(default)s]")
    parser.add_argument("--seconds", type=int, default=10, help="of each run [%(default)s]")
    given = parser.parse_args()
    with varde(replace(Setup.of(given), tls=True)) as cluster:
        cluster.load()
        registrar = Registrar(cluster)
        for number in range(GROUPS):
            area = [*ALL_OF_IT[:3], 89 - number / 1000]
            registrar.put(
                f"/groups/town{number}", {"role": "editor", "collections": ["nordkart"], "area": area}
            )
        accounts, signed_on = registrar.accounts(given.tokens), registrar.signed_on(given.tokens)
        crowds = {
            "one plain editor": [os.environ["VARDE_TOKEN"]],
            "one account": accounts[:1],
            "many accounts": accounts,
            "one JWT": signed_on[:1],
            "many JWTs": signed_on,
        }

        def per_cpu(name: str, seconds: int) -> float:
            file = Path(cluster.folder / "tokens")
            file.write_text("\n".join(crowds[name]))
            load = ["--clients", 96, "--edits", 0, "--warm-up", 1, "--seconds", seconds]
            [report] = cluster.bench(*load, "--accounts", file)
            if report["failed"]:
                raise RuntimeError(f"{report['failed']} operations failed with {name}")
            return float(report["perCpuSecond"])

        first = [per_cpu("many JWTs", 15) for _ in range(4)]  # Until each node has seen nearly all of them.
        rounds = [
            {name: per_cpu(name, given.seconds) for name in random.sample(list(crowds), len(crowds))}
            for _ in range(given.repeats)
        ]
    print("ops per CPU-second while each node first sees each JWT:", *(f"{figure:.0f}" for figure in first))
    for name in crowds:
        print(f"{name:18}", *(f"{one[name]:7.0f}" for one in rounds))
    for name, base in (
        ("one account", "one plain editor"),
        ("many accounts", "one account"),
        ("many JWTs", "one JWT"),
    ):
        costs = sorted(1 - one[name] / one[base] for one in rounds)
        print(
            f"{name} against {base}: {statistics.median(costs):.1%}, from {costs[0]:.1%} to {costs[-1]:.1%}"
        )


if __name__ == "__main__":
    main()
