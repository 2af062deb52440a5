"""The package under systemd, on machines that lose power, links and time. Run with `make test-guests`."""

import pytest
from cluster import varde
from guests import IMAGE, guest_cluster

pytestmark = pytest.mark.skipif(not IMAGE.exists(), reason="needs GUEST_IMAGE")


def test_systemd_restarts_a_crashed_node_and_starts_it_at_boot(tmp_path):
    with guest_cluster(tmp_path, 3) as guests:
        guests[0].run("systemctl kill --signal=KILL varde")
        guests[1].run("systemctl restart varde")
        guests[2].cut_power()
        guests[2].power_on()
        for guest in guests:
            guest.await_node()
            assert guest.run("ps -o user= -C varde").split() == ["varde"]
        varde("check", "--url", ",".join(guest.url for guest in guests), "--seconds=10", "--calm")
