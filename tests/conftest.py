"""Fixtures that start real clusters. Set VARDE to test another build of the program."""

import re
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from cluster import Cluster, varde
from service import Service

pytest_plugins = ["scheduling"]

CRASH = re.compile(r"^.*(check failed|Sanitizer|runtime error:|terminate called).*$", re.MULTILINE)
# What `make test` cannot provide: outside data, QGIS, SeaweedFS, a guest image and PROJ's grids.
FAIR_SKIP = re.compile(r"test data|is missing|make test-qgis|GUEST_IMAGE|PROJ cannot")


def pytest_sessionfinish(session: pytest.Session) -> None:
    """Any other skip fails the run, so that a missing browser or library does not pass unseen."""
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    for report in reporter.stats.get("skipped", []) if reporter else []:
        if not FAIR_SKIP.search(report.longrepr[2]):
            reporter.write_line(f"\n{report.nodeid} must not be skipped. {report.longrepr[2]}")
            session.exitstatus = pytest.ExitCode.TESTS_FAILED


@contextmanager
def clusters(root: Path) -> Iterator[Callable[..., Cluster]]:
    """Stops what it started, and fails if a node crashed. Logs stay, and data goes."""
    folders: list[Path] = []

    def make(nodes: int = 3, **options: object) -> Cluster:
        folders.append(root / f"cluster-{len(folders)}")
        return Cluster(folders[-1], nodes, **options)

    yield make
    crashes = []
    for folder in folders:
        varde("cluster", "down", "--dir", folder, check=False)
        for log in folder.glob("node-*.log"):
            crashes += [f"{log}: {found[0]}" for found in CRASH.finditer(log.read_text(errors="replace"))]
            shutil.rmtree(log.with_suffix(""), ignore_errors=True)
    assert not crashes


@pytest.fixture(autouse=True)
def state_home(tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch) -> Path:
    """What nodes keep outside their data folders. An image of a whole machine takes it back too."""
    folder = tmp_path_factory.mktemp("state")
    monkeypatch.setenv("XDG_STATE_HOME", str(folder))
    return folder


@pytest.fixture
def make_cluster(tmp_path: Path) -> Iterator[Callable[..., Cluster]]:
    """make_cluster(nodes=3, shard_features=50): a cluster for this test alone."""
    with clusters(tmp_path) as make:
        yield make


@pytest.fixture(scope="module")
def make_module_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    with clusters(tmp_path_factory.mktemp("module")) as make:
        yield make


@pytest.fixture(scope="module")
def cluster(make_module_cluster: Callable[..., Cluster]) -> Cluster:
    """Three nodes that a module's tests share. Shards are small, so that modest data spans several."""
    return make_module_cluster(nodes=3, shard_features=500)


@pytest.fixture
def live(cluster: Cluster) -> Service:
    return Service(cluster.url)


@pytest.fixture
def roads(live: Service) -> str:
    """A new, empty collection."""
    return str(live.collection())


@pytest.fixture
def own_map(make_cluster: Callable[..., Cluster]) -> Service:
    """A node with only the collections "paths" and "roads", since the map page shows them all."""
    service = Service(make_cluster(nodes=1).url)
    for name in ("paths", "roads"):
        service.collection(id=name)
    return service


@pytest.fixture
def page(tmp_path: Path, make_cluster: object) -> Iterator[object]:
    """Headless Chromium. It ends before the test's clusters, and leaves a screenshot in `tmp_path`."""
    if not shutil.which("chromedriver"):
        pytest.skip("needs chromium-driver")
    from browser import chromium

    with chromium(tmp_path) as opened:
        yield opened
