"""A restore has the definitions, accounts, pins and workspaces of its very moment."""

from contextlib import contextmanager

from cluster import varde, wait_until
from service import delete, feature, insert, point
from staff import Person

from backup.mock_bucket import PLACE, error
from backup.test_archive import archived, refusal, start
from backup.test_backup import at, relay


def root_of(cluster):
    return Person(
        cluster.url, (cluster.dir / "tls/root.token").read_text().strip(), str(cluster.dir / "tls/ca.crt")
    )


def restored_at(make_cluster, bucket, moment):
    root = root_of(make_cluster(nodes=1, tls=True))
    env = bucket.env | {"VARDE_CA": root.authority, "VARDE_TOKEN": root.secret}
    varde("restore", "--url", root.url, "--at", moment, PLACE, env=env)
    return root


@contextmanager
def one_link(bucket):
    bucket.before = lambda _: error(403, "AccessDenied")
    yield
    bucket.before = lambda _: None


def parcel(x, **properties):
    ring = [[x, 60], [x + 1, 60], [x + 1, 61], [x, 61], [x, 60]]
    return feature({"type": "Polygon", "coordinates": [ring]}, **properties)


def lift_one_rule(live, bucket):
    """Returns a commit that breaks it, in the link in which it was lifted."""
    live.collection(
        id="parcels", enforce=True, noOverlap=True, indexes=[{"fields": ["code"], "unique": True}]
    )
    live.add("parcels", parcel(10, code=1))
    start(live, PLACE, **bucket.keys)
    with one_link(bucket):
        live.call("PATCH", "/collections/parcels", 200, json={"noOverlap": False})
        commit = live.commit(insert("parcels", parcel(10.5, code=2)))["commit"]
    return archived(live, commit)


def assert_has_the_other_rules(restored):
    wait_until(
        lambda: restored.get("/collections/parcels").get("proposedRules", {}).get("state") != "checking"
    )
    restored.commit(insert("parcels", parcel(20, code=1)), status=422)
    restored.commit(insert("parcels", parcel(10.2, code=3)))


def test_lifting_one_rule_leaves_the_others(own_map, make_cluster, bucket):
    assert_has_the_other_rules(restored_at(make_cluster, bucket, lift_one_rule(own_map, bucket)))


def catalogue_of(service):
    members = ("id", "title", "historySeconds", "indexes", "proposedRules")
    return (
        [[one.get(name) for name in members] for one in service.get("/collections")["collections"]],
        service.get("/accounts")["accounts"],
        [pin["id"] for pin in service.get("/snapshots")["snapshots"]],
    )


def test_the_catalogue_is_exact_inside_one_long_link(make_cluster, bucket):
    own_map, moments = root_of(make_cluster(nodes=1, tls=True)), {}
    for name in ("roads", "paths"):
        own_map.collection(id=name)

    def note():
        moments[own_map.commit(insert("paths", point(1, 1)))["commit"]] = catalogue_of(own_map)

    start(own_map, PLACE, **bucket.keys)
    with one_link(bucket):
        note()
        unique = [{"fields": ["code"], "unique": True}]
        own_map.call("PATCH", "/collections/roads", 200, json={"historySeconds": 3600, "indexes": unique})
        own_map.call("PATCH", "/collections/paths", 200, json={"title": "Paths"})
        own_map.call("PUT", "/accounts/kari", 200, json={"role": "editor"})
        pin = own_map.post("/snapshots", {}, 201, headers={"Idempotency-Key": "pin"})
        note()
        own_map.call("PATCH", "/collections/roads", 200, json={"historySeconds": 0, "indexes": []})
        own_map.call("PATCH", "/collections/paths", 200, json={"title": "Trails"})
        own_map.call("DELETE", "/accounts/kari", 204)
        own_map.call("DELETE", f"/snapshots/{pin['id']}", 204)
        own_map.collection(id="wells")
        note()
    copies = [restored_at(make_cluster, bucket, archived(own_map, moment)) for moment in moments]
    assert [catalogue_of(copy) for copy in copies] == list(moments.values())
    assert len(copies[1].ids("paths", snapshot=pin["snapshot"])) == 1
    assert copies[1].post("/snapshots", {}, 201, headers={"Idempotency-Key": "pin"})["id"] == pin["id"]


def test_a_restore_that_goes_on_after_a_merge_revives_no_dropped_edit(own_map, make_cluster, bucket):
    edit, target, ever, rounds = own_map.workspace(), make_cluster(nodes=1), {}, []
    bucket.before = lambda request: ever.update(
        {request.key: request.body} if request.method == "PUT" else {}
    )
    start(own_map, PLACE, **bucket.keys)

    def links_over(first, last):
        return [key for key in list(ever) if "/index/1" in key and key[-33:-17] < first and last <= key[-16:]]

    def next_link():
        return archived(own_map, own_map.commit(insert("paths", point(1, 1)))["commit"])

    def merged_round():
        began, name = next_link(), f"sketch {len(rounds)}."
        [sketch] = edit.add("roads", point(1, 1, name=name))
        next_link()
        edit.commit(delete("roads", sketch))
        rounds.append((began, next_link(), name))
        return next((one for one in rounds if links_over(*one[:2])), None)

    began, ended, name = wait_until(merged_round, 60)
    varde("archive", "stop", "--url", own_map.url)
    bucket.objects = {key: ever[key] for key in set(ever) - set(links_over(began, ended))}
    sent = []
    with relay(
        target, lambda _: name.encode() in b"".join(sent), lambda body: sent.append(body) or body
    ) as url:
        assert "the line is cut" in refusal("restore", "--url", url, "--at", ended, PLACE, env=bucket.env)
    bucket.objects = ever
    varde("restore", "--url", target.url, "--at", ended, PLACE, env=bucket.env)
    assert at(target, edit).ids("roads") == []
