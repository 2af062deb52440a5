"""Known issues of the `varde` command."""

import subprocess

from cluster import VARDE, varde
from known import fails_from_here


def test_a_command_fails_if_its_output_is_lost(own_map, request):
    arguments = ["count", "roads", "--url", own_map.url]
    assert varde(*arguments).stdout
    with open("/dev/full", "w") as full:
        done = subprocess.run([VARDE, *arguments], stdout=full, timeout=60)
    fails_from_here(request, "standard output is not flushed and checked")
    assert done.returncode != 0
