#!/usr/bin/python3
"""Runs the mix on three nodes without TLS, and then on three with TLS and an editor's account."""

import argparse
import os
import subprocess

from ops_per_cpu import DEFAULT_LOAD
from servers import Setup, Varde, running, scratch_folder


class Secured(Varde):
    def start(self, *options: object) -> None:
        self.url = self.url.replace("http:", "https:")
        super().start("--tls", *options)
        os.environ["VARDE_CA"] = str(self.folder / "tls/ca.crt")
        os.environ["VARDE_TOKEN"] = (self.folder / "tls/root.token").read_text().strip()
        command = [str(self.program), "account", "add", "bench", "--role", "editor", "--url", self.url]
        os.environ["VARDE_TOKEN"] = subprocess.check_output(command, text=True).strip()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="3M")
    setup = Setup.of(parser.parse_args())
    rows = []
    for name, kind in (("plain", Varde), ("TLS", Secured)):
        with scratch_folder(setup) as folder, running(cluster := kind(setup, folder)):
            cluster.load()
            [report] = cluster.bench(*DEFAULT_LOAD)
        rows.append((name, report["perCpuSecond"], report["failed"]))
    for name, per_cpu, failed in rows:
        print(f"{name:6}{per_cpu:8.0f} ops per CPU-second, {failed} failed")
    print(f"TLS costs {100 * (1 - rows[1][1] / rows[0][1]):.1f}%")


if __name__ == "__main__":
    main()
