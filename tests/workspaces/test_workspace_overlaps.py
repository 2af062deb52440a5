"""What an editor can learn before the commit: who else works there, and what the rules would refuse."""

import pytest
from cluster import varde
from service import delete, feature, move, point, update
from staff import Staff


def test_editors_see_where_others_work_but_not_what(make_cluster):
    staff = Staff(make_cluster(tls=True))
    kari, ola = staff.kari, staff.ola
    wells, poles = kari.collection(), kari.collection(storageCrs="EPSG:25833")
    (well,) = kari.add(wells, point(10, 50))

    def there(bbox):
        return {one["name"]: one for one in ola.get("/workspaces", bbox=bbox)["workspaces"]}

    boxed, roaming = kari.workspace(name="boxed", bbox=[14, 59, 16, 61]), kari.workspace(name="roaming")
    roaming.search(wells)
    assert there("-180,-90,180,90") == {
        "boxed": {"id": boxed.id, "name": "boxed", "owner": "kari", "bbox": [14, 59, 16, 61]}
    }
    roaming.commit(move(wells, well, 11, 51))
    first = there("9.9,49.9,10.1,50.1")["roaming"]
    assert first["extent"] == pytest.approx([10, 50, 11, 51], abs=1e-5) and not there("10.4,50.4,10.6,50.6")
    roaming.search(poles)
    assert there("170,0,12,52") == {"roaming": first}
    roaming.add(poles, point(15, 60, secret=1))
    both = there("14.9,59.9,15.1,60.1")
    assert list(both) == ["roaming", "boxed"] and both["roaming"]["lastWrite"] > first["lastWrite"]
    assert both["roaming"]["extent"] == pytest.approx([10, 50, 15, 60], abs=0.01)

    opened = ola.post("/workspaces", {"name": "mine", "track": {"area": [15.5, 60.5, 17, 62]}}, 201)
    assert opened["overlaps"] == [both["boxed"]]
    assert (
        f'{roaming.id}  "roaming"  kari, last written'
        in ola.run("workspace", "list", "--bbox=9,49,12,52").stdout
    )
    ola.visit(roaming).get("/changes", 403)
    ola.visit(roaming).get("/violations", 403)
    staff.guest.get("/workspaces", 403, bbox="0,0,90,90")
    ola.get("/workspaces", 400, bbox="1,2")
    roaming.post("/commit")
    boxed.call("DELETE", "", 204)
    assert list(there("-180,-90,180,90")) == ["mine"]
    assert '"mine"  ola' in kari.run("workspace", "open", "late", "--bbox=16,61,18,63").stderr


def test_violations_are_those_that_the_commit_would_list(live):
    def parcel(x, **properties):
        ring = [[x, 0], [x + 1, 0], [x + 1, 1], [x, 1], [x, 0]]
        return feature({"type": "Polygon", "coordinates": [ring]}, **properties)

    def broken():
        listed = edit.get("/violations")["violations"]
        assert not listed or edit.post("/commit", status=422)["violations"] == listed
        return [(one["id"], one["rule"]) for one in listed]

    parcels = live.collection(enforce=True, noOverlap=True)
    (old,) = live.add(parcels, parcel(0))
    edit = live.workspace()
    (new,) = edit.add(parcels, parcel(5))
    edit.commit(update(parcels, old, area=1))
    assert broken() == []
    (rival,) = live.add(parcels, parcel(5.5))
    assert broken() == [(new, "noOverlap")]
    assert rival in varde("workspace", "violations", edit.url.rsplit("/", 1)[1], "--url", live.url).stdout
    live.commit(delete(parcels, rival), update(parcels, old, owner="town"))  # The merge will have an owner.
    schema = {"required": ["owner"], "properties": {"owner": {"type": "string"}}}
    live.call("PATCH", f"/collections/{parcels}", 200, json={"schema": schema})
    assert broken() == [(new, "schema")]
    edit.commit(update(parcels, new, owner="farm"))
    assert broken() == [] and edit.get("/dependencies")["dependencies"] == []
    edit.post("/commit")
    edit.get("/violations", 404)


def test_a_write_outside_a_workspaces_box_is_found(own_map):
    edit = own_map.workspace(name="strayed", bbox=[14, 59, 16, 61])
    edit.add("roads", point(-70.5, -30.5))
    assert [one["name"] for one in own_map.get("/workspaces", bbox="-71,-31,-70,-30")["workspaces"]] == [
        "strayed"
    ]
