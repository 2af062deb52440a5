"""Nodes with different PROJ files convert a collection alike, or refuse."""

import shutil
import sqlite3
import struct
from pathlib import Path

import pytest
from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from cluster import free_ports, varde, wait_until
from service import Service, insert, point
from workspaces.test_workspace_tracking import clashes

INSTALLED = Path("/usr/share/proj")
GRID = "nzgd2kgrid0005"  # Without it, PROJ puts a point of this CRS 2.6 m away.
CRS, STORED = "EPSG:27200", (2660000, 5990000)
AS_STORED = {"headers": {"Content-Crs": CRS}}
ITEMS = "/collections/marks/items"


@pytest.fixture
def install(tmp_path, monkeypatch):
    """Chooses the PROJ files of the nodes that start from then on."""

    def choose(which):
        folder = tmp_path / which
        folder.mkdir(exist_ok=True)
        if which != "nothing" and not (folder / "proj.db").exists():
            shutil.copy(INSTALLED / "proj.db", folder)
            grid = bytearray((INSTALLED / f"{GRID}.gsb").read_bytes())
            if which == "other-grid":  # After two headers come the cells, each with its shift north first.
                for at in range(352, len(grid) - 16, 16):
                    struct.pack_into("<f", grid, at, struct.unpack_from("<f", grid, at)[0] + 0.001)
            if which == "other-register":  # It puts UTM zone 33 two metres further east.
                with sqlite3.connect(folder / "proj.db") as register:
                    register.execute(
                        "UPDATE conversion_table SET param4_value = param4_value - 2"
                        " WHERE auth_name = 'EPSG' AND code = 16033"
                    )
            if which != "no-grid":
                (folder / f"{GRID}.gsb").write_bytes(grid)
        for name in ("PROJ_DATA", "PROJ_LIB"):
            monkeypatch.setenv(name, str(folder))

    return choose


def add_mark(service, collection="marks"):
    """Where it is shown."""
    service.collection(id=collection, storageCrs=CRS)
    service.commit(insert(collection, point(*STORED)), **AS_STORED)
    return shown(service, collection)


def shown(service, collection="marks"):
    return service.features(collection)[0]["geometry"]["coordinates"]


def around(x, y):
    return f"{x - 5e-6},{y - 5e-6},{x + 5e-6},{y + 5e-6}"


def lead_with_a_restarted_node(cluster):
    """Returns a node that holds nothing, and the other, which has been started anew."""
    first, second = (Service(node.url) for node in cluster.nodes)
    first.call("PUT", "/cluster/nodes/1/drain", 204)
    wait_until(lambda: all(shard["replicas"] == [2] for shard in first.get("/cluster")["shards"]))
    cluster.node(2).stop()
    cluster.up()
    return first, second


def test_nodes_with_a_further_grid_convert_as_the_collection_began(make_cluster, install):
    install("no-grid")
    cluster = make_cluster(nodes=2, replicas=1)
    at = add_mark(Service(cluster.url))
    install("grid")
    plain, equipped = lead_with_a_restarted_node(cluster)
    assert shown(equipped) == add_mark(equipped, "more") == at

    page = plain.search("marks", bbox=around(*at))
    [mark] = page["features"]
    equipped.call("PUT", f"{ITEMS}/{mark['id']}", 204, json=mark)
    assert equipped.item("marks", mark["id"], crs=CRS)["geometry"]["coordinates"] == list(STORED)
    plain.add("marks", point(*at))
    assert len(plain.ids("marks", bbox=around(*at))) == 2
    plain.commit(insert("marks", point(*at)), reads=[page["receipt"]], status=409)

    equipped.call("DELETE", "/collections/marks", 204)
    assert shown(equipped, "more") == at
    equipped.call("DELETE", "/collections/more", 204)
    assert add_mark(equipped) != at


@pytest.mark.parametrize("files", ["no-grid", "other-grid"])
def test_a_node_that_cannot_convert_says_so_and_gives_no_answer(make_cluster, install, files):
    install("grid")
    cluster = make_cluster(nodes=2, replicas=1)
    sound = Service(cluster.url)
    x, y = add_mark(sound)
    box = around(x, y)
    page, edit = sound.search("marks", bbox=box), sound.workspace()
    edit.search("marks", bbox=box)
    edit.add("marks", point(x + 0.1, y))
    sound.add("marks", point(x, y))
    install(files)
    sound, lacking = lead_with_a_restarted_node(cluster)

    keyed = {"json": point(x, y), "headers": {"Idempotency-Key": "k"}}
    resting = {"reads": [page["receipt"]], "writes": [insert("marks", point(*STORED))]}
    for service, method, path, options in (
        (lacking, "GET", ITEMS, {}),
        (lacking, "POST", ITEMS, keyed),
        (lacking, "GET", f"{ITEMS}?crs={CRS}&filter=S_DISJOINT(geometry,BBOX({box}))", {}),
        (sound, "GET", f"{ITEMS}?bbox={box}", {}),
        (sound, "GET", f"{ITEMS}?filter=S_DISJOINT(geometry,BBOX({box}))", {}),
        (sound, "GET", f"{ITEMS}?near={x},{y}", {}),
        (sound, "GET", f"/collections/marks/count?bbox={box}", {}),
        (sound, "GET", f"/changes?collections=marks&bbox={box}&since={page['snapshot']}", {}),
        (sound, "POST", "/transactions", {"json": resting, **AS_STORED}),
        (edit, "GET", "/conflicts", {}),
        (edit, "POST", "/commit", {}),
    ):
        assert GRID in service.call(method, path, 503, **options).text
    wait_until(lambda: GRID in cluster.node(2).log.read_text())
    wait_until(lambda: GRID in varde("status", "--url", sound.url, check=False).stdout)

    assert len(lacking.ids("marks", crs=CRS)) == 2
    assert lacking.get("/collections/marks")["storageCrs"].endswith("27200")
    install("grid")
    sound, _ = lead_with_a_restarted_node(cluster)
    sound.call("POST", ITEMS, 201, **keyed)
    edit.post("/commit", status=409)


def test_a_tracked_area_without_a_recipe_is_the_same_whatever_the_grids(make_cluster, install):
    install("no-grid")
    cluster = make_cluster(nodes=2, replicas=1)
    service = Service(cluster.url)
    x, y = add_mark(service)
    service.collection(id="roads")

    def open_and_read():
        body = {"name": "edit", "track": {"area": [*STORED, *(edge + 1000 for edge in STORED)]}}
        opened = service.post("/workspaces", body, 201, params={"bbox-crs": CRS})
        edit = Service(f"{service.url}/workspaces/{opened['id']}")
        edit.search("roads")
        return edit

    early = open_and_read()
    steps = [n * 5e-6 for n in range(-10, 11)]  # Half a metre each, across the west and south edges.
    places = [point(x + step, y + 5e-4) for step in steps] + [point(x + 5e-4, y + step) for step in steps]
    near = service.add("roads", *places)
    service.add("roads", point(x - 0.001, y))
    assert set() < set(clashes(early)) < set(near)

    service.call("DELETE", "/collections/marks", 204)
    late = open_and_read()
    later = service.add("roads", *places)
    without_grid = [set(clashes(edit)) for edit in (early, late)]
    install("grid")
    lead_with_a_restarted_node(cluster)
    assert [set(clashes(edit)) for edit in (early, late)] == without_grid
    assert without_grid == [{*near, *later}, set(later)]


@pytest.mark.parametrize(
    ("crs", "area", "inside", "beside", "exact"),
    [
        ("EPSG:25833", [-50_000, 6_700_000, 0, 6_800_000], (5.4, 60.5), (4.9, 60.2), True),
        ("EPSG:27700", [100_000, 700_000, 150_000, 800_000], (-6.5, 56.5), (-6.92, 56.15), False),
    ],
)
def test_only_grids_widen_a_tracked_area_without_a_recipe(own_map, crs, area, inside, beside, exact):
    opened = own_map.post(
        "/workspaces", {"name": "w", "track": {"area": area}}, 201, params={"bbox-crs": crs}
    )
    edit = Service(f"{own_map.url}/workspaces/{opened['id']}")
    edit.search("roads")
    ids = own_map.add("roads", point(*inside), point(*beside))
    assert set(clashes(edit)) == set(ids[:1] if exact else ids)


def test_a_leader_with_another_register_misses_no_clash_in_a_tracked_area(make_cluster, install):
    install("grid")
    cluster = make_cluster(nodes=2, replicas=1)
    service = Service(cluster.url)
    service.collection(id="roads")
    body = {"name": "edit", "track": {"area": [500_000, 6_650_000, 501_000, 6_652_000]}}
    opened = service.post("/workspaces", body, 201, params={"bbox-crs": "EPSG:25833"})
    edit = Service(f"{service.url}/workspaces/{opened['id']}")
    edit.search("roads")
    inside, _ = service.add("roads", point(15.00002, 60), point(14.99998, 60))  # A metre from the west edge.
    assert set(clashes(edit)) == {inside}
    install("other-register")
    lead_with_a_restarted_node(cluster)
    assert inside in clashes(edit)


def test_a_restore_keeps_the_conversion(make_cluster, install, tmp_path):
    install("no-grid")
    old = Service(make_cluster(nodes=1).url)
    at = add_mark(old)
    folder = backed_up(old, tmp_path / "backup")
    install("grid")
    assert shown(Service(restore(make_cluster, folder).url)) == at


def test_a_node_without_projs_database_does_not_start(install, tmp_path):
    install("nothing")
    options = f"--data={tmp_path / 'data'}", f"--listen=127.0.0.1:{free_ports(2)}"
    done = varde("node", *options, check=False, timeout=10)
    assert done.returncode != 0 and "proj.db" in done.stderr
