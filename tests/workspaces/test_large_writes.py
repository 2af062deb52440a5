"""A workspace's transaction that is too large for one commit, beside a deletion."""

from concurrent.futures import ThreadPoolExecutor

from service import Service, insert, point


def test_half_of_a_large_write_does_not_land_unannounced(make_cluster):
    cluster = make_cluster(nodes=1)
    live = Service(cluster.url)

    def written():
        with open(f"/proc/{cluster.node(1).pid}/io") as counts:
            return int(dict(line.split(": ") for line in counts)["write_bytes"])

    for _ in range(2):
        signs, roads, edit = live.collection(), live.collection(), live.workspace()
        writes = [insert(roads, point(10 + n % 400 / 1000, 60 + n // 400 / 1000)) for n in range(60_000)]
        staging = written() + 1_000_000
        with ThreadPoolExecutor() as pool:
            reply = pool.submit(edit.commit, insert(signs, point(10, 60)), *writes, status=None)
            while written() < staging and not reply.done():
                pass
            live.call("DELETE", f"/collections/{signs}", 204)
        if "ids" in reply.result():
            edit.post("/commit", status=410)
        else:
            assert reply.result()["status"] in (404, 410) and not edit.get("/changes")["changes"]
