#!/usr/bin/python3
"""Runs the mix with one token and with many, on two clusters of three nodes with TLS.

They run at the same time on the same cores, so that a busy machine slows both alike, and swap parts after
each run. It leaves out the long edits, which have one token either way and would only dilute the difference.
"""

import argparse
import json
import math
import os
import ssl
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import replace
from http.client import HTTPSConnection
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import requests
from servers import HERE, PROGRAMS, Setup, Varde, run, varde

os.environ.setdefault("VARDE", str(PROGRAMS / "varde"))
sys.path.append(str(HERE.parent.parent / "tests"))
from provider import Provider, running_provider  # noqa: E402

GROUPS = 350
COMPARED = [("many accounts", "one account"), ("many JWTs", "one JWT"), ("one account", "one plain editor")]
ALL_OF_IT = [-179, -89, 179, 89]  # Every write is checked against an area, and none is refused.


class Registry:
    """A cluster that has just been started, with its map and its users."""

    def __init__(self, cluster: Varde, provider: Provider, signed_on: list[str]) -> None:
        self.cluster, self.local = cluster, threading.local()
        self.credentials = [f"{name}={os.environ[name]}" for name in ("VARDE_CA", "VARDE_TOKEN")]
        cluster.load()
        self.put("/issuer", provider.settings)
        for number in range(GROUPS):
            area = [*ALL_OF_IT[:3], 89 - number / 1000]
            self.put(f"/groups/town{number}", {"role": "editor", "collections": ["nordkart"], "area": area})
        with ThreadPoolExecutor(16) as pool:
            accounts = list(pool.map(self.account, range(len(signed_on))))
        self.crowds = {
            "one plain editor": [os.environ["VARDE_TOKEN"]],
            "one account": accounts[:1],
            "many accounts": accounts,
            "one JWT": signed_on[:1],
            "many JWTs": signed_on,
        }

    def put(self, path: str, body: object) -> Any:
        if not hasattr(self.local, "http"):
            self.local.http = requests.Session()
            self.local.http.trust_env, self.local.http.verify = False, str(self.cluster.folder / "tls/ca.crt")
            root = (self.cluster.folder / "tls/root.token").read_text().strip()
            self.local.http.headers["Authorization"] = f"Bearer {root}"
        reply = self.local.http.put(self.cluster.url + path, json=body, timeout=30)
        reply.raise_for_status()
        return reply.content and reply.json()

    def account(self, number: int) -> str:
        return str(self.put(f"/accounts/user{number}", {"groups": [f"town{number % GROUPS}"]})["token"])

    def show_every_token_to_every_node(self) -> None:
        def show(url: str) -> None:
            tls = ssl.create_default_context(cafile=self.cluster.folder / "tls/ca.crt")
            with closing(HTTPSConnection(url.removeprefix("https://"), context=tls)) as link:
                for token in self.crowds["many accounts"] + self.crowds["many JWTs"]:
                    link.request("GET", "/conformance", headers={"Authorization": f"Bearer {token}"})
                    link.getresponse().read()

        with ThreadPoolExecutor() as pool:
            list(pool.map(show, (node["url"] for node in self.cluster.listing())))

    def per_cpu(self, crowd: str, seconds: int, rate: int) -> float:
        tokens, report = self.cluster.folder / "tokens", self.cluster.folder / "report"
        tokens.write_text("\n".join(self.crowds[crowd]))
        load = ["--rate", rate, "--edits", 0, "--warm-up", 1, "--seconds", seconds, "--threads", 1]
        command = ["env", *self.credentials, *self.cluster.generator(), *load, "--accounts", tokens]
        run(self.cluster.setup.as_client(*command, "--json", report), quiet=True)
        result = json.loads(report.read_text().splitlines()[-1])
        if result["failed"]:
            raise RuntimeError(f"{result['failed']} operations failed with {crowd}")
        return float(result["perCpuSecond"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="1M")
    parser.add_argument("--tokens", type=int, default=40_000, help="[%(default)s]")
    parser.add_argument("--repeats", type=int, default=5, help="of each pair of runs [%(default)s]")
    parser.add_argument("--seconds", type=int, default=5, help="of each run [%(default)s]")
    parser.add_argument("--rate", type=int, default=4000, help="at each cluster [%(default)s]")
    given = parser.parse_args()
    setup = replace(Setup.of(given), tls=True)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(TemporaryDirectory()))
        provider, ends = stack.enter_context(running_provider(folder)), time.time() + 86_400
        signed_on = [provider.token(f"user{n}", f"town{n % GROUPS}", exp=ends) for n in range(given.tokens)]
        both = [
            Registry(stack.enter_context(varde(one)), provider, signed_on) for one in (setup, setup.beside())
        ]
        pool = stack.enter_context(ThreadPoolExecutor())
        list(pool.map(Registry.show_every_token_to_every_node, both))

        def ratio(*crowds: str) -> float:
            first, second = pool.map(Registry.per_cpu, both, crowds, [given.seconds] * 2, [given.rate] * 2)
            return first / second

        for crowd, base in COMPARED:
            costs = [math.sqrt(ratio(base, crowd) / ratio(crowd, base)) - 1 for _ in range(given.repeats)]
            each = " ".join(f"{cost:.1%}" for cost in costs)
            print(f"{crowd} against {base}: {statistics.median(costs):.1%} more CPU ({each})", flush=True)


if __name__ == "__main__":
    main()
