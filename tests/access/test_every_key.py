"""Every changing route of the OpenAPI document, sent twice with one Idempotency-Key.

A case prepares a request. What follows its `yield` runs between the two tries, and is work that a second
effect would undo, or that would give a new request another answer. A new route needs a case, or a place in
UNRECORDED.
"""

import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from uuid import uuid4

import pytest
from cluster import wait_until
from provider import Provider, running_provider
from service import Json, Service, insert, point, update
from staff import Person, Staff

# A second try of these undoes nothing.
UNRECORDED = r"/hold$|/cluster/(splits|nodes$|backups|restores|lost-areas)|/trust-disk$"
WORKSPACE, ONE = "/workspaces/{workspaceId}", "/collections/{collectionId}"
ITEM, DELETED = ONE + "/items/{featureId}", "/cluster/deleted-collections"


@dataclass
class Scene:
    staff: Staff
    provider: Provider
    folder: Path
    root: Person
    map: Service  # The live map or a workspace, as the route has it.
    roads: str
    road: str

    def features(self) -> Json:
        return self.map.features(self.roads)

    def change_road(self) -> None:
        self.map.commit(update(self.roads, self.road, lanes=9))

    def deleted(self) -> str:
        self.root.call("DELETE", f"/collections/{self.roads}", 204)
        kept = self.root.get(DELETED)["collections"]
        return next(f"{DELETED}/{one['number']}" for one in kept if one["id"] == self.roads)


@dataclass
class Request:
    path: str
    body: Json = None
    look: Callable[[], Json] = lambda: None  # What a second effect would change.
    by: Service | None = None


Case = Callable[[Scene], Iterator[Request]]
CASES: dict[str, Case] = {}


def case(route: str, also_in_a_workspace: bool = False) -> Callable[[Case], Case]:
    def register(play: Case) -> Case:
        CASES[route] = play
        if also_in_a_workspace:
            CASES[route.replace(" ", " " + WORKSPACE)] = play
        return play

    return register


@case("POST /transactions", also_in_a_workspace=True)
def transaction(s: Scene) -> Iterator[Request]:
    yield Request("/transactions", {"writes": [insert(s.roads, point(2, 2))]}, s.features)


@case("POST /sync", also_in_a_workspace=True)
def sync(s: Scene) -> Iterator[Request]:
    change = {"base": {"properties": {"lanes": 1}}, "mine": {"type": "Feature", "properties": {"lanes": 2}}}
    edits = [{"collection": s.roads, "id": s.road, **change}]
    path = f"/sync?collections={s.roads}" if s.map is s.root else "/sync"
    yield Request(path, {"edits": edits}, s.features)
    s.map.commit(update(s.roads, s.road, lanes=1))


@case(f"POST {ONE}/items", also_in_a_workspace=True)
def insertion(s: Scene) -> Iterator[Request]:
    yield Request(f"/collections/{s.roads}/items", point(2, 2), s.features)


@case(f"PUT {ITEM}", also_in_a_workspace=True)
@case(f"PATCH {ITEM}", also_in_a_workspace=True)
def replacement(s: Scene) -> Iterator[Request]:
    yield Request(f"/collections/{s.roads}/items/{s.road}", point(2, 2, lanes=2), s.features)
    s.change_road()


@case(f"DELETE {ITEM}", also_in_a_workspace=True)
def removal(s: Scene) -> Iterator[Request]:
    yield Request(f"/collections/{s.roads}/items/{s.road}")


@case("POST /commits/{commitId}/revert")
def revert(s: Scene) -> Iterator[Request]:
    commit = s.root.commit(update(s.roads, s.road, lanes=2))["commit"]
    yield Request(f"/commits/{commit}/revert", {}, lambda: len(s.root.get("/workspaces")["workspaces"]))


@case("POST /collections")
def creation(s: Scene) -> Iterator[Request]:
    yield Request("/collections", {"id": s.roads + "-new"})


@case(f"PATCH {ONE}")
def description(s: Scene) -> Iterator[Request]:
    path = f"/collections/{s.roads}"
    yield Request(path, {"title": "first"}, lambda: s.root.get(path)["title"])
    s.root.call("PATCH", path, 200, json={"title": "later"})


@case(f"DELETE {ONE}")
def deletion(s: Scene) -> Iterator[Request]:
    path = f"/collections/{s.roads}"
    yield Request(path, look=lambda: s.root.call("GET", path, None).ok)
    s.root.collection(id=s.roads)


@case(f"POST {DELETED}/{{number}}/undelete")
def undeletion(s: Scene) -> Iterator[Request]:
    yield Request(s.deleted() + "/undelete", {"as": s.roads})
    s.root.call("DELETE", f"/collections/{s.roads}", 204)


@case(f"DELETE {DELETED}/{{number}}")
def purge(s: Scene) -> Iterator[Request]:
    """The first try finds nothing, since the collection is not there yet."""
    number = int(s.deleted().rsplit("/", 1)[1]) + 1
    yield Request(f"{DELETED}/{number}", look=lambda: len(s.root.get(DELETED)["collections"]))
    s.root.call("DELETE", f"/collections/{s.root.collection()}", 204)


@case("POST /snapshots")
def pin(s: Scene) -> Iterator[Request]:
    yield Request("/snapshots", {}, lambda: len(s.root.get("/snapshots")["snapshots"]))


@case("PATCH /snapshots/{snapshotId}")
def renewal(s: Scene) -> Iterator[Request]:
    path = "/snapshots/" + s.root.post("/snapshots", {}, 201)["id"]
    yield Request(path, {"seconds": 100})
    s.root.call("DELETE", path, 204)


@case("DELETE /snapshots/{snapshotId}")
def release(s: Scene) -> Iterator[Request]:
    yield Request("/snapshots/" + s.root.post("/snapshots", {}, 201)["id"])


@case("POST /workspaces")
def opening(s: Scene) -> Iterator[Request]:
    yield Request("/workspaces", {"name": "new"}, lambda: len(s.root.get("/workspaces")["workspaces"]))


@case(f"PATCH {WORKSPACE}")
def sharing(s: Scene) -> Iterator[Request]:
    yield Request("", {"reviewers": ["ola", "per"]}, lambda: s.map.get("")["reviewers"])
    s.map.call("PATCH", "", 200, json={"reviewers": ["ola"]})


@case(f"DELETE {WORKSPACE}")
def discarding(_: Scene) -> Iterator[Request]:
    yield Request("")


@case(f"POST {WORKSPACE}/approval")
def approval(s: Scene) -> Iterator[Request]:
    review = s.staff.ola.visit(s.map)
    shown = {"shown": review.get("/changes")["shown"]}
    yield Request("/approval", shown, lambda: s.map.get("").get("approvedBy"), review)
    review.call("DELETE", "/approval", 204)


@case(f"DELETE {WORKSPACE}/approval")
def withdrawal(s: Scene) -> Iterator[Request]:
    review = s.staff.ola.visit(s.map)
    review.post("/approval", {"shown": review.get("/changes")["shown"]})
    yield Request("/approval", None, lambda: s.map.get("").get("approvedBy"), review)
    review.post("/approval", {"shown": review.get("/changes")["shown"]})


@case(f"DELETE {WORKSPACE}/dependencies")
def forgetting_all(s: Scene) -> Iterator[Request]:
    yield Request("/dependencies", look=lambda: s.map.get("/dependencies")["dependencies"])
    s.features()


@case(f"DELETE {WORKSPACE}/dependencies/{{dependencyId}}")
def forgetting_one(s: Scene) -> Iterator[Request]:
    s.features()
    [read] = s.map.get("/dependencies")["dependencies"]
    yield Request(f"/dependencies/{read['id']}", look=lambda: s.map.get("/dependencies")["dependencies"])
    s.features()


@case(f"POST {WORKSPACE}/rebase")
def rebase(s: Scene) -> Iterator[Request]:
    yield Request("/rebase", {"upTo": s.map.get("/conflicts")["upTo"]})
    s.map.post("/commit")


@case(f"POST {WORKSPACE}/commit")
def landing(s: Scene) -> Iterator[Request]:
    """A landing is repeated rightly without a key too, so this one is refused."""
    s.change_road()
    s.root.commit(update(s.roads, s.road, lanes=3))
    yield Request("/commit", look=lambda: s.root.features(s.roads))
    s.map.post("/rebase", {"upTo": s.map.get("/conflicts")["upTo"], "others": "mine"})


@case("PATCH /cluster/settings")
def settings(s: Scene) -> Iterator[Request]:
    yield Request("/cluster/settings", {"repairSeconds": 30}, lambda: s.root.get("/cluster/settings"))
    s.root.call("PATCH", "/cluster/settings", 200, json={"repairSeconds": 40})


def draining(s: Scene) -> Json:
    return [node["draining"] for node in s.root.get("/cluster")["nodes"]]


@case("PUT /cluster/nodes/{nodeId}/drain")
def drain(s: Scene) -> Iterator[Request]:
    yield Request("/cluster/nodes/2/drain", look=lambda: draining(s))
    s.root.call("DELETE", "/cluster/nodes/2/drain", 204)


@case("DELETE /cluster/nodes/{nodeId}/drain")
def undrain(s: Scene) -> Iterator[Request]:
    yield Request("/cluster/nodes/2/drain", look=lambda: draining(s))
    s.root.call("PUT", "/cluster/nodes/2/drain", 204)


@case("DELETE /cluster/nodes/{nodeId}")
def dismissal(s: Scene) -> Iterator[Request]:
    s.root.call("PUT", "/cluster/nodes/3/drain", 204)

    def is_drained() -> bool:
        status = s.root.get("/cluster")
        groups = [status["catalogue"], *status["shards"]]
        return status["moves"] == 0 and not any(3 in group["replicas"] for group in groups)

    wait_until(is_drained, 120)
    yield Request("/cluster/nodes/3")


@case("PUT /cluster/archive")
def archiving(s: Scene) -> Iterator[Request]:
    terms = {"destination": str(s.folder / "archive"), "stepSeconds": 1}
    yield Request("/cluster/archive", terms, lambda: s.root.get("/cluster/archive")["stepSeconds"])
    s.root.call("PUT", "/cluster/archive", 204, json={**terms, "stepSeconds": 2})


@case("DELETE /cluster/archive")
def stopping(s: Scene) -> Iterator[Request]:
    terms = {"destination": str(s.folder / "archive"), "stepSeconds": 1}
    s.root.call("PUT", "/cluster/archive", 204, json=terms)
    wait_until(lambda: s.root.get("/cluster/archive")["restorable"])
    yield Request("/cluster/archive", look=lambda: s.root.call("GET", "/cluster/archive", None).ok)
    s.root.call("PUT", "/cluster/archive", 204, json=terms)


def add_cases_of_access(route: str, path: str, listing: str, body: Callable[[Scene], Json]) -> None:
    def listed(s: Scene) -> Json:
        return s.root.call("GET", listing, None).json()

    @case(f"PUT {route}")
    def granting(s: Scene) -> Iterator[Request]:
        yield Request(path, body(s), lambda: listed(s))
        s.root.call("DELETE", path, 204)

    @case(f"DELETE {route}")
    def revoking(s: Scene) -> Iterator[Request]:
        assert s.root.call("PUT", path, None, json=body(s)).ok
        yield Request(path, look=lambda: listed(s))
        assert s.root.call("PUT", path, None, json=body(s)).ok


add_cases_of_access("/accounts/{accountName}", "/accounts/eve", "/accounts", lambda _: {"role": "reader"})
add_cases_of_access("/groups/{groupName}", "/groups/town", "/groups", lambda _: {"role": "reader"})
add_cases_of_access("/issuer", "/issuer", "/issuer", lambda s: s.provider.settings)


@pytest.fixture(scope="module")
def stage(make_module_cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("keys")
    with running_provider(folder / "provider") as provider:
        yield Staff(make_module_cluster(nodes=3, replicas=1, tls=True)), provider, folder


def test_every_changing_route_says_whether_it_records_a_key(stage):
    keyed, unrecorded = set(), set()
    for path, methods in stage[0].root.get("/api")["paths"].items():
        for method, about in methods.items():
            if method != "get":
                has_key = "Idempotency-Key" in str(about["parameters"])
                (keyed if has_key else unrecorded).add(f"{method.upper()} {path}")
    assert keyed == set(CASES)
    assert [route for route in unrecorded if not re.search(UNRECORDED, route)] == []


@pytest.mark.parametrize("route", CASES)
def test_a_repeat_has_the_first_result_and_no_effect(stage, route):
    root = stage[0].root
    roads = root.collection(historySeconds=3600)
    [road] = root.add(roads, point(1, 1, lanes=1))
    service = root.workspace(reviewers=["ola"]) if WORKSPACE in route else root
    steps = CASES[route](Scene(*stage, root, service, roads, road))
    request = next(steps)

    def send(key):
        method, headers = route.split()[0], {"Idempotency-Key": key}
        return (request.by or service).call(method, request.path, None, json=request.body, headers=headers)

    def outcome(key):
        reply = send(key)
        wait_until(lambda: reply.status_code != 202 or send(key).status_code != 202)
        return send(key) if reply.status_code == 202 else reply

    tries = []

    def has_been_taken():
        """A replica may reach a node after that was seen empty, so a removal is sent anew."""
        key = uuid4().hex
        tries.append((key, outcome(key)))
        return CASES[route] is not dismissal or tries[-1][1].status_code != 409

    wait_until(has_been_taken, 120)
    key, first = tries[-1]
    assert first.ok != (CASES[route] is landing), first.text
    next(steps, None)
    expected = first.status_code, request.look()
    assert (outcome(key).status_code, request.look()) == expected
    assert (outcome(uuid4().hex).status_code, request.look()) != expected, "this case could not fail"
