#!/usr/bin/python3
"""Imports, exports and backs up beside the day on slowed nodes. Each may cost it two bad seconds."""

import argparse
import math
import subprocess
import sys
import time

import slowed
from servers import p99, run
from slowed import STEADY, bad_seconds, second_of


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    slowed.add_arguments(parser)
    parser.add_argument("--imported", default="500k", help="features [%(default)s]")
    parser.add_argument("--seconds", type=int, default=90, help="that all three may take [%(default)s]")
    given = parser.parse_args()

    with slowed.slowed(given) as cluster:
        source = cluster.folder / "source.geojsonl"
        with source.open("wb") as file:
            subprocess.run(
                [cluster.program, "generate", "--features", given.imported], stdout=file, check=True
            )
        jobs = {
            "import": cluster.command("import", "--collection", "copy", source),
            "export": cluster.command("export", "--collection", "copy", cluster.folder / "copy.geojsonl"),
            "backup": cluster.command("backup", cluster.folder / "backup"),
        }
        start, spans = math.ceil(time.time()) + 12, {}
        day = cluster.offer(start, given.seconds, *STEADY, "--rate", given.day * given.nodes, warm_up=10)
        cluster.tune(4 * slowed.DAY_OF_A_NODE / given.day, until=start)
        for name, command in jobs.items():
            time.sleep(2)
            began = int(time.time())
            run(command, quiet=True)
            spans[name] = range(began, math.ceil(time.time()))
        report = day.result()
        cluster.check_answers()

    for name, span in spans.items():
        worst = [max(p99(second_of(report, at), kind) for at in span) for kind in slowed.BAD]
        print(
            f"{name}: {len(span)} s, {len(bad_seconds(report, span))} of them bad for the day (at most 2);"
            f" the worst second's search and fix p99 {worst[0]:.0f} and {worst[1]:.0f} ms"
        )
    if spans["backup"].stop > start + given.seconds:
        sys.exit("the day ended before the work")
    sys.exit(any(len(bad_seconds(report, span)) > 2 for span in spans.values()))


if __name__ == "__main__":
    main()
