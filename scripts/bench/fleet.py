#!/usr/bin/python3
"""A whole benchmark on separate machines. Run the same command on each, with its own --name.

A server runs a node and a floor, and samples them until it is stopped. The generators go through the steps
together, and the first of them prints each verdict. They can be run again with further steps.
A step is `load`, or KINDS:SECONDS[:TIMES], which offers TIMES the --rate. Join kinds with +:

  audition  like floor, but afterwards the generators whose hosts took over 5% of their time stand aside
  floor     the day, to servers that do no work; it sets the gates of later steps
  day       the Nordkart mix, and the office
  fixed     the day, with the same towns busy throughout
  plain     the day from plain clients: GeoJSON, any node, no token
  crowd     the day from many connections that do not retry
  hot       the hot city; alone, it begins cold
  pin       an old snapshot, which must not change
  check     `varde check`
  rivers    wide commits, which the --victims coordinate
  failures  day+hot+pin+check+rivers
"""

import argparse
import itertools
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path
from typing import Any

import board
import samples
import shares
from national import NATIONAL_RATE, ZONES, history_check, hot_city, old_snapshot
from rivers import wide_commits
from servers import GATES, Report, Setup, Varde, p99, run

NODE_PORT, FLOOR_PORT = 7400, 7402
TABLETS = 40_000  # At the national rate.
QUIET_FLOOR = 5  # Above this p99, in milliseconds, the floor sets the gates.
MOST_STOLEN, MOST_LATE = 0.05, 5  # Of a sound generator's time, and its p99 in milliseconds.
PATIENCE = 900
LONGEST_ENDING = 120  # Seconds that a load generator gets after its last operation.
DAYS: dict[str, list[object]] = {
    "audition": [],
    "floor": [],
    "day": [],
    "fixed": ["--shift-seconds", 1e7],
    "plain": ["--geojson", "--any-node", "--no-token"],
    "crowd": ["--no-retry", "--most-connections", 4096],
}
FAILURES = {"day", "hot", "pin", "check", "rivers"}


def kinds_of(step: str) -> set[str]:
    kinds = step.partition(":")[0]
    return FAILURES if kinds == "failures" else set(kinds.split("+"))


def serve(given: argparse.Namespace) -> None:
    place = given.servers.index(given.name)
    role = ["--join", f"http://{given.servers[0]}:{NODE_PORT}"] if place > 0 else []
    node = [
        "node",
        "--data",
        given.dir / "node",
        "--listen",
        f"{given.bind}:{NODE_PORT}",
        "--insecure",
        *role,
    ]
    node += ["--advertise", given.name, "--zone", f"zone{place % ZONES}", *given.node_options.split()]
    floor = ["floor", "--listen", f"{given.bind}:{FLOOR_PORT}", "--scratch", given.dir / "floor"]
    taken: deque[samples.Sample] = deque(maxlen=7200)
    board.Board(given.bind, lambda page: samples.between(list(taken), *map(float, page.split("-"))))
    with ExitStack() as programs:
        run([Varde.program, "--version"])
        if place == 0 and not (given.dir / "node/identity").exists():
            run([Varde.program, "init", "--data", given.dir / "node"])
        started: list[subprocess.Popen[bytes]] = []
        for command in (node, floor):
            started.append(programs.enter_context(subprocess.Popen([Varde.program, *command])))
            programs.callback(started[-1].terminate)
        for sample in samples.take_samples(f"http://{given.name}:{NODE_PORT}", started[0].pid):
            taken.append(sample)


class Cluster(Varde):
    """One that is running already."""

    def __init__(self, given: argparse.Namespace) -> None:
        super().__init__(Setup(given.features, None, NODE_PORT, None, None, given.threads, 0), given.dir)
        self.servers: list[str] = given.servers
        self.url = f"http://{random.choice(self.servers)}:{NODE_PORT}"

    def listing(self) -> list[dict[str, Any]]:
        return [{"url": f"http://{name}:{NODE_PORT}"} for name in self.servers]

    def census(self) -> str:
        status = self.status()
        up, shards = {node["id"] for node in status["nodes"] if node["up"]}, status["shards"]
        unwell = sum(len(up.intersection(s["replicas"])) < 3 or s["leader"] not in up for s in shards)
        leaders = Counter(shard["leader"] for shard in shards)
        least, most = (pick(leaders[node] for node in up) for pick in (min, max))
        return f"{len(up)} up, {unwell} unwell of {len(shards)} shards, {least} to {most} led by a node"

    def knows_all(self) -> bool:
        routes = board.fetch(f"{self.url}/cluster/routes")
        return routes is not None and len(json.loads(routes)["nodes"]) == len(self.servers)

    def await_nodes(self) -> None:
        began, census = time.monotonic(), "no answer"
        while not census.startswith(f"{len(self.servers)} up, 0 unwell"):
            if time.monotonic() - began > 300:
                raise TimeoutError(f"the cluster has not formed: {census}")
            time.sleep(1)
            if self.knows_all():
                census = self.census()
        print(f"formed after {time.monotonic() - began:.0f} s: {census}")


def spells(seconds: list[int]) -> str:
    """Such as 3-5, 9."""
    runs = ([s for _, s in same] for _, same in itertools.groupby(enumerate(seconds), lambda x: x[1] - x[0]))
    return ", ".join(f"{one[0]}-{one[-1]}" if len(one) > 1 else str(one[0]) for one in runs) or "none"


class Generator:
    def __init__(self, given: argparse.Namespace) -> None:
        self.given = given
        self.cluster = Cluster(given)
        self.first = given.name == given.generators[0]
        self.working: list[str] = given.generators
        self.records: Path = given.dir / "records"
        self.results: Path = given.results or given.dir / "results"
        self.results.mkdir(parents=True, exist_ok=True)
        self.pages: dict[str, bytes] = {}
        self.meetings = 0
        self.present: list[str] = given.generators
        self.sound = True
        board.Board(given.bind, self.page)

    @property
    def part(self) -> list[str]:
        return ["--part", f"{self.working.index(self.given.name) + 1}/{len(self.working)}"]

    def page(self, name: str) -> bytes | None:
        record = self.records / Path(name).name
        return record.read_bytes() if record.suffix == ".run" and record.exists() else self.pages.get(name)

    @contextmanager
    def carrying_on(self) -> Iterator[None]:
        """A failure in the block fails the run, but costs none of its other figures."""
        try:
            yield
        except (OSError, AssertionError, subprocess.SubprocessError) as failure:
            print(f"FAILED on {self.given.name}: {failure}")
            self.sound = False

    def meet(self, mine: object = None) -> Report:
        """Waits for all that still answer. Gives what each brought, a seed, and a time to begin."""
        self.meetings += 1
        # The first generator of an earlier run may still be showing its terms, but never under this ticket.
        here, ticket = f"here-{self.meetings}", f"go-{random.getrandbits(64)}"
        self.pages[here] = json.dumps([ticket, mine]).encode()
        if self.first:
            tickets, brought = {}, {}
            for name in self.present:
                with self.carrying_on():
                    tickets[name], brought[name] = json.loads(board.wait_for(name, here, PATIENCE))
            self.present = list(brought)
            seed = self.given.seed or random.getrandbits(40)
            terms = {"brought": brought, "seed": seed, "start": int(time.time()) + 3}
            self.pages |= dict.fromkeys(tickets.values(), json.dumps(terms).encode())
        return dict(json.loads(board.wait_for(self.given.generators[0], ticket, PATIENCE)))

    def load(self) -> bool:
        self.cluster.await_nodes()
        self.meet()
        began = time.time()
        options = ["--features", self.given.features, "--threads", 2 * self.given.threads, *self.part]
        status = subprocess.call(self.cluster.command("generate", *options))
        failed = [name for name, code in self.meet(status)["brought"].items() if code != 0]
        if self.first:
            ended = time.time()
            print(f"\n== load: {ended - began:.0f} s, {len(failed)} loaders failed; {self.cluster.census()}")
            servers = self.sampled("load", began, ended)
            print(*samples.summary(servers, ended - began, 0), sep="\n")
            print(*shares.report(servers, None), sep="\n")
        return not failed

    def load_of(self, kind: str, rate: int) -> list[object]:
        if kind == "hot":
            return hot_city(rate)
        given = self.given
        lanes = len(self.working) * given.threads
        connections = -(-TABLETS * given.rate // (NATIONAL_RATE * lanes * len(given.servers)))
        day = ["--rate", rate, "--connections", connections, *DAYS[kind]]
        day += ["--office", given.office, *given.bench_options.split()]
        if kind in {"audition", "floor"}:
            floors = ",".join(f"http://{name}:{FLOOR_PORT}" for name in given.servers)
            day += ["--floor", floors, "--reply-bytes", given.reply_bytes]
        return day

    def companions(self, kinds: set[str]) -> Iterator[AbstractContextManager[None]]:
        """What the first generator does throughout a step."""
        if "pin" in kinds:
            yield old_snapshot(self.cluster)
        if "check" in kinds:
            yield history_check(self.cluster)
        if "rivers" in kinds and self.given.victims:
            yield wide_commits(self.cluster, [f"http://{name}:{NODE_PORT}" for name in self.given.victims])

    def offer(self, step: str) -> None:
        kinds, (seconds, times) = kinds_of(step), (*step.split(":"), "1")[1:3]
        warm_up = 0 if kinds in ({"hot"}, {"audition"}) else self.given.warm_up
        opening = self.given.opening if warm_up and kinds != {"floor"} else 0
        earlier = set(self.records.glob("*.run"))
        own_reports = self.results / "own.jsonl"
        own_reports.write_text("")
        with ExitStack() as beside:
            for companion in self.companions(kinds) if self.first else ():
                beside.enter_context(self.carrying_on())
                with self.carrying_on():
                    beside.enter_context(companion)
            terms, before = self.meet(), samples.machine()
            measured_from = terms["start"] + opening + warm_up
            if self.first:
                print(f"\n== {step} is measured from {measured_from}")
            common = ["--records", self.records, "--seconds", seconds, "--warm-up", warm_up]
            common += ["--start-at", terms["start"], "--seed", terms["seed"], "--threads", self.given.threads]
            common += ["--samples", 10, "--audit", 300, "--opening", opening, "--ramp", warm_up / 2]
            common += ["--json", own_reports]
            rate = round(self.given.rate * float(times))
            loads = [self.load_of(kind, rate) for kind in kinds & {*DAYS, "hot"}]
            generators = [
                subprocess.Popen(
                    self.cluster.command("bench", *common, *self.part, *load), stdout=subprocess.DEVNULL
                )
                for load in (loads if self.given.name in self.working else [])
            ]
            if self.first and self.given.meanwhile:
                time.sleep(max(measured_from - time.time(), 0))
                with self.carrying_on():
                    run([self.given.meanwhile, step])
            for generator in generators:
                with self.carrying_on():
                    generator.wait(measured_from + float(seconds) + LONGEST_ENDING - time.time())
                generator.kill()
            mine = [record.name for record in set(self.records.glob("*.run")) - earlier]
            waits = [p99(json.loads(line), "search") for line in own_reports.read_text().splitlines()]
            brought = self.meet([mine, samples.stolen([before, samples.machine()]), waits])["brought"]
        records = {name: theirs for name, (theirs, _, _) in brought.items()}
        stolen = {name: share for name, (_, share, _) in brought.items() if name in self.working}
        if kinds == {"audition"}:
            self.keep_the_soundest(stolen)
            return
        if seen := sorted((max(waits), stolen[name]) for name, (_, _, waits) in brought.items() if waits):
            some = seen[: -1 : len(seen) // 8 + 1] + seen[-1:]
            each = ", ".join(f"{wait:.0f} ({share:.0%})" for wait, share in some)
            print(f"search p99 of the generators, best to worst, in ms (and what their hosts took): {each}")
        found, wanted = sum(map(len, records.values())), len(loads) * len(self.working)
        if found < wanted:
            print(f"FAILED: only {found} of {wanted} load generators left a record of {step}")
            self.sound = False
        if self.first and found:
            with self.carrying_on():
                self.sound &= self.judge(step, records)

    def keep_the_soundest(self, stolen: dict[str, float]) -> None:
        """Half of them at least. One starved generator of fifty would decide every p99."""
        limit = max(MOST_STOLEN, statistics.median_high(stolen.values()))
        self.working = [name for name in self.working if stolen.get(name, 1) <= limit]
        print(f"{len(self.working)} generators go on; their hosts took up to {limit:.0%} of their time")

    def sampled(self, step: str, first: float, last: float) -> dict[str, list[samples.Sample]]:
        with ThreadPoolExecutor(96) as pool:
            pages = pool.map(lambda name: board.read(name, f"{first}-{last}", 8), self.given.servers)
        servers = {
            name: json.loads(page) for name, page in zip(self.given.servers, pages, strict=True) if page
        }
        (self.results / f"{first:.0f}-{step}-samples.json").write_text(json.dumps(servers))
        return servers

    def gates(self) -> dict[str, float]:
        """From the latest floor at the plain rate."""
        floors = sorted(self.results.glob("*-floor-gates.json"))
        floor = p99(json.loads(floors[-1].read_text()), "search") if floors else 0
        scale = floor / QUIET_FLOOR if floor > QUIET_FLOOR else 1
        return {kind: gate * scale for kind, gate in GATES.items()}

    def judge(self, step: str, records: dict[str, list[str]]) -> bool:
        paths = []
        for generator, names in records.items():
            for name in names:
                paths.append(self.records / name)
                if generator != self.given.name:
                    paths[-1].write_bytes(board.wait_for(generator, name, 60))
        reports = self.results / "reports.jsonl"
        right = subprocess.call(
            [Varde.program, "bench", "--json", reports, "--threads", "4", "--report", *paths]
        )
        report = json.loads(reports.read_text().splitlines()[-1])
        timeline = report["timeline"]
        began = timeline[0]["time"]
        if step.startswith("floor") and report["lateP99"] > MOST_LATE:
            print("this floor sets no gates, since the generators were late")
        elif step.startswith("floor") and report["offered"] < 1.01 * self.given.rate:
            (self.results / f"{began}-floor-gates.json").write_text(json.dumps(report))
        servers = self.sampled(step, began, began + round(report["seconds"]))
        operations = 0 if step.startswith("floor") else report["operations"]
        print(*samples.summary(servers, report["seconds"], operations), sep="\n")
        print(*shares.report(servers, report["operations"] / report["seconds"]), sep="\n")
        gates, saturated = self.gates(), samples.saturated_by_second(servers)
        outside = [second for second in timeline if any(p99(second, kind) > gates[kind] for kind in gates)]
        passed = all(p99(report, kind) <= gates[kind] for kind in gates)
        print(
            f"{'inside' if passed else 'OUTSIDE'} the gates of {gates['search']:.0f} and {gates['fix']:.0f} "
            f"ms; {len(outside)} of {len(timeline)} seconds were outside; {self.cluster.census()}"
        )
        for times in (1, 2):
            slow = [s["time"] - began for s in outside if any(p99(s, k) > times * gates[k] for k in gates)]
            print(f"  seconds after {began} with a p99 above {times} times a gate: {spells(slow)}")
        for second in sorted(outside, key=lambda second: -max(p99(second, kind) for kind in gates))[:8]:
            figures = ", ".join(f"{kind} {p99(second, kind):.0f}" for kind in gates if kind in second)
            full = saturated.get(second["time"], [])
            print(f"  second {second['time'] - began}: p99 {figures} ms; {len(full)} saturated", *full[:4])
        return right == 0

    def go_through(self, steps: list[str]) -> bool:
        """Whether the map was loaded and no answer was wrong, by the records of all."""
        for step in steps:
            if step != "load":
                self.offer(step)
            elif not self.load():
                return False
        self.meet()
        time.sleep(1 if self.first else 0)  # The others have yet to read of that meeting.
        return self.sound


def step_of(text: str) -> str:
    kinds, numbers = kinds_of(text), text.split(":")[1:]
    known = kinds <= {*DAYS, *FAILURES} and kinds & {*DAYS, "hot"}
    if text != "load" and not (known and len(numbers) in (1, 2) and all(map(float, numbers))):
        raise ValueError
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--name", required=True, help="of this machine, as the others reach it")
    parser.add_argument(
        "--servers", nargs="+", required=True, help="their names; the first founds the cluster"
    )
    parser.add_argument("--generators", nargs="+", required=True, help="their names")
    parser.add_argument("--dir", type=Path, required=True, help="for a node's data, or a generator's records")
    parser.add_argument("--results", type=Path, help="for reports and samples [DIR/results]")
    default_steps = ["load", "audition:20", "floor:60", "day:600", "failures:180"]
    parser.add_argument("--steps", nargs="+", type=step_of, default=default_steps, help="[%(default)s]")
    parser.add_argument("--meanwhile", help="a program that causes faults; it gets each step as it begins")
    parser.add_argument("--victims", nargs="+", help="servers that will fail; they coordinate wide commits")
    parser.add_argument("--office", type=float, default=1, help="its users a second [%(default)s]")
    parser.add_argument("--features", default="200M", help="[%(default)s]")
    parser.add_argument("--rate", type=int, default=NATIONAL_RATE, help="[%(default)s]")
    parser.add_argument("--reply-bytes", type=int, default=12_000, help="the floor's mean [%(default)s]")
    parser.add_argument(
        "--warm-up", type=int, default=20, help="the load rises in its first half [%(default)s]"
    )
    parser.add_argument("--opening", type=int, default=15, help="seconds to open long edits [%(default)s]")
    parser.add_argument("--seed", type=int, help="of every step [fresh for each]")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="of a generator [%(default)s]")
    parser.add_argument("--node-options", default="", help="more options of varde node")
    parser.add_argument("--bench-options", default="", help="more options of varde bench, for the day")
    parser.add_argument("--bind", default="0.0.0.0", help="the address to listen on [%(default)s]")
    given = parser.parse_args()
    if given.name not in given.servers + given.generators:
        parser.error(f"{given.name} is among neither the servers nor the generators")
    given.dir = given.dir.resolve()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    sys.stdout = open(sys.stdout.fileno(), "w", buffering=1, closefd=False)  # noqa: SIM115
    if given.name in given.servers:
        serve(given)
    sys.exit(0 if Generator(given).go_through(given.steps) else 1)


if __name__ == "__main__":
    main()
