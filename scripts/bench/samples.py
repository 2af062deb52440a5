"""What each server of a benchmark uses, second by second, and what that says about a run."""

import json
import os
import statistics
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from board import fetch

Sample = dict[str, float]

METRICS = {
    "cpu": "process_cpu_seconds_total",
    "memory": "process_resident_memory_bytes",
    "links": "varde_peer_links",
    "requests": "varde_http_requests",
    "reads": "varde_http_read_seconds_count",
    "writes": "varde_http_write_seconds_count",
    "sent": "varde_peer_sent_bytes_total",
    "silences": "varde_peer_silences_total",
    "loop": "varde_loop_turn_seconds_sum",
    "elections": "varde_elections_total",
    "copies": "varde_snapshots_sent_total",
    "followed": "varde_follower_searches_total",
    "read_standing": "varde_reader_searches_total",
    "conflicts": "varde_conflicts_total",
    "refused": 'varde_http_replies_total{status="429"}',
    "missed": "varde_follower_misses_total",
    "grants": "varde_grants_asked_total",
    "syncs": "varde_log_write_seconds_count",
    "proposals": "varde_proposals_total",
    "received": "varde_peer_received_bytes_total",
    "leaders": "varde_leaders",
    "sync_seconds": "varde_log_write_seconds_sum",
    "searches": 'varde_request_seconds_count{kind="search"}',
    "quick_searches": 'varde_request_seconds_bucket{kind="search",le="0.025"}',
    "search_seconds": 'varde_request_seconds_sum{kind="search"}',
    "commits": 'varde_request_seconds_count{kind="write"}',
    "commit_seconds": 'varde_request_seconds_sum{kind="write"}',
}
SATURATED = 0.95
TICKS = os.sysconf("SC_CLK_TCK")  # In a second.


def packets() -> int:
    """TCP segments, both ways."""
    names, values = (
        line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if "Tcp:" in line
    )
    return sum(int(values[names.index(name)]) for name in ("InSegs", "OutSegs"))


def machine() -> Sample:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split(maxsplit=9)[1:9]]
    spare = {"idle": ticks[3] + ticks[4], "iowait": ticks[4], "stolen": ticks[7]}
    return {"time": time.time(), "ticks": sum(ticks)} | spare


def threads(node: int) -> Sample:
    """Ticks of a node's threads, by their job. Nothing, if one ends meanwhile."""
    spent = dict.fromkeys(("loop_user", "loop_kernel", "loop_queued", "log", "background"), 0.0)
    try:
        for task in Path(f"/proc/{node}/task").iterdir():
            name, _, rest = (task / "stat").read_text().partition("(")[2].rpartition(")")
            user, kernel = map(int, rest.split()[11:13])
            if name.startswith("lane"):
                spent["loop_user"] += user
                spent["loop_kernel"] += kernel
                spent["loop_queued"] += int((task / "schedstat").read_text().split()[1]) / 1e9 * TICKS
            else:
                spent["log" if name == "log" else "background"] += user + kernel
    except (FileNotFoundError, ProcessLookupError):
        return {}
    return spent


def take_samples(url: str, node: int) -> Iterator[Sample]:
    """Counters of the machine, and of its node while that answers."""
    while True:
        time.sleep(1 - time.time() % 1)
        sample = machine() | threads(node) | {"packets": packets(), "sampler": time.process_time() * TICKS}
        lines = (fetch(f"{url}/metrics", timeout=0.8) or b"").decode().splitlines()
        values = dict(line.rsplit(" ", 1) for line in lines if line[0] != "#")
        yield sample | {name: float(values[metric]) for name, metric in METRICS.items() if metric in values}


def between(samples: list[Sample], first: float, last: float) -> bytes:
    return json.dumps([sample for sample in samples if first <= sample["time"] < last + 1]).encode()


def growth(samples: list[Sample], name: str) -> float:
    """A restart begins its counters again."""
    values = [sample[name] for sample in samples if name in sample]
    return sum(max(after - before, 0) for before, after in zip(values, values[1:], strict=False))


def busy(samples: list[Sample]) -> float:
    return 1 - growth(samples, "idle") / max(growth(samples, "ticks"), 1)


def stolen(samples: list[Sample]) -> float:
    """The share of a virtual machine's time that its host took."""
    return growth(samples, "stolen") / max(growth(samples, "ticks"), 1)


def saturated_by_second(servers: dict[str, list[Sample]]) -> dict[int, list[str]]:
    seconds: dict[int, list[str]] = {}
    for name, samples in servers.items():
        for before, after in zip(samples, samples[1:], strict=False):
            if busy([before, after]) > SATURATED:
                seconds.setdefault(int(before["time"]), []).append(name)
    return seconds


def summary(servers: dict[str, list[Sample]], seconds: float, operations: float) -> Iterator[str]:
    def most(samples: list[Sample], name: str) -> float:
        return max((sample.get(name, 0) for sample in samples), default=0)

    columns: dict[str, Callable[[list[Sample]], float]] = {
        "the machine busy, %": lambda samples: 100 * busy(samples),
        "of which its host took, %": lambda samples: 100 * stolen(samples),
        "Varde's CPU, % of a core": lambda samples: 100 * growth(samples, "cpu") / seconds,
        "requests a second": lambda samples: (growth(samples, "reads") + growth(samples, "writes")) / seconds,
        "KB a second to peers": lambda samples: growth(samples, "sent") / seconds / 1000,
        "writes of the log a second": lambda samples: growth(samples, "syncs") / seconds,
        "packets a second": lambda samples: growth(samples, "packets") / seconds,
        "searches a second as follower": lambda samples: growth(samples, "followed") / seconds,
        "elections": lambda samples: growth(samples, "elections"),
        "shards copied": lambda samples: growth(samples, "copies"),
        "most links": lambda samples: most(samples, "links"),
        "most requests in progress": lambda samples: most(samples, "requests"),
        "peers taken for dead": lambda samples: growth(samples, "silences"),
        "most memory, MB": lambda samples: most(samples, "memory") / 1e6,
    }
    yield f"{f'of {len(servers)} servers':<30}{'least':>9}{'median':>9}{'most':>9}"
    for title, figure in columns.items():
        values = {name: figure(samples) for name, samples in servers.items()}
        least, middle, top = min(values.values()), statistics.median(values.values()), max(values.values())
        yield f"{title:<30}{least:9.0f}{middle:9.0f}{top:9.0f}  {max(values, key=values.__getitem__)}"
    cpu = sum(growth(samples, "cpu") for samples in servers.values())
    if operations > 0:
        yield f"Varde used {1e6 * cpu / max(operations, 1):.0f} microseconds of CPU an operation"
