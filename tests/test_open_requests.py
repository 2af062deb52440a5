"""Known issues of costly requests. Only `pytest.fail` is excused, not a failed set-up."""

import pytest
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
