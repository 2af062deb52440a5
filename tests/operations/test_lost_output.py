"""A command whose output cannot be written does not report success."""

import json
import subprocess

import pytest
from cluster import VARDE, varde
from service import point


@pytest.mark.parametrize("command", ["count", "status"])
def test_a_command_fails_if_its_output_is_lost(live, roads, command):
    arguments = [command, *[roads] * (command == "count"), "--url", live.url]
    assert varde(*arguments).stdout
    with open("/dev/full", "w") as full:
        done = subprocess.run([VARDE, *arguments], stdout=full, stderr=subprocess.PIPE, timeout=60)
    assert done.returncode == 1 and b"output could not be written" in done.stderr


def test_a_closed_standard_error_harms_no_command(live, roads, tmp_path):
    live.add(roads, point(1, 1))
    copy, path = live.collection(), tmp_path / "roads.geojson"
    (added := tmp_path / "added.ndjson").write_text(json.dumps(point(2, 2)))
    for arguments in (
        ["export", "--collection", roads, path],
        ["import", "--collection", copy, added],
        ["backup", tmp_path / "backup"],
    ):
        command = ["sh", "-c", '"$@" 2>&-', "sh", VARDE, *arguments, "--url", live.url]
        assert subprocess.run(command, timeout=120).returncode == 0
    assert len(live.ids(copy)) == 1
    varde("backup", "verify", tmp_path / "backup")
