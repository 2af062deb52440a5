"""The databases that benchmarks run against. Each starts in a folder of its own and leaves nothing."""

import argparse
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

HERE = Path(__file__).resolve().parent
PROGRAMS = Path(os.environ.get("VARDE", HERE.parent.parent / "build/bin/varde")).resolve().parent
GATES = {"search": 10, "fix": 25, "insert": 25}  # Of p99, in milliseconds.

Report = dict[str, Any]  # A line of `varde bench --json`, and the share of time that was "stolen".


@dataclass(frozen=True)
class Setup:
    """What both databases are given."""

    features: str
    scratch: Path | None
    port: int
    server_cpus: str | None
    client_cpus: str | None
    threads: int
    memory_mb: int
    heavy: bool = False
    cgroup: Path | None = None
    node_threads: int = 1
    tls: bool = False
    padded: bool = False

    @staticmethod
    def add_arguments(parser: argparse.ArgumentParser, features: str) -> None:
        parser.add_argument("--features", default=features, help="the map's size [%(default)s]")
        parser.add_argument("--scratch", type=Path, help="a folder on the disk to use [a temporary one]")
        parser.add_argument("--port", type=int, default=7500, help="the first of 40 free ports [%(default)s]")
        parser.add_argument("--server-cpus", help="pin all servers to these, such as 0-2")
        parser.add_argument("--client-cpus", help="pin the load generator to these")
        parser.add_argument("--threads", type=int, default=3, help="of the load generator [%(default)s]")
        parser.add_argument("--memory-mb", type=int, default=4096, help="of each server [%(default)s]")
        parser.add_argument("--node-threads", type=int, default=1, help="of each Varde node [%(default)s]")
        parser.add_argument("--tls", action="store_true", help="with TLS on every link, and accounts")

    @staticmethod
    def of(given: argparse.Namespace) -> "Setup":
        return Setup(
            given.features,
            given.scratch,
            given.port,
            given.server_cpus,
            given.client_cpus,
            given.threads,
            given.memory_mb,
            node_threads=given.node_threads,
            tls=given.tls,
        )

    def beside(self) -> "Setup":
        """For a second database at the same time."""
        return replace(self, port=self.port + 30)

    def server_cores(self) -> list[int]:
        show = [sys.executable, "-c", "import os; print(*sorted(os.sched_getaffinity(0)))"]
        return list(map(int, subprocess.check_output(pinned(self.server_cpus, show)).split()))

    def map_options(self) -> list[str]:
        return ["--features", self.features, *["--heavy"] * self.heavy, *["--padded"] * self.padded]

    def as_server(self, *command: object) -> list[str]:
        join = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', self.cgroup] if self.cgroup else []
        return pinned(self.server_cpus, [*join, *command])

    def as_client(self, *command: object) -> list[str]:
        return pinned(self.client_cpus, command)


def pinned(cpus: str | None, command: Sequence[object]) -> list[str]:
    return [*(["taskset", "-c", cpus] if cpus else []), *map(str, command)]


def run(command: Sequence[object], quiet: bool = False) -> None:
    subprocess.run(list(map(str, command)), check=True, cwd="/", stdout=subprocess.DEVNULL if quiet else None)


def limit_memory(cgroup: Path, megabytes: int) -> None:
    limit = cgroup / "memory.max"
    (limit if limit.exists() else cgroup / "memory.limit_in_bytes").write_text(str(megabytes << 20))


def processor_ticks() -> tuple[int, int]:
    """Since boot: those in which a virtual machine waited for its host, and all."""
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    return ticks[-1], sum(ticks)


def p99(second: Report, kind: str) -> float:
    return float(second.get(kind, {}).get("p99", 0))


def outside_gates(seconds: list[Report]) -> list[int]:
    """The indices of the seconds whose own p99 was above a gate."""
    return [i for i, second in enumerate(seconds) if any(p99(second, kind) > GATES[kind] for kind in GATES)]


def are_leaders_spread(status: dict[str, Any]) -> bool:
    """Just after a load, one node may still lead most of the map."""
    led = Counter(shard["leader"] for shard in status["shards"] if shard["features"] > 1)
    return bool(led) and max(led.values()) <= 1.25 * led.total() / len(status["nodes"]) + 1


def print_seconds(report: Report, shapes: dict[int, str], kinds: list[str]) -> None:
    heads = "".join(f"{kind + ' p99 ms':>15}" for kind in kinds)
    print(f"second  failed{heads}  shards  cores used by each node's leaders")
    for index, second in enumerate(report["timeline"]):
        figures = "".join(f"{p99(second, kind):15.1f}" for kind in kinds)
        print(f"{index:6}{second['failed']:8}{figures}{shapes.get(second['time'], '')}")


@contextmanager
def scheduled(faults: Sequence[threading.Timer]) -> Iterator[None]:
    """Starts the timers, and at the end cancels those that have yet to fire."""
    for fault in faults:
        fault.start()
    try:
        yield
    finally:
        for fault in faults:
            fault.cancel()


@contextmanager
def in_background(command: Sequence[str]) -> Iterator[None]:
    """Runs the command throughout the block, and then interrupts it. Raises if it failed."""
    with subprocess.Popen(command) as process:
        try:
            yield
        finally:
            process.send_signal(signal.SIGINT)
            try:
                process.wait(timeout=300)
            finally:
                process.kill()
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)


class Database:
    name: str

    def __init__(self, setup: Setup, folder: Path) -> None:
        self.setup = setup
        self.folder = folder

    def start(self) -> None:
        raise NotImplementedError

    def stop(self) -> None:
        raise NotImplementedError

    def load(self) -> float:
        """Loads the map, and gives the seconds until it could be searched."""
        raise NotImplementedError

    def bytes_per_replica(self) -> int:
        """Varde's log counts, since it may hold the only copy of new rows. PostgreSQL's does not."""
        raise NotImplementedError

    def generator(self) -> list[object]:
        """The command that offers load to this database and counts its CPU time."""
        raise NotImplementedError

    def bench(self, *options: object) -> list[Report]:
        """Prints the reports too. Raises if an answer was wrong."""
        with tempfile.NamedTemporaryFile("r") as reports:
            common = ["--threads", self.setup.threads, "--json", reports.name]
            before = processor_ticks()
            run(self.setup.as_client(*self.generator(), *common, *options))
            stolen, passed = (now - then for now, then in zip(processor_ticks(), before, strict=True))
            return [json.loads(line) | {"stolen": stolen / passed} for line in reports]


class Varde(Database):
    name = "Varde"
    program = PROGRAMS / "varde"

    def __init__(self, setup: Setup, folder: Path, nodes: int = 3) -> None:
        super().__init__(setup, folder)
        self.nodes = nodes
        self.url = f"{'https' if setup.tls else 'http'}://127.0.0.1:{setup.port}"

    def cluster(self, action: str, *options: object) -> None:
        run(self.setup.as_server(self.program, "cluster", action, "--dir", self.folder, *options), quiet=True)

    def command(self, name: str, *options: object) -> list[str]:
        return self.setup.as_client(self.program, name, "--url", self.url, *options)

    def listing(self) -> list[dict[str, Any]]:
        return list(json.loads((self.folder / "cluster.json").read_text())["nodes"])

    def call(self, method: str, path: str, body: object = None) -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, method=method)
        with urllib.request.urlopen(request, timeout=60) as reply:
            return json.loads(reply.read() or "null")

    def status(self) -> dict[str, Any]:
        return dict(self.call("GET", "/cluster"))

    def cpu_seconds(self) -> float:
        stats = (Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2] for node in self.listing())
        return sum(int(ticks) for stat in stats for ticks in stat.split()[11:13]) / os.sysconf("SC_CLK_TCK")

    def peak_memory_mb(self) -> int:
        statuses = (Path(f"/proc/{node['pid']}/status").read_text() for node in self.listing())
        return max(int(status.partition("VmHWM:")[2].split()[0]) for status in statuses) // 1024

    def forget_peak_memory(self) -> None:
        for node in self.listing():
            Path(f"/proc/{node['pid']}/clear_refs").write_text("5")

    def empty_page_cache(self) -> None:
        for folder, _, names in os.walk(self.folder):
            for name in names:
                with suppress(FileNotFoundError), Path(folder, name).open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def wait_for(self, holds: Callable[[dict[str, Any]], bool], limit: float = 600) -> float:
        """The seconds until no move is under way and the status is as asked."""
        started = time.monotonic()
        while (status := self.status())["moves"] > 0 or not holds(status):
            if time.monotonic() - started > limit:
                raise TimeoutError(f"the cluster has not settled: {status['nodes']}")
            time.sleep(0.2 + len(status["shards"]) / 10_000)
        return time.monotonic() - started

    def watch_shards(self, done: Callable[[], bool]) -> dict[int, str]:
        """For each second until then, the number of shards and the cores that each node's leaders use."""
        shapes = {}
        while not done():
            status = self.status()
            loads = " ".join(f"{node['load']:.2f}" for node in status["nodes"])
            shapes[int(time.time())] = f"{len(status['shards']):8}  {loads}"
            time.sleep(0.5)
        return shapes

    def highest_rate(self, first_try: int) -> int:
        """Of the mix, inside the gates."""
        reports = self.bench("--find-highest-rate", "--rate", first_try, "--seconds", 10, "--warm-up", 5)
        return int(max(report["offered"] for report in reports if report["passed"]))

    def metrics(self) -> Counter[str]:
        """Each node's figures, added up."""
        sums: Counter[str] = Counter()
        for node in self.listing():
            with urllib.request.urlopen(f"{node['url']}/metrics", timeout=15) as reply:
                samples = (line.split() for line in reply.read().decode().splitlines() if line[0] != "#")
                sums.update({name: int(float(value)) for name, value in samples})
        return sums

    def give_each_node_a_core(self) -> None:
        """As on one-core machines, where a node's loop shares the core with its log and its merges."""
        cores, each = self.setup.server_cores(), self.setup.node_threads
        if len(cores) < (needed := each * len(nodes := self.listing())):
            raise ValueError(f"the nodes need {needed} processors, and have {len(cores)}")
        for index, node in enumerate(nodes):
            for thread in Path(f"/proc/{node['pid']}/task").iterdir():
                os.sched_setaffinity(int(thread.name), cores[index * each : (index + 1) * each])

    def even_out(self) -> None:
        """Waits for leaders to spread, and gives each node its own cores if there are just enough."""
        self.wait_for(are_leaders_spread)
        if len(self.setup.server_cores()) == self.nodes * self.setup.node_threads:
            self.give_each_node_a_core()

    def start(self, *options: object) -> None:
        setup = self.setup
        sizes = ["--nodes", self.nodes, "--memory", f"{setup.memory_mb}MB", "--threads", setup.node_threads]
        self.cluster("up", "--base-port", setup.port, *sizes, *["--tls"] * setup.tls, *options)
        if setup.tls:
            os.environ["VARDE_CA"] = str(self.folder / "tls/ca.crt")
            os.environ["VARDE_TOKEN"] = (self.folder / "tls/root.token").read_text().strip()
            account = [str(self.program), "account", "add", "bench", "--role", "editor", "--url", self.url]
            os.environ["VARDE_TOKEN"] = subprocess.check_output(account, text=True).strip()

    def stop(self) -> None:
        self.cluster("down")

    def load(self, *options: object) -> float:
        started = time.monotonic()
        common = [*self.setup.map_options(), "--threads", min(2 * self.nodes * self.setup.node_threads, 24)]
        run(self.setup.as_client(self.program, "generate", "--url", self.url, *common, *options))
        return time.monotonic() - started

    def bytes_per_replica(self) -> int:
        files = (path for node in self.listing() for path in Path(node["data"]).rglob("*") if path.is_file())
        return sum(path.stat().st_size for path in files) // 3

    def generator(self) -> list[object]:
        records = self.folder / "records"
        return [self.program, "bench", "--url", self.url, "--cluster-dir", self.folder, "--records", records]


class Postgis(Database):
    """A primary and two standbys. A commit waits until one of them has flushed it."""

    name = "PostGIS"
    program = PROGRAMS / "postgis_bench"
    SERVERS = ("primary", "standby1", "standby2")

    def __init__(self, setup: Setup, folder: Path) -> None:
        super().__init__(setup, folder)
        self.tools = max(Path("/usr/lib/postgresql").glob("*/bin"))
        self.address = f"host=127.0.0.1 port={setup.port} user=postgres dbname=postgres"
        self.password = secrets.token_hex()
        if setup.tls:
            self.address += f" sslmode=require password={self.password}"
        self.pool = 4  # Connections of each of the generator's threads, for searches and for fixes each.

    def create(self, data: Path) -> None:
        """The standbys copy all of this, and so use TLS too."""
        (password := self.folder / "password").write_text(self.password)
        access = ["--auth=scram-sha-256", f"--pwfile={password}"] if self.setup.tls else ["--auth=trust"]
        self.tool("initdb", "-D", data, "-U", "postgres", *access, "--locale=C", "-E", "UTF8")
        with (data / "postgresql.conf").open("a") as settings:
            settings.write((HERE / "postgresql.conf").read_text())
            settings.write(f"shared_buffers = {self.setup.memory_mb}MB\n")
            settings.write(f"maintenance_work_mem = {self.setup.memory_mb // 4}MB\n")
            settings.write(f"ssl = {self.setup.tls}\n")
        key, certificate = data / "server.key", data / "server.crt"
        curve = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=localhost"]
        run([*self.as_owner(), "openssl", "req", "-x509", *curve, "-keyout", key, "-out", certificate])

    @staticmethod
    def as_owner() -> list[str]:
        """PostgreSQL refuses to run as root."""
        user = ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", "--reset-env"]
        return user if os.geteuid() == 0 else []

    def tool(self, name: str, *options: object) -> None:
        run(self.setup.as_server(*self.as_owner(), self.tools / name, *options), quiet=True)

    def sql(self, *statements: str) -> str:
        command = [str(self.tools / "psql"), self.address, "-qAtX", "-v", "ON_ERROR_STOP=1"]
        return subprocess.run(
            command, input=";\n".join(statements), stdout=subprocess.PIPE, text=True, check=True
        ).stdout

    def start(self) -> None:
        if os.geteuid() == 0:
            shutil.chown(self.folder, "postgres")
        for index, server in enumerate(self.SERVERS):
            data = self.folder / server
            if index == 0:
                self.create(data)
            else:
                source = f"{self.address} application_name={server}"
                self.tool("pg_basebackup", "-D", data, "-d", source, "-R", "-c", "fast", "-C", "-S", server)
            self.tool(
                "pg_ctl", "start", "-D", data, "-l", f"{data}.log", "-o", f"-p {self.setup.port + index}"
            )
        self.sql((HERE / "postgis.sql").read_text())

    def stop(self) -> None:
        for server in self.SERVERS:
            if (self.folder / server / "postmaster.pid").exists():
                self.tool("pg_ctl", "stop", "-D", self.folder / server, "-m", "immediate")

    def load(self) -> float:
        """Clustering and vacuuming come after the time is taken."""
        started = time.monotonic()
        run(self.setup.as_client(*self.generator(), "--load", "--threads", 6))
        self.sql(
            "CREATE INDEX nordkart_geom ON nordkart USING gist (geom)",
            "ALTER TABLE nordkart ADD PRIMARY KEY (n)",
            "ANALYZE nordkart",
        )
        seconds = time.monotonic() - started
        self.sql("CLUSTER nordkart USING nordkart_geom", "VACUUM (FREEZE, ANALYZE) nordkart", "CHECKPOINT")
        while self.sql("SELECT 1 FROM pg_stat_replication WHERE replay_lsn < pg_current_wal_lsn() - 65536"):
            time.sleep(0.5)
        return seconds

    def bytes_per_replica(self) -> int:
        return int(self.sql("SELECT pg_total_relation_size('nordkart')"))

    def generator(self) -> list[object]:
        pids = [(self.folder / server / "postmaster.pid").read_text().split()[0] for server in self.SERVERS]
        server = ["--server", self.address, "--connections", self.pool, "--pids", ",".join(pids)]
        return [self.program, *server, *self.setup.map_options()]


@contextmanager
def scratch_folder(setup: Setup) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="varde-bench-", dir=setup.scratch) as folder:
        yield Path(folder).resolve()


@contextmanager
def running(database: Database) -> Iterator[None]:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the servers are stopped then too.
    try:
        database.start()
        yield
    finally:
        database.stop()


@contextmanager
def varde(setup: Setup, nodes: int = 3) -> Iterator[Varde]:
    with scratch_folder(setup) as folder, running(database := Varde(setup, folder, nodes)):
        yield database


@contextmanager
def postgis(setup: Setup) -> Iterator[Postgis]:
    with scratch_folder(setup) as folder, running(database := Postgis(setup, folder)):
        yield database
