"""A command whose output cannot be written does not report success."""

import subprocess

import pytest
from cluster import VARDE, varde


@pytest.mark.parametrize("command", ["count", "status"])
def test_a_command_fails_if_its_output_is_lost(live, roads, command):
    arguments = [command, *[roads] * (command == "count"), "--url", live.url]
    assert varde(*arguments).stdout
    with open("/dev/full", "w") as full:
        done = subprocess.run([VARDE, *arguments], stdout=full, stderr=subprocess.PIPE, timeout=60)
    assert done.returncode == 1 and b"output could not be written" in done.stderr
