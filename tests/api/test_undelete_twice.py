"""A deletion that comes while the rules of an undeleted collection are being checked."""

from cluster import varde
from service import feature, insert, line
from shapely.geometry import box


def test_a_second_undeletion_keeps_the_rule(live, roads):
    houses = live.collection(enforce=True, notCrossedBy=[roads])
    for row in range(10):
        boxes = (box(10 + n / 1000, 60 + row, 10.0005 + n / 1000, 60.5 + row) for n in range(3000))
        live.add(houses, *(feature(one.__geo_interface__) for one in boxes))
    for _ in range(2):
        live.call("DELETE", f"/collections/{houses}", 204)
        varde("collection", "undelete", houses, "--as", houses, "--url", live.url)
    live.commit(insert(roads, line((9.9, 60.2), (10.0007, 60.2))), status=422)
