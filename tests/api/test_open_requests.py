"""Known issues of costly requests. Only the named failure is excused, not a failed set-up."""

import subprocess

import pytest
from cluster import varde
from relay import LOSE, relay_to
from service import point


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a count has no page to end early")
def test_a_count_takes_the_time_that_its_filter_needs(own_map):
    for _ in range(10):
        own_map.add("roads", *[point(10, 60, n=1)] * 10_000)
    minutes_of_work = " OR ".join(f"n*{factor}=0" for factor in range(1, 15_000))
    reply = own_map.call("GET", "/collections/roads/count", None, params={"filter": minutes_of_work})
    assert reply.status_code in (200, 503), reply.text
    if reply.status_code == 503:
        pytest.fail(reply.text)


@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="its checks reach another node")
def test_a_command_leaves_a_node_that_freezes_during_its_repeat_behind_a_balancer(live):
    with relay_to(live.url) as balancer:
        balancer.script = [LOSE]
        balancer.stalls = [0, 3600]
        varde("snapshot", "pin", "--url", balancer.url, timeout=15)
