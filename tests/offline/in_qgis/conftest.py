import json
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from subprocess import PIPE
from typing import Any

import pytest


@pytest.fixture(scope="module")
def desk(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Any]]:
    """Has a running QGIS do one thing to a file, and save it: see desk.py."""
    if not (prefix := os.environ.get("QGIS_PREFIX_PATH")):
        pytest.skip("run it with make test-qgis")
    settings = {
        "QT_QPA_PLATFORM": "offscreen",
        "QGIS_CUSTOM_CONFIG_PATH": str(tmp_path_factory.mktemp("qgis")),
        "PYTHONPATH": f"{prefix}/share/qgis/python",
        "PROJ_DATA": f"{prefix}/share/proj",
        "GDAL_DATA": f"{prefix}/share/gdal",
        "TZ": "Europe/Oslo",
    }
    command = [f"{prefix}/bin/python", str(Path(__file__).with_name("desk.py"))]
    running: list[Any] = []

    def order(*words: Any) -> Any:
        if not running or running[-1].poll() is not None:
            running.append(
                subprocess.Popen(command, env=os.environ | settings, text=True, stdin=PIPE, stdout=PIPE)
            )
        print(json.dumps(words), file=running[-1].stdin, flush=True)
        answer = running[-1].stdout.readline()
        assert answer or not running[-1].wait(), words
        return json.loads(answer)

    yield order
    for qgis in running:
        qgis.kill()
        qgis.communicate()
