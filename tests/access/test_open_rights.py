"""Known issues of rights, guests and the administrators' log."""

from cluster import wait_until
from gis import GDAL, linked
from known import fails_from_here
from service import point
from staff import Staff


def test_a_guests_reads_store_nothing(make_cluster, request):
    one = Staff(make_cluster(nodes=1, tls=True))
    wells, nobody = one.root.collection(), one.bearer("")
    one.root.add(wells, point(10, 60, depth=1))
    one.root.call("PUT", "/groups/anonymous", 204, json={"role": "reader", "collections": [wells]})
    wait_until(lambda: nobody.call("GET", f"/collections/{wells}", None).ok)
    nobody.http.headers.update(GDAL)

    def logged():
        logs = one.cluster.nodes[0].data.glob("lane-*/*.log")
        return sum(len(log.read_bytes().replace(b"\0", b"")) for log in logs)

    before = logged()
    for _ in range(400):
        described = nobody.get(f"/collections/{wells}")
        nobody.get(linked(described, "describedBy"))
        nobody.get(linked(described, "items"), limit=10)
    grown = logged() - before
    fails_from_here(request, "each opening of a layer is noted, whoever asks")
    assert grown < 30_000
