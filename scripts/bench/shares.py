"""Where the time of a benchmark's servers went, and why the slowest of them were slow."""

import itertools
import statistics
from collections import defaultdict
from collections.abc import Iterator

from samples import SATURATED, Sample, busy, growth

Servers = dict[str, list[Sample]]

JOBS = {
    "computing: the loop": "loop_user",
    "computing: background jobs": "background",
    "sending: the loop's kernel": "loop_kernel",
    "disk: the log": "log",
}
NETWORK = "sending: the network"  # All else that keeps the machine busy, such as a tunnel or the floor.


def asked(samples: list[Sample]) -> float:
    return growth(samples, "reads") + growth(samples, "writes")


def slow_searches(samples: list[Sample]) -> float:
    return growth(samples, "searches") - growth(samples, "quick_searches")


def figures(samples: list[Sample]) -> dict[str, float]:
    """Of one machine."""

    def share(name: str) -> float:
        return 100 * growth(samples, name) / growth(samples, "ticks")

    def milliseconds(total: str, count: str) -> float:
        return 1000 * growth(samples, total) / max(growth(samples, count), 1)

    seconds = samples[-1]["time"] - samples[0]["time"]
    return {title: share(name) for title, name in JOBS.items()} | {
        NETWORK: 100 - sum(map(share, [*JOBS.values(), "idle", "stolen", "sampler"])),
        "taken by its host": share("stolen"),
        "idle, waiting for the disk": share("iowait"),
        "idle, waiting for requests": share("idle") - share("iowait"),
        "the loop waited for the core": share("loop_queued"),
        "requests a second": asked(samples) / seconds,
        "KB a second to peers": growth(samples, "sent") / seconds / 1000,
        "ms a sync": milliseconds("sync_seconds", "syncs"),
        "ms a search, at the node": milliseconds("search_seconds", "searches"),
        "ms a write, at the node": milliseconds("commit_seconds", "commits"),
        "searches over 25 ms, %": 100 * slow_searches(samples) / max(growth(samples, "searches"), 1),
        "leaders": samples[-1].get("leaders", 0),
    }


def spread(values: list[float]) -> tuple[float, float, float]:
    """The median, the 90th percentile and the greatest."""
    ordered = sorted(values)
    return statistics.median(ordered), ordered[int(0.9 * (len(ordered) - 1))], ordered[-1]


def table(servers: Servers, rate: float | None) -> Iterator[str]:
    """The slowest tenth are the machines with most searches of over 25 ms."""
    rows = {name: figures(samples) for name, samples in servers.items()}
    slowest = sorted(servers, key=lambda name: -slow_searches(servers[name]))[: max(len(servers) // 10, 1)]
    yield f"{'% of a machine':<30}{'median':>9}{'90%':>9}{'last':>9}  mean of the slowest tenth"
    medians = {}
    for title in rows[slowest[0]]:
        medians[title], most, last = spread([row[title] for row in rows.values()])
        theirs = statistics.mean(rows[name][title] for name in slowest)
        yield f"{title:<30}{medians[title]:9.1f}{most:9.1f}{last:9.1f}{theirs:9.1f}"
    yield f"the slowest were {' '.join(slowest[:6])}"
    if rate:
        used = sum(medians[title] for title in [*JOBS, NETWORK]) / 100 * len(servers)
        yield f"an operation took {1e6 * used / rate:.0f} microseconds of a one-core machine"


def finishing_times(servers: Servers) -> str:
    """Of a load: when each machine had exchanged 99% of the bytes that it did with its peers."""

    def finished(samples: list[Sample]) -> float:
        steps = (
            growth([*pair], "sent") + growth([*pair], "received") for pair in itertools.pairwise(samples)
        )
        totals = list(itertools.accumulate(steps))
        index = next(index for index, total in enumerate(totals) if total >= 0.99 * totals[-1])
        return samples[index + 1]["time"] - samples[0]["time"]

    half, most, last = spread([finished(samples) for samples in servers.values()])
    return (
        f"half of the machines were done after {half:.0f} s, 90% after {most:.0f}, and all after {last:.0f}"
    )


def evenness(servers: Servers) -> str:
    seconds: dict[int, list[list[Sample]]] = defaultdict(list)
    for samples in servers.values():
        for before, after in itertools.pairwise(samples):
            if after["time"] - before["time"] < 1.5:
                seconds[int(before["time"])].append([before, after])
    cells = []
    for second in sorted(seconds)[::5]:
        loads, requests = [*map(busy, seconds[second])], [*map(asked, seconds[second])]
        saturated, most = (
            sum(load > SATURATED for load in loads),
            max(requests) / max(statistics.mean(requests), 1),
        )
        cells.append(f"{second - min(seconds)}: {statistics.median(loads):.0%}/{saturated}/{most:.1f}")
    return "by second, the median busy/machines saturated/the most asked over the mean: " + ", ".join(cells)


def report(servers: Servers, rate: float | None) -> Iterator[str]:
    """`rate` is the operations a second, or None for the loading of the map."""
    sampled = {name: samples for name, samples in servers.items() if len(samples) > 1}
    if not sampled:
        yield "it was over too soon to say where the time went"
        return
    yield from table(sampled, rate)
    yield finishing_times(sampled) if rate is None else evenness(sampled)
