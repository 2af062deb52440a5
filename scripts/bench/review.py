#!/usr/bin/python3
"""Times imports of each kind, and listing, approving and landing a workspace, on three nodes."""

import argparse
import json
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import requests

VARDE = os.environ.get("VARDE", str(Path(__file__).resolve().parents[2] / "build/bin/varde"))


def write_roads(path: Path, count: int, lanes: int) -> None:
    draw = random.Random(1)
    with path.open("w") as file:
        for number in range(count):
            x, y = draw.uniform(10, 11), draw.uniform(60, 61)
            line = [[round(x + step / 1e4, 7), round(y + draw.random() / 1e4, 7)] for step in range(8)]
            road = {
                "type": "Feature",
                "id": number,
                "geometry": {"type": "LineString", "coordinates": line},
                "properties": {"name": f"Road {number}", "lanes": lanes},
            }
            print(json.dumps(road), file=file)


class Trial:
    def __init__(self, folder: Path, port: int, seconds: dict[str, list[float]]) -> None:
        self.url = f"https://127.0.0.1:{port}"
        self.authority = str(folder / "tls/ca.crt")
        self.root = (folder / "tls/root.token").read_text().strip()
        self.seconds = seconds
        self.http = requests.Session()

    @contextmanager
    def timing(self, step: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.seconds[step].append(time.monotonic() - began)

    def run(self, *arguments: object) -> str:
        environment = {
            **os.environ,
            "VARDE_CA": self.authority,
            "VARDE_TOKEN": self.root,
            "VARDE_URL": self.url,
        }
        done = subprocess.run([VARDE, *map(str, arguments)], env=environment, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    def ask(self, method: str, url: str, token: str, body: Any = None) -> Any:
        headers = {"Authorization": f"Bearer {token}", "Accept-Encoding": "identity"}
        reply = self.http.request(method, url, headers=headers, json=body, verify=self.authority)
        reply.raise_for_status()
        return reply

    def play(self, old: Path, new: Path, count: int) -> None:
        for step, collection, *options in [
            ("import", "plain", old),
            ("import --upsert", "plain", new, "--upsert"),
            ("import --atomic", "roads", old, "--atomic"),
        ]:
            with self.timing(str(step)):
                self.run("import", "--collection", collection, *options)
        reviewer = self.run("account", "add", "reviewer", "--role", "editor")
        with self.timing("require approval"):
            self.ask("PATCH", f"{self.url}/collections/roads", self.root, {"requireApproval": True})
        workspace = self.run("workspace", "open", "roads", "--reviewers", "reviewer")
        with self.timing("import --upsert --workspace"):
            self.run("import", "--collection", "roads", new, "--upsert", "--workspace", workspace)

        root = f"{self.url}/workspaces/{workspace}"
        with self.timing("first page of 1,000"):
            self.ask("GET", f"{root}/changes", reviewer)
        listed, links = 0, [f"{root}/changes?limit=10000"]
        self.seconds["all pages of 10,000"].append(0)
        while links:
            began = time.monotonic()
            reply = self.ask("GET", links[0], reviewer)
            self.seconds["all pages of 10,000"][-1] += time.monotonic() - began
            page = reply.json()
            listed, links = listed + len(page["changes"]), [link["href"] for link in page["links"]]
        assert listed == count
        with self.timing("approve"):
            self.ask("POST", f"{root}/approval", reviewer, {"shown": page["shown"]})
        with self.timing("commit"):
            self.ask("POST", f"{root}/commit", self.root)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--features", type=int, nargs="+", default=[50_000, 500_000])
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--port", type=int, default=7400)
    options = parser.parse_args()
    for count in options.features:
        seconds: dict[str, list[float]] = defaultdict(list)
        with tempfile.TemporaryDirectory() as scratch:
            old, new = Path(scratch, "old.ndjson"), Path(scratch, "new.ndjson")
            write_roads(old, count, lanes=1)
            write_roads(new, count, lanes=2)
            for run in range(options.runs):
                folder = Path(scratch, str(run))
                up = ["--nodes=3", "--tls", "--memory=1GB", f"--base-port={options.port}"]
                try:
                    subprocess.run(
                        [VARDE, "cluster", "up", "--dir", folder, *up], check=True, capture_output=True
                    )
                    Trial(folder, options.port, seconds).play(old, new, count)
                finally:
                    subprocess.run([VARDE, "cluster", "down", "--dir", folder], capture_output=True)
        print(f"{count} features, load average {os.getloadavg()[0]:.0f}: median (least to most) seconds")
        for step, times in seconds.items():
            print(f"  {step:28} {statistics.median(times):7.3f} ({min(times):.3f} to {max(times):.3f})")


if __name__ == "__main__":
    main()
