"""A try leaves its refusal in a shard, and dies before anybody is told."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial

import requests
from cluster import answers, wait_until
from machines import machines, repeated_in_namespaces, run
from service import insert, point
from upgrade.test_old_reads import key_at


def status_of(machine, method, path, **options):
    """None if it gives no final answer."""
    with suppress(requests.RequestException):
        status = requests.request(method, machine.url + path, timeout=15, **options).status_code
        return status if status < 500 and status != 429 else None
    return None


def read(machine, path):
    """Waits out a node that is slow or has just started."""
    return wait_until(lambda: requests.get(machine.url + path, timeout=60), 120).json()


def cast(nodes):
    """The catalogue's machine, another, the third, and a place in a shard of the third."""
    for machine in nodes:
        run(f"mount -o remount,size=1g {machine.disk}")  # An only replica moves to no smaller disk.
    places = {key_at(x, 60): (x + 0.1, 60.1) for x in range(10, 22)}
    wait_until(lambda: status_of(nodes[0], "POST", "/cluster/splits", json={"keys": list(places)}), 120)

    def placed():
        status = read(nodes[0], "/cluster")
        machine = {node["id"]: one for node in status["nodes"] for one in nodes if one.url == node["url"]}
        catalogue = machine.get(status["catalogue"]["leader"])
        for shard in status["shards"] if catalogue and status["moves"] == 0 else []:
            holder, place = machine.get(shard["leader"]), places.get(shard["keys"][0])
            if place and holder not in (None, catalogue):
                (other,) = set(nodes) - {catalogue, holder}
                return catalogue, other, holder, place
        return None

    return wait_until(placed, 120)


def test_it_does_not_stand_in_for_one_that_stops_a_commit(request, tmp_path):
    """On a slow machine the first try may miss its moment. The key must have one result all the same."""
    if repeated_in_namespaces(request.node.nodeid, tmp_path):
        return
    with machines(tmp_path, 3, replicas=1) as nodes, ThreadPoolExecutor() as pool:
        catalogue, other, holder, place = cast(nodes)
        body = {"writes": [insert("log", point(*place)), insert("wells", point(*place) | {"id": 7})]}

        def write(machine):
            return status_of(machine, "POST", "/transactions", json=body, headers={"Idempotency-Key": "k"})

        def administer(method, path, wanted=None):
            keyed = {"json": wanted, "headers": {"Idempotency-Key": str(time.monotonic())}}
            assert wait_until(lambda: status_of(catalogue, method, path, **keyed), 120) in (201, 204)

        administer("POST", "/collections", {"id": "log"})
        administer("POST", "/collections", {"id": "wells", "ids": "client"})
        administer("DELETE", "/collections/wells")
        status_of(other, "GET", "/collections")

        # The first try finds the name free. It reaches the shard, but then no longer the catalogue.
        holder.pause()
        first = pool.submit(write, other)
        time.sleep(0.5)
        other.ignore(catalogue)
        catalogue.ignore(other)
        status_of(catalogue, "POST", "/collections", json={"id": "wells"})
        holder.resume()
        time.sleep(0.5)
        other.kill()
        told = [first.result()]
        other.listen()
        catalogue.listen()
        other.start()
        wait_until(lambda: answers(other.url), 120)
        for machine in nodes:
            wait_until(partial(status_of, machine, "GET", "/collections/wells/items"), 120)

        # Neither the shard nor its node hears of the successor's deletion.
        holder.ignore(catalogue)
        deletion = pool.submit(status_of, catalogue, "DELETE", "/collections/wells")
        wait_until(
            lambda: deletion.done() or status_of(other, "GET", "/collections/wells/schema") == 404, 120
        )
        told += [write(other), write(holder)]
        holder.listen()
        deletion.result()

        told.append(wait_until(lambda: write(other), 120))
        stored = len(read(other, "/collections/log/items")["features"])
        assert (set(told) - {None}, stored) in [({404}, 0), ({200}, 1)]
