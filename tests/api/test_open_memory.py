"""Known issues of memory. Only the named failure is excused, not a failed set-up."""

import pytest
from bystander import forget_peak, peak_mb
from service import Service, point


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="each thread's store copies it several times"
)
def test_huge_features_are_stored_within_the_memory(make_cluster):
    cluster = make_cluster(nodes=1, threads=4, memory="128MB")
    live = Service(cluster.url)
    notes, before = live.collection(), forget_peak(cluster)
    for _ in range(8):
        live.add(notes, point(10, 60, text="ab" * 8_000_000))
    if (growth := peak_mb(cluster) - before) > 128 + 8 * 16:  # And the account of one request.
        pytest.fail(f"{growth} MB")
