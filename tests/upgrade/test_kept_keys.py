"""0.3.0's records of keyed writes answer repeats, after an upgrade or a restore."""

from api.test_repeats import Keyed
from cluster import varde
from service import Service, insert, point


def record_of(write):
    return {"options": write.options, "status": write.first.status_code, "reply": write.first.json()}


def assert_is_repeated(live, record):
    assert live.call("POST", "/transactions", record["status"], **record["options"]).json() == record["reply"]


def awkward_writes(live):
    """Every kind of record. Each collection but the first is then deleted, or made anew with other ids."""
    log, freed, renewed, missing = (live.collection() for _ in range(4))
    live.call("DELETE", f"/collections/{missing}", 204)
    well = point(10, 60) | {"id": 7}

    def write(status, *more):
        return record_of(Keyed(live, "POST", "/transactions", status, {"writes": [insert(log, well), *more]}))

    writes = [
        write(200),
        write(200, insert(freed, well)),
        write(404, insert(missing, well)),
        write(404, insert(f"new-{log}", well)),
        write(422, insert(renewed, well) | {"op": "upsert"}),
        write(None, insert(log, well | {"note": "only 0.3.0 takes this"})),
    ]
    superseded = write(200, insert(renewed, well))
    for name in (freed, renewed):
        live.call("DELETE", f"/collections/{name}", 204)
    for name in (freed, renewed, missing, f"new-{log}"):
        live.collection(id=name, ids="client")
    live.call("DELETE", f"/collections/{freed}", 204)
    return {"writes": writes, "superseded": superseded, "log": log, "stored": live.ids(log)}


def assert_are_repeated(live, facts):
    for record in facts["writes"]:
        assert_is_repeated(live, record)
    live.call("POST", "/transactions", 410, **facts["superseded"]["options"])
    assert live.ids(facts["log"]) == facts["stored"]


def keyed_writes(scene):
    live = Service(scene.start(3).url)
    facts = awkward_writes(live)
    varde("backup", "--url", live.url, scene.folder / "backup")
    return facts


def test_old_and_new_records_answer_repeats_after_an_upgrade(kept):
    scene = kept(keyed_writes, "0.3.0")
    cluster = scene.upgraded()
    for facts in (scene.facts, awkward_writes(Service(cluster.url))):
        for node in cluster.nodes:
            assert_are_repeated(Service(node.url), facts)


def test_old_records_answer_repeats_after_a_restore(kept, make_cluster):
    scene, restored = kept(keyed_writes, "0.3.0"), Service(make_cluster(nodes=1).url)
    varde("restore", "--url", restored.url, scene.folder / "backup")
    assert_are_repeated(restored, scene.facts)


def write_without_the_grid(scene):
    (register := scene.folder / "proj.db").symlink_to("/usr/share/proj/proj.db")
    scene.patch.setenv("PROJ_DATA", str(scene.folder))
    live = Service(scene.start().url)
    live.collection(id="wells", storageCrs="EPSG:31467")
    body = {"writes": [insert("wells", point(9, 50)), insert("wells", point(9, 53))]}
    write = Keyed(live, "POST", "/transactions", 200, body)
    register.unlink()
    return record_of(write)


def test_ids_that_a_node_without_the_grid_made_are_named_again(kept):
    scene = kept(write_without_the_grid, "0.3.0")
    live, write = Service(scene.upgraded().url), scene.facts
    assert_is_repeated(live, write)
    assert len(live.ids("wells")) == 2
    assert (
        live.post("/transactions", write["options"]["json"])["ids"][0][:16] != write["reply"]["ids"][0][:16]
    )
