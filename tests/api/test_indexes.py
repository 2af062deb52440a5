"""Attribute indexes and unique keys, on real nodes. A twin without indexes gives the scan's answer."""

import itertools
import json
import random
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cluster import ROOT, Cluster, varde
from history_helpers import revert
from service import Json, Service, delete, feature, insert, line, move, point, update
from staff import Staff

sys.path.insert(0, str(ROOT / "clients/python"))

from varde import Client, RuleBroken  # noqa: E402

Make = Callable[..., Cluster]

INDEXES = [{"fields": ["street", "number"]}, {"fields": ["code"]}]
UNIQUE = [{"fields": ["code"], "unique": True}]
STREETS = [
    "Storgata",
    "STORGATA",
    "Storgaten",
    "Åsveien",
    "åsveien",
    "Asveien",
    "Straße",
    "STRASSE",
    "İpek",
    "it's",
]
STREETS += ["", "x" * 70 + "a", "x" * 70 + "b", 301, None, ["Storgata"]]
CODES = [301, "301", "0301", " 301 ", 301.0, "3.01e2", -0.0, 0, True, "true", 1, 2**63, "A12", None, {"a": 1}]
FILTERS = [
    "street = 'Storgata'",
    "'Storgata' = street AND number = 3",
    "street = 'Storgata' AND number IN (1, '2', '03') AND code <> 1",
    "(street = 'Storgata' AND number = 1) OR (street = 'Åsveien' AND number LIKE '1%')",
    "street LIKE 'Stor%'",
    "street LIKE 'Stor_ata'",
    "street LIKE '30%'",
    "street = ''",
    "street = 'it''s'",
    f"street = '{'x' * 70}b'",
    "CASEI(street) = CASEI('strasse')",
    "CASEI(street) LIKE CASEI('ÅS%')",
    "ACCENTI(street) = ACCENTI('Åsveien')",
    "ACCENTI(CASEI(street)) LIKE 'as%'",
    "CASEI(ACCENTI(street)) = 'ipek'",
    "code = 301",
    "code = '0301'",
    "code = 0",
    "code = TRUE",
    "code = 'true'",
    "code = 9223372036854775808",
    "code IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 'A12') AND street = 'Storgaten'",
    "code = 301 OR street = 'Asveien'",
    "NOT code = 301",
]


def define(live: Service, name: str, indexes: Json, status: int = 200) -> Json:
    return live.call("PATCH", f"/collections/{name}", status, json={"indexes": indexes}).json()


def await_built(live: Service, name: str) -> list[Json]:
    for _ in range(200):
        indexes = live.get(f"/collections/{name}")["indexes"]
        if all(index["state"] == "ready" for index in indexes):
            return list(indexes)
        time.sleep(0.05)
    raise AssertionError(indexes)


def spread(live: Service, name: str, count: int = 4000) -> list[Json]:
    """Enough to make more shards than hosts. Each has its place in the list as its code."""
    return list(live.add(name, *(point(n % 80, n // 80 / 2, code=n) for n in range(count))))


def address(rng: random.Random, n: int) -> Json:
    x, y = rng.uniform(0, 40), rng.uniform(0, 40)
    fields = {"n": n, "street": rng.choice(STREETS), "number": rng.randrange(12), "code": rng.choice(CODES)}
    if n % 400 == 1:  # A stub in most of its shards.
        return line((0, y), (40, y), filler="x" * 70_000, **fields)
    return feature(None, **fields) if n % 400 == 2 else point(x, y, **fields)


def test_an_indexed_search_gives_the_answer_of_the_scan(live: Service) -> None:
    rng = random.Random()
    names = indexed, _ = live.collection(ids="client"), live.collection(ids="client")
    for name in names:
        again = random.Random(str(rng.getstate()))
        live.add(name, *({**address(again, n), "id": n} for n in range(3000)))
    before = live.search(indexed, limit=1)["snapshot"]
    define(live, indexed, INDEXES)
    assert all(index["bytes"] > 0 and index["progress"] == 1 for index in await_built(live, indexed))

    def change(service: Service, numbers: range) -> None:
        for n in numbers:
            new = {**address(rng, n), "id": n}
            write = {"op": "replace", "id": n, "feature": new} if n % 5 else {"op": "delete", "id": n}
            service.commit(*({**write, "collection": name} for name in names))

    edit = live.workspace()
    change(edit, range(60))
    change(live, range(100, 160))
    for text, (service, more) in itertools.product(
        FILTERS, [(live, {}), (live, {"snapshot": before}), (edit, {}), (live, {"bbox": "5,5,30,30"})]
    ):
        found, scanned = (
            [one["id"] for one in service.features(name, filter=text, limit=97, properties="n", **more)]
            for name in names
        )
        assert sorted(found) == sorted(scanned), (text, more)
        assert service.get(f"/collections/{indexed}/count", filter=text, **more)["count"] == len(scanned)
    for text in FILTERS:
        found, scanned = (live.search(name, filter=text, near="20,20", limit=5)["features"] for name in names)
        assert found and [one["id"] for one in found] == [one["id"] for one in scanned], text


def test_a_look_up_finds_a_value_that_its_shard_lacked_at_the_last_one(live: Service) -> None:
    roads = live.collection(indexes=INDEXES)
    ids = spread(live, roads)
    for n in range(0, len(ids), 200):
        wanted = f"code = {n + 10_000}"
        assert live.search(roads, filter=wanted)["features"] == []
        live.commit(update(roads, ids[n], code=n + 10_000))
        assert [one["id"] for one in live.search(roads, filter=wanted)["features"]] == [ids[n]]


def test_accents_are_ignored_only_on_request(live: Service, roads: str) -> None:
    live.add(
        roads, *(point(0, 0, name=name) for name in ["Été", "E\u0301te\u0301", "Ete", "ete", "øre", "が"])
    )

    def count(text: str) -> int:
        return len(live.features(roads, filter=text))

    assert count("name = 'Ete'") == 1
    assert count("ACCENTI(name) = ACCENTI('Étè')") == 3
    assert count("ACCENTI(CASEI(name)) LIKE 'e_e'") == 4
    assert count("ACCENTI(name) IN ('ore', 'か')") == 0


def test_a_receipt_clashes_only_with_changes_to_its_answer(live: Service) -> None:
    name = live.collection(indexes=INDEXES)
    ids = spread(live, name)
    await_built(live, name)

    def rests(meanwhile: Json, status: int) -> None:
        receipt = live.search(name, filter="code IN (7, 'new')")["receipt"]
        live.commit(meanwhile)
        live.commit(insert(name, point(1, 1)), reads=[receipt], status=status)

    rests(update(name, ids[8], code="NEW"), 200)  # It has the same key in the index.
    rests(delete(name, ids[3000]), 200)
    rests(insert(name, point(70, 40, code="new")), 409)
    rests(update(name, ids[3999], code="007"), 409)
    rests(update(name, ids[3999], code=8), 409)
    rests(delete(name, ids[7]), 409)


def test_a_unique_key_is_refused_by_every_way_in(live: Service) -> None:
    name = live.collection(indexes=UNIQUE, historySeconds=600)
    ids = spread(live, name)
    (violation,) = live.commit(update(name, ids[1], code=3999.0), status=422)["violations"]
    assert (violation["rule"], violation["id"], violation["other"]["id"]) == ("unique", ids[1], ids[3999])
    assert ids[1] in violation["detail"] and ids[3999] in violation["detail"]
    twins = [insert(name, point(x, 0, code='it\'s \\ "new"')) for x in (0, 70)]
    (violation,) = live.commit(*twins, status=422)["violations"]
    assert (violation["write"], violation["other"]["write"]) == (1, 0)
    live.commit(twins[0])
    live.commit(twins[1], status=422)
    for unfit in ([1], {"a": 1}, "x" * 1025):
        assert (
            "part of a unique key" in live.commit(insert(name, point(0, 0, code=unfit)), status=422)["detail"]
        )

    for long in ('"' * 1024, "x" * 99 + "a", "x" * 99 + "b"):
        live.add(name, point(0, 0, code=long))
        live.commit(insert(name, point(50, 9, code=long)), status=422)

    live.commit(update(name, ids[1], code=2), update(name, ids[2], code=1))
    live.commit(update(name, ids[1], code=1), update(name, ids[2], code=3), status=422)
    live.commit(move(name, ids[3], 50, 50), update(name, ids[4], lanes=2))
    live.add(name, point(0, 0), point(0, 0, code=None), point(0, 0, code="5"), point(0, 0, code=True))
    live.commit(delete(name, ids[5]), insert(name, point(9, 9, code=5)))

    edit = live.workspace()
    edit.commit(update(name, ids[10], code="merged"), insert(name, point(0, 0, code=11)))
    assert [one["other"]["id"] for one in edit.get("/violations")["violations"]] == [ids[11]]
    edit.post("/commit", status=422)
    edit.commit(delete(name, ids[11]))
    live.commit(update(name, ids[10], lanes=3), update(name, ids[3000], code="merged"))
    assert edit.post("/commit", status=422)["violations"][0]["other"]["id"] == ids[3000]
    live.commit(delete(name, ids[3000]))
    edit.post("/commit")

    freed = live.commit(update(name, ids[20], code="other"))["commit"]
    live.add(name, point(60, 40, code=20))
    undo = revert(live, freed)
    assert undo.post("/commit", status=422)["violations"][0]["id"] == ids[20]


@pytest.mark.parametrize("deletes", [False, True])
def test_a_key_that_both_sides_gave_up_is_not_taken_twice(live: Service, deletes: bool) -> None:
    name = live.collection(indexes=UNIQUE)
    (first,) = live.add(name, point(0, 0, code="old"))
    edit = live.workspace()
    for x, side in enumerate((edit, live)):
        frees = delete(name, first) if deletes else update(name, first, code="new")
        side.commit(frees, insert(name, point(x, 9, code="old")))
    assert edit.call("POST", "/commit", None).status_code in (409, 422)


def test_a_key_of_two_fields_may_repeat_either(live: Service) -> None:
    name = live.collection(indexes=[{"fields": ["street", 'n"o'], "unique": True}])

    def house(street: str, number: Json) -> Json:
        return insert(name, feature(point(1, 1)["geometry"], **{"street": street, 'n"o': number}))

    live.commit(house("a", 1), house("b", 2), house("a", None))
    live.commit(house("a", 2), house("b", 1), house("a", None))
    assert 'street "b" and n"o 2' in live.commit(house("c", 2), house("b", 2), status=422)["detail"]


def test_of_writers_that_race_for_a_key_one_wins(cluster: Cluster, live: Service) -> None:
    name = live.collection(indexes=UNIQUE)
    spread(live, name)

    def take(key: int, writer: int) -> int:
        service = Service(cluster.nodes[writer % 3].url)
        write = {"writes": [insert(name, point(13 * writer, 8 * writer, code=f"k{key}"))]}
        if writer < 4:
            return service.call("POST", "/transactions", None, json=write).status_code
        edit = service.workspace()
        edit.post("/transactions", write)
        return edit.call("POST", "/commit", None).status_code

    with ThreadPoolExecutor(6) as pool:
        for key in range(15):
            assert sorted(pool.map(take, [key] * 6, range(6))) == [200] + [422] * 5
    assert len(live.features(name, filter="code LIKE 'k%'")) == 15


def test_a_new_unique_key_is_checked_against_the_features(live: Service, roads: str) -> None:
    ids = spread(live, roads, 9000)
    live.commit(update(roads, ids[8999], code=0))
    (violation,) = define(live, roads, UNIQUE, 422)["violations"]
    assert {violation["id"], violation["other"]["id"]} == {ids[0], ids[8999]}
    assert "indexes" not in live.get(f"/collections/{roads}")
    live.commit(delete(roads, ids[0]))
    described = define(live, roads, UNIQUE)
    assert "enforce" not in described
    live.commit(insert(roads, point(0, 0, code=0)), status=422)
    assert "indexes" not in define(live, roads, [])
    live.add(roads, point(0, 0, code=0))


def test_indexes_and_rules_change_apart(live: Service) -> None:
    def patch(**body: Json) -> Json:
        return live.call("PATCH", f"/collections/{name}", 200, json=body).json()

    def title_of_code() -> Json:
        return live.get(f"/collections/{name}/schema")["properties"]["code"]["title"]

    def schema(title: str) -> Json:
        return {"properties": {"code": {"type": "integer", "title": title}}}

    name = live.collection(indexes=UNIQUE, schema=schema("one"))
    assert title_of_code() == "one"
    live.commit(delete(name, *live.add(name, point(0, 0, code="text"))))
    assert patch(enforce=True, schema=schema("two"))["indexes"][0]["unique"]
    live.commit(insert(name, point(0, 0, code="text")), status=422)
    assert patch(indexes=INDEXES)["enforce"]
    assert "enforce" not in patch(enforce=False, indexes=UNIQUE)
    assert title_of_code() == "two"
    patch(schema=schema("three"), indexes=live.get(f"/collections/{name}")["indexes"])
    assert title_of_code() == "three"
    live.add(name, point(0, 0, code="text"))


@pytest.mark.parametrize(
    "indexes",
    [
        {"fields": ["a"]},
        [{"fields": []}],
        [{"fields": "a"}],
        [{"fields": [""]}],
        [{"fields": ["a", "a"]}],
        [{"fields": list("abcde")}],
        [{"fields": ["a"], "uniq": True}],
        [{"fields": ["a"]}, {"fields": ["a"], "unique": True}],
    ],
)
def test_a_malformed_list_is_refused(live: Service, roads: str, indexes: Json) -> None:
    define(live, roads, indexes, 400)


def test_the_command_line_and_python_set_them(cluster: Cluster, live: Service, roads: str) -> None:
    def command(*options: str, check: bool = True) -> str:
        done = varde("collection", "indexes", roads, "--url", cluster.url, *options, check=check)
        return str(done.stdout + done.stderr)

    live.add(roads, point(0, 0, code=1, street="a"), point(1, 1, code=2, street="a"))
    assert "no indexes" in command()
    listed = command("--add", "street,number", "--add-unique", "code", "--wait")
    assert "street,number  ready, 100%" in listed and "code  unique, ready" in listed
    assert 'the same street "a"' in command("--add-unique", "street", check=False)
    assert "also pass --drop code" in command("--add", "code", check=False)
    assert "no index of street" in command("--drop", "street", check=False)
    assert "street" not in command("--drop", "street,number")

    client = Client(cluster.url)
    with pytest.raises(RuleBroken):
        client.set_indexes(roads, [{"fields": ["street"], "unique": True}])
    client.set_indexes(roads, [*client.indexes(roads), {"fields": ["street"]}])
    assert [index["fields"] for index in client.indexes(roads)] == [["code"], ["street"]]


def test_two_commands_at_once_both_take_effect(cluster: Cluster, live: Service, roads: str) -> None:
    def add(field: str) -> None:
        varde("collection", "indexes", roads, "--url", cluster.url, "--add-unique", field)

    with ThreadPoolExecutor(2) as pool:
        list(pool.map(add, "ab"))
    assert sorted(index["fields"] for index in await_built(live, roads)) == [["a"], ["b"]]


def test_only_an_admin_ends_a_unique_key(make_cluster: Make) -> None:
    staff = Staff(make_cluster(nodes=1, tls=True))
    editor = staff.kari
    name = editor.collection(indexes=INDEXES)
    define(editor, name, UNIQUE)
    define(editor, name, [], 403)
    define(editor, name, [{"fields": ["code"]}], 403)
    define(staff.root, name, [])


def test_they_survive_import_backup_and_restore(make_cluster: Make, tmp_path: Path) -> None:
    first = make_cluster(shard_features=500)
    live = Service(first.url)
    name = live.collection(indexes=UNIQUE)
    source = tmp_path / "plots.geojsonl"
    source.write_text("\n".join(json.dumps(point(n % 90, n // 90, code=n)) for n in range(5000)))
    varde("import", "--url", first.url, "--collection", name, source)
    source.write_text(json.dumps(point(0, 0, code=4999)))
    refused = varde("import", "--url", first.url, "--collection", name, source, check=False)
    assert refused.returncode != 0 and "the same code 4999" in refused.stderr
    varde("backup", "--url", first.url, tmp_path / "backup")

    second = make_cluster(shard_features=500)
    varde("restore", "--url", second.url, tmp_path / "backup")
    restored = Service(second.url)
    assert await_built(restored, name)[0]["unique"]
    assert restored.ids(name, filter="code IN (0, 4999)") == live.ids(name, filter="code IN (0, 4999)") != []
    restored.commit(insert(name, point(0, 0, code=4999)), status=422)
