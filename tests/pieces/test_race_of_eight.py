"""The short form of scripts/bench/road_race.py, on a grid of streets."""

import json
import subprocess
import sys
from itertools import product

from cluster import ROOT, free_ports
from service import line


def test_eight_clients_keep_a_network_whole_through_faults(tmp_path):
    def street(x, y, east, north):
        return line(
            *((380_000 + 80 * x + east * at, 6_670_000.5 + 80 * y + north * at) for at in range(0, 81, 20))
        )

    streets = [
        street(x, y, *way)
        for x, y, way in product(range(20), range(20), [(1, 0), (0, 1)])
        if (x * y + x) % 3 or way[0]
    ]
    (source := tmp_path / "streets.geojson").write_text(
        json.dumps({"type": "FeatureCollection", "features": streets})
    )
    options = [
        "--seconds=14",
        "--rounds=1",
        "--memory-mb=256",
        f"--port={free_ports(16)}",
        f"--scratch={tmp_path}",
    ]
    command = [sys.executable, ROOT / "scripts/bench/road_race.py", source, *options]
    done = subprocess.run(command, capture_output=True, text=True, timeout=600, check=False)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "landed" in done.stdout.partition("Racing")[2]
