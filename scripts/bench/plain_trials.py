#!/usr/bin/python3
"""One way to serve plain clients: plain_trials.py PORT CPUS CLIENT_CPUS GATEWAYS. The environment chooses the others."""

import os
import random
import sys
import time
from pathlib import Path

from elastic import cpu_seconds
from national import Nation, measure
from per_host import CLIENTS, count
from servers import Setup, running, scratch_folder

NODES, SECONDS = 21, 15
RATE = 285 * NODES
gateways = int(sys.argv[4])
setup = Setup("6M", Path("/dev/shm"), int(sys.argv[1]), sys.argv[2], sys.argv[3], 2, 1024)
with scratch_folder(setup) as folder, running(cluster := Nation(setup, folder, NODES + gateways)):
    for gateway in cluster.listing()[NODES:]:
        cluster.call("PUT", f"/cluster/nodes/{gateway['id']}/drain")
    cluster.load()
    cluster.wait_for(lambda status: True)
    if gateways:
        os.environ["VARDE_FIRST_GATEWAY"] = str(NODES + 1)
        cluster.url = cluster.listing()[-1]["url"]

    def watch(*_: object) -> None:
        pids, began = [node["pid"] for node in cluster.listing()[NODES:]], time.monotonic()
        before = sum(map(cpu_seconds, pids))
        count(cluster, RATE, SECONDS, kinds=False)
        print(f"gateways: {(sum(map(cpu_seconds, pids)) - before) / (time.monotonic() - began):.2f} cores")

    measure(cluster, [["--rate", RATE, "--seed", random.getrandbits(40), *CLIENTS["plain"]]], SECONDS, watch)
