#!/usr/bin/python3
"""Runs loads on a network in which each packet takes its sender's and its receiver's time, as in a tunnel.

Each node has a network namespace, and one relay joins them. It only holds a packet back for the time that
the two machines would need, so a few cores can stand for many. It needs root and /dev/net/tun.
"""

import argparse
import ctypes
import fcntl
import heapq
import multiprocessing
import os
import random
import select
import struct
import subprocess
import time
from collections.abc import MutableSequence
from contextlib import ExitStack, suppress
from functools import partial
from typing import cast

from national import ZONES, Nation, measure
from per_host import CLIENTS
from servers import Setup, run, running, scratch_folder

CLONE_NEWNET, TUNSETIFF, BARE_TUN = 0x40000000, 0x400454CA, 0x1001
MTU = 60_000
GENERATORS = 0  # The machine whose packets cost it nothing. A node's has the node's number.
AT_EACH_END, BETWEEN_ZONES = 0, 1  # The seconds that a packet takes.
KINDS = ("between nodes", "bare acknowledgements between nodes", "to and from clients")


def address(machine: int) -> str:
    return f"10.0.0.{machine + 1}"


def enter_new_machine(machine: int) -> int:
    """Moves this thread there. Returns the far end of the machine's only link."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")
    link = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(link, TUNSETIFF, struct.pack("16sH22x", b"tun", BARE_TUN))
    run(["ip", "link", "set", "lo", "up"])
    run(["ip", "link", "set", "tun", "up", "mtu", MTU, "txqueuelen", 10_000])
    run(["ip", "address", "add", f"{address(machine)}/24", "dev", "tun"])
    return link


def relay(links: list[int], cost: MutableSequence[float], counts: MutableSequence[int]) -> None:
    waiting: list[tuple[float, bool, bytes]] = []  # Until when, and whether the receiver has paid.
    busy_until = [0.0] * len(links)
    readable = select.epoll()
    for link in links:
        readable.register(link, select.EPOLLIN)

    def pay(machine: int, now: float, arrives: bool, packet: bytes) -> None:
        took = cost[AT_EACH_END] * random.expovariate(1) if machine != GENERATORS else 0
        busy_until[machine] = max(busy_until[machine], now) + took + 1e-9
        target = packet[19] - 1
        crosses = GENERATORS not in (machine, target) and machine % ZONES != target % ZONES
        heapq.heappush(waiting, (busy_until[machine] + cost[BETWEEN_ZONES] * crosses, arrives, packet))

    while True:
        select.select([readable], [], [], max(waiting[0][0] - time.monotonic(), 0) if waiting else None)
        for link, _ in readable.poll(0):
            packet = os.read(link, MTU)
            if packet[0] != 0x45:  # Not IPv4.
                continue
            source, target = packet[15] - 1, packet[19] - 1
            is_bare = len(packet) == 20 + 4 * (packet[32] >> 4)
            counts[2 if GENERATORS in (source, target) else is_bare] += 1
            pay(source, time.monotonic(), False, packet)
        while waiting and waiting[0][0] <= time.monotonic():
            due, arrives, packet = heapq.heappop(waiting)
            if arrives:
                os.write(links[packet[19] - 1], packet)
            else:
                pay(packet[19] - 1, due, True, packet)


class Tunnelled(Nation):
    def start(self, *options: object) -> None:
        self.programs = ExitStack()
        self.url = f"http://{address(1)}:{self.setup.port}"
        self.cost = cast(MutableSequence[float], multiprocessing.RawArray("d", 2))
        self.counts = cast(MutableSequence[int], multiprocessing.RawArray("q", len(KINDS)))
        run([self.program, "init", "--data", self.folder / "node-1"], quiet=True)
        links = []
        for node in range(1, self.nodes + 1):
            links.append(enter_new_machine(node))
            self.start_node(node, *options, *["--join", self.url] * (node > 1))
        links.insert(GENERATORS, enter_new_machine(GENERATORS))
        multiprocessing.Process(target=relay, args=(links, self.cost, self.counts), daemon=True).start()
        for _ in range(60):
            time.sleep(1)
            with suppress(OSError):
                self.wait_for(lambda status: [node["up"] for node in status["nodes"]] == [True] * self.nodes)
                return
        raise TimeoutError("the first node does not answer")

    def start_node(self, node: int, *options: object) -> None:
        place = ["--listen", f"{address(node)}:{self.setup.port}", "--insecure", "--zone", node % ZONES]
        sizes = ["--threads", self.setup.node_threads, "--memory", f"{self.setup.memory_mb}MB"]
        data = self.folder / f"node-{node}"
        command = self.setup.as_server(self.program, "node", "--data", data, *place, *sizes, *options)
        with data.with_suffix(".log").open("w") as log:
            process = subprocess.Popen(command, stdout=log, stderr=log)
        self.programs.callback(self.programs.enter_context(process).kill)

    def stop(self) -> None:
        self.programs.close()

    def count(self, rate: int, _: Nation, seconds: int) -> None:
        before = list(self.counts)
        time.sleep(seconds - 3)
        each = ((now - then) / rate / (seconds - 3) for now, then in zip(self.counts, before, strict=True))
        shares = (f"{packets:.2f} {kind}" for packets, kind in zip(each, KINDS, strict=True))
        print(f"packets for each operation that was offered: {', '.join(shares)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    Setup.add_arguments(parser, features="3M")
    parser.add_argument("--nodes", type=int, default=21, help="250 at most [%(default)s]")
    parser.add_argument("--microseconds", type=int, default=150, help="at each end of a packet [%(default)s]")
    parser.add_argument("--runs", default="plain:142,plain:285", help="as in per_host.py [%(default)s]")
    parser.add_argument("--seconds", type=int, default=20, help="of each run [%(default)s]")
    parser.set_defaults(memory_mb=1024)
    given = parser.parse_args()

    setup = Setup.of(given)
    with scratch_folder(setup) as folder, running(cluster := Tunnelled(setup, folder, given.nodes)):
        print(f"loaded in {cluster.load():.0f} s into {len(cluster.status()['shards'])} shards")
        cluster.wait_for(lambda status: True)
        cluster.cost[AT_EACH_END] = given.microseconds / 1e6
        for name in given.runs.split(","):
            print(f"\n{name}", flush=True)
            clients, _, each = name.partition(":")
            rate = int(each) * given.nodes
            load = ["--rate", rate, "--seed", random.getrandbits(40), *CLIENTS[clients]]
            measure(cluster, [load], given.seconds, partial(cluster.count, rate))


if __name__ == "__main__":
    main()
