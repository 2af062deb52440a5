"""The tests of this folder run inside the real QGIS, after it has installed the plugin's zip.

pytest only reads their names, and sends each with its fixtures to `runner.py`.
"""

import ast
import os
import pickle
import signal
import socket
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from types import ModuleType
from typing import Any, BinaryIO, cast

import pytest
from cluster import ROOT, Cluster, varde
from known import fails_from_here
from qgis_prefix import PREFIX, in_prefix


class Qgis:
    """It starts again after a test that has failed, or has ended it."""

    def __init__(self, folders: pytest.TempPathFactory, display: str) -> None:
        self._folders, self._display = folders, display
        self._process: subprocess.Popen[bytes] | None = None

    def run(self, module: str, name: str, arguments: dict[str, object]) -> None:
        if self._process is None:
            self._start()
        try:
            pickle.dump((module, name, arguments), self._pipe)
            self._pipe.flush()
            failure = pickle.load(self._pipe)
        except (EOFError, OSError) as error:
            failure = f"QGIS has ended: {error!r}"
        if failure:
            self.stop()
            pytest.fail(f"{failure}\n{self._log.read_text(errors='replace')[-3000:]}", pytrace=False)

    def _start(self) -> None:
        folder = self._folders.mktemp("qgis")
        subprocess.run(
            [ROOT / "scripts/build-qgis-plugin", folder / "plugin.zip"], check=True, capture_output=True
        )
        (folder / "settings.ini").write_text(_SETTINGS)
        environment = dict(os.environ) | {
            "DISPLAY": self._display,
            "QT_QPA_PLATFORM": "xcb",
            "PYTHONPATH": str(ROOT / "tests"),
        }
        options = ["--nologo", "--noversioncheck", "--profiles-path", folder, "-g", folder / "settings.ini"]
        command = in_prefix("qgis", *options, "--code", Path(__file__).with_name("runner.py"))
        self._log = folder / "log"
        with socket.socket(socket.AF_UNIX) as door, self._log.open("wb") as log:
            door.bind(str(folder / "socket"))
            door.listen()
            door.settimeout(180)
            self._process = subprocess.Popen(
                command,
                cwd=folder,
                env=environment,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
            self._pipe = cast(BinaryIO, door.accept()[0].makefile("rwb"))

    def stop(self) -> None:
        if self._process:
            os.killpg(self._process.pid, signal.SIGKILL)
            self._process.wait()
            self._process = None


# So that QGIS asks no other host for news or fonts, and the desktop for no password.
_SETTINGS = """
[core]
httpsfeedqgisorg\\disabled=true
[auth]
use_password_helper=false
generate-random-password-for-keychain=false
[fonts]
downloadMissingFonts=false
[plugin-manager]
automatically-check-for-updates=false
[qgis]
checkVersion=false
"""


@pytest.fixture(scope="session")
def qgis(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Qgis]:
    if not PREFIX:
        pytest.skip("run it with make test-qgis")
    command = ["Xvfb", "-displayfd", "1", "-screen", "0", "1600x1000x24", "-nolisten", "tcp"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as screen:
        assert screen.stdout
        program = Qgis(tmp_path_factory, f":{int(screen.stdout.readline())}")
        yield program
        program.stop()
        screen.terminate()


@pytest.fixture(scope="module")
def secured(make_module_cluster: Callable[..., Cluster]) -> Cluster:
    return make_module_cluster(nodes=1, tls="true")


@pytest.fixture
def large(make_cluster: Callable[..., Cluster]) -> Cluster:
    cluster = make_cluster(nodes=1)
    varde("generate", "--url", cluster.url, "--features", "100k")
    varde("collection", "indexes", "nordkart", "--add", "name", "--wait", "--url", cluster.url)
    return cluster


@pytest.fixture(params=os.environ.get("VARDE_SEEDS", "1 2").split())
def seed(request: pytest.FixtureRequest) -> int:
    return int(request.param)


class _Module(pytest.Module):
    def _getobj(self) -> ModuleType:
        module = ModuleType(self.path.stem)
        for node in ast.parse(self.path.read_text()).body:
            if isinstance(node, ast.FunctionDef) and node.name.startswith("test_"):
                setattr(module, node.name, _stand_in(self.path.stem, node))
        return module


def _stand_in(module: str, test: ast.FunctionDef) -> Any:
    names = [argument.arg for argument in test.args.args]

    @pytest.mark.usefixtures(*names)
    def run(qgis: Qgis, request: pytest.FixtureRequest) -> None:
        is_kept = True
        try:
            qgis.run(module, test.name, {name: request.getfixturevalue(name) for name in names})
        except pytest.fail.Exception as failure:
            if "desk.KnownIssue" not in str(failure):
                raise
            is_kept = False
        if module.startswith("test_open_"):
            fails_from_here(request, "docs/reference/known-issues.md")
        assert is_kept

    return run


def pytest_pycollect_makemodule(module_path: Path, parent: pytest.Collector) -> pytest.Module | None:
    is_test = module_path.name.startswith("test_")
    return cast(pytest.Module, _Module.from_parent(parent, path=module_path)) if is_test else None
