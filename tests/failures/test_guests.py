"""The package under systemd, on machines that lose power, links and time. Run with `make test-guests`."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cluster import varde, wait_until
from faults import WINDOW, Troublemaker, checked
from guests import BOOT_SECONDS, IMAGE, Guest, all_replicated, cluster_status, guest_cluster, heal, partition

pytestmark = pytest.mark.skipif(not IMAGE.exists(), reason="needs GUEST_IMAGE")


def reboot(guest: Guest) -> None:
    guest.power_on()
    guest.await_node()


def ids_of(guest: Guest, asked: Guest) -> set[int]:
    return {node["id"] for node in cluster_status(asked)["nodes"] if node["url"] == guest.url}


class GuestNemesis(Troublemaker[Guest]):
    def wait(self) -> None:
        time.sleep(self.random.uniform(5, 15))

    def cut_power(self, guests: list[Guest]) -> None:
        for guest in guests:
            guest.cut_power()
        with ThreadPoolExecutor(len(guests)) as pool:
            list(pool.map(reboot, guests))

    def unplug_one(self) -> None:
        self.cut_power(self.random.sample(self.nodes, 1))

    def unplug_two(self) -> None:
        self.cut_power(self.random.sample(self.nodes, 2))

    def unplug_all(self) -> None:
        self.cut_power(self.nodes)

    def partition(self, both_ways: bool = True) -> None:
        side = self.some_nodes()
        partition(side, [guest for guest in self.nodes if guest not in side], both_ways)
        self.wait()
        heal()

    def partition_one_way(self) -> None:
        self.partition(both_ways=False)

    def freeze(self) -> None:
        self.outage(self.some_nodes(), Guest.freeze, Guest.thaw)

    def jump_clocks(self) -> None:
        ahead, behind = self.random.sample(self.nodes, 2)
        ahead.run("date -s '+3 hours'")
        behind.run("date -s '-3 days'")

    def fill_disk(self) -> None:
        guest = self.random.choice(self.nodes)
        guest.run("fallocate -l 30G /ballast; cat /dev/zero >> /ballast; true")
        self.wait()
        guest.run("rm /ballast")

    def replace_machine(self) -> None:
        guest, other = self.random.sample(self.nodes, 2)
        (old_id,) = ids_of(guest, other)
        guest.cut_power()
        guest.new_disk()
        guest.power_on()
        guest.configure()
        wait_until(lambda: ids_of(guest, other) - {old_id}, BOOT_SECONDS)
        varde("admin", "remove", old_id, "--url", other.url)
        wait_until(lambda: varde("status", "--url", other.url, check=False).returncode == 0, BOOT_SECONDS)


def test_promises_hold_on_machines_that_fail(tmp_path):
    with (
        guest_cluster(tmp_path, 5, f"--shard-features 100 --recent-window {WINDOW}") as guests,
        checked(guests, tmp_path, "--fixers=6", "--editors=2", "--map-size=64"),
    ):
        nemesis = GuestNemesis(guests)
        faults = [GuestNemesis.unplug_one, GuestNemesis.unplug_two, GuestNemesis.unplug_all]
        faults += [GuestNemesis.partition, GuestNemesis.partition_one_way, GuestNemesis.freeze]
        nemesis.rage([*faults, GuestNemesis.jump_clocks, GuestNemesis.fill_disk])
        nemesis.wait()
        nemesis.replace_machine()
        wait_until(lambda: all_replicated(guests), BOOT_SECONDS)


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
