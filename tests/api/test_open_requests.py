"""Known issues of costly requests. Only the named failure is excused, not a failed set-up."""

import subprocess

import pytest
from cluster import varde
from relay import LOSE, relay_to


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="its checks reach another node")
def test_a_command_leaves_a_node_that_freezes_during_its_repeat_behind_a_balancer(live):
    with relay_to(live.url) as balancer:
        balancer.script = [LOSE]
        balancer.stalls = [0, 3600]
        varde("snapshot", "pin", "--url", balancer.url, timeout=15)
