"""Every route of the OpenAPI document, with each kind of grant.

Whoever is allowed must get the status that root gets. Nobody may see a trace of a collection that they may
not read. A new route needs a line in ROUTES.
"""

import re
import uuid
from dataclasses import dataclass

import pytest
from provider import running_provider
from service import insert, point, update
from staff import Staff

TOWN, ELSEWHERE = [10, 60, 11, 61], [20, 60, 21, 61]
COLLECTIONS = {"roads": "asphalt", "paths": "gravel", "bunkers": "concrete"}  # And what their features say.
NOTHING = "00000000000000ab"

# The least that a route needs. READ to DROP are on the collection that the request names.
GUEST, GRANTEE, EDITOR, READ_ALL, ADMIN = "guest", "grantee", "editor", "read all", "admin"
LOOK, READ, WRITE, DEFINE, DROP = "look", "read", "write", "define", "drop"
ONE = "/collections/{collectionId}"
ITEM = ONE + "/items/{featureId}"
FEATURE = point(10.5, 60.5, surface="new")
EDIT = {"base": {"properties": {"a": None}}, "mine": {"type": "Feature", "properties": {"a": 1}}}

# What it needs, then its query and its body. Requests for operators name nothing that exists.
ROUTES = {
    "GET /": (GUEST,),
    "GET /api": (GUEST,),
    "GET /tileMatrixSets": (GUEST,),
    "GET /tileMatrixSets/WebMercatorQuad": (GUEST,),
    "GET /conformance": (GUEST,),
    "GET /collections": (GUEST,),
    "GET /map": (GRANTEE,),
    "GET /map/{file}": (GRANTEE,),
    "POST /collections": (DEFINE, "", {"id": "{collectionId}"}),
    f"GET {ONE}": (LOOK,),
    f"PATCH {ONE}": (DEFINE, "", {"title": "Renamed"}),
    f"DELETE {ONE}": (DROP,),
    f"GET {ONE}/schema": (LOOK,),
    f"GET {ONE}/queryables": (LOOK,),
    f"GET {ONE}/count": (LOOK,),
    f"GET {ONE}/tiles": (LOOK,),
    f"GET {ONE}/tiles/WebMercatorQuad": (LOOK,),
    f"GET {ONE}/tiles/WebMercatorQuad/{{tileMatrix}}/{{tileRow}}/{{tileCol}}": (LOOK,),
    f"GET {ONE}/items": (LOOK,),
    f"POST {ONE}/items": (WRITE, "", FEATURE),
    f"GET {ITEM}": (LOOK,),
    f"PUT {ITEM}": (WRITE, "", FEATURE),
    f"PATCH {ITEM}": (WRITE, "", {"properties": {"a": 1}}),
    f"DELETE {ITEM}": (WRITE,),
    f"GET {ITEM}/history": (READ,),
    "POST /transactions": (WRITE, "", {"writes": [update("{collectionId}", "{featureId}", a=1)]}),
    "GET /changes": (READ, "collections={collectionId}&since={since}"),
    "GET /sync": (READ, "collections={collectionId}"),
    "POST /sync": (WRITE, "", {"edits": [{"collection": "{collectionId}", "id": "{featureId}", **EDIT}]}),
    "GET /commits/{commitId}": (READ,),
    "POST /commits/{commitId}/revert": (WRITE, "", {}),
    "GET /snapshots": (GRANTEE,),
    "POST /snapshots": (GRANTEE, "", {"seconds": 1}),
    "GET /snapshots/{snapshotId}": (GRANTEE,),
    "PATCH /snapshots/{snapshotId}": (GRANTEE, "", {}),
    "DELETE /snapshots/{snapshotId}": (GRANTEE,),
    "GET /workspaces": (GRANTEE,),
    "POST /workspaces": (EDITOR, "", {"name": "new", "bbox": TOWN}),
    "GET /cluster": (READ_ALL,),
    "GET /cluster/nodes": (GRANTEE,),
    "GET /cluster/routes": (GRANTEE,),
    "GET /cluster/settings": (GRANTEE,),
    "PATCH /cluster/settings": (ADMIN, "", {}),
    "POST /cluster/splits": (EDITOR, "", {"keys": []}),
    "POST /cluster/nodes": (ADMIN,),
    "PUT /cluster/nodes/{nodeId}/drain": (ADMIN,),
    "DELETE /cluster/nodes/{nodeId}/drain": (ADMIN,),
    "POST /cluster/nodes/{nodeId}/trust-disk": (ADMIN,),
    "DELETE /cluster/nodes/{nodeId}": (ADMIN,),
    "DELETE /cluster/lost-areas/{areaId}": (ADMIN,),
    "POST /cluster/backups": (ADMIN,),
    "PUT /cluster/backups/{backupId}": (ADMIN,),
    "DELETE /cluster/backups/{backupId}": (ADMIN,),
    "POST /cluster/backups/{backupId}/pages": (ADMIN,),
    "GET /cluster/restores": (READ_ALL,),
    "PUT /cluster/restores/{backupId}": (ADMIN,),
    "POST /cluster/restores/{backupId}/pages": (ADMIN,),
    "POST /cluster/restores/{backupId}/collections": (ADMIN,),
    "POST /cluster/restores/{backupId}/instalments": (ADMIN,),
    "POST /cluster/restores/{backupId}/finish": (ADMIN,),
    "POST /cluster/restores/{backupId}/parts": (ADMIN,),
    "PUT /cluster/restores/{backupId}/mark": (ADMIN,),
    "PUT /cluster/restores/{backupId}/arrival": (ADMIN,),
    "POST /cluster/restores/{backupId}/arrival": (ADMIN,),
    "GET /cluster/archive": (READ_ALL,),
    "PUT /cluster/archive": (ADMIN,),
    "DELETE /cluster/archive": (ADMIN,),
    "GET /cluster/deleted-collections": (READ_ALL,),
    "POST /cluster/deleted-collections/{number}/undelete": (ADMIN,),
    "DELETE /cluster/deleted-collections/{number}": (ADMIN,),
    "GET /metrics": (READ_ALL,),
    "GET /accounts": (ADMIN,),
    "PUT /accounts/{accountName}": (ADMIN, "", {"role": "reader"}),
    "DELETE /accounts/{accountName}": (ADMIN,),
    "GET /groups": (ADMIN,),
    "PUT /groups/{groupName}": (ADMIN, "", {"role": "reader"}),
    "DELETE /groups/{groupName}": (ADMIN,),
    "GET /issuer": (ADMIN,),
    "PUT /issuer": (ADMIN,),
    "DELETE /issuer": (ADMIN, "no=such-parameter"),
}
# Below a workspace, a route that is not here needs what it does on the live map, and no guest may use any.
WORKSPACE = "/workspaces/{workspaceId}"
WORKSPACE_ROUTES = {
    "GET ": (GRANTEE,),
    "PATCH ": (EDITOR, "", {"reviewers": []}),
    "DELETE ": (EDITOR,),
    "GET /changes": (GRANTEE,),
    "POST /approval": (EDITOR, "", {"shown": "nothing"}),
    "DELETE /approval": (EDITOR,),
    "GET /dependencies": (GRANTEE,),
    "DELETE /dependencies": (EDITOR,),
    "GET /dependencies/{dependencyId}": (GRANTEE,),
    "DELETE /dependencies/{dependencyId}": (EDITOR,),
    "GET /conflicts": (GRANTEE,),
    "GET /violations": (GRANTEE,),
    "POST /rebase": (EDITOR, "", {"upTo": "nothing"}),
    "POST /hold": (EDITOR,),
    "DELETE /hold": (EDITOR,),
    "POST /commit": (WRITE,),
}
# For the parts of paths that name nothing of a test's own.
FIXED = {
    "file": "account.json",
    "nodeId": "99",
    "number": "9999",
    "accountName": "passer-by",
    "groupName": "passers-by",
    **dict.fromkeys(["tileMatrix", "tileRow", "tileCol"], "0"),
    **dict.fromkeys(["areaId", "backupId", "dependencyId"], NOTHING),
}


@dataclass
class Kind:
    """`rights` is the body that makes the account. The rest is what that should allow, by the docs."""

    rights: dict | None
    reads: str = "paths"  # The group `anonymous` has that.
    writes: str = ""  # In TOWN.
    defines: str = ""
    drops: str = ""
    beyond: tuple = (GRANTEE,)

    def may(self, need, collection, in_workspace):
        if GRANTEE not in self.beyond and (in_workspace or need not in (GUEST, LOOK)):
            return False
        named = {
            LOOK: self.reads,
            READ: self.reads,
            WRITE: self.writes,
            DEFINE: self.defines,
            DROP: self.drops,
        }
        return collection in named[need].split() if need in named else need in (GUEST, *self.beyond)


ALL, SOME, EDITS = "roads paths bunkers", "roads paths", (GRANTEE, EDITOR)
ON_ROADS = {"collections": ["roads"]}
KINDS = {
    "anonymous": Kind(None, beyond=()),
    "oidc:stranger": Kind({"groups": ["unknown"]}, beyond=()),
    "oidc:surveyor": Kind({"groups": ["town"]}, SOME, "roads", beyond=EDITS),
    "member": Kind({"groups": ["town"]}, SOME, "roads", beyond=EDITS),
    "road-reader": Kind({"role": "reader", **ON_ROADS}, SOME),
    "town-editor": Kind({"role": "editor", "area": TOWN, **ON_ROADS}, SOME, "roads", beyond=EDITS),
    "far-editor": Kind({"role": "editor", "area": ELSEWHERE, **ON_ROADS}, SOME, beyond=EDITS),
    "road-editor": Kind({"role": "editor", **ON_ROADS}, SOME, "roads", "roads", beyond=EDITS),
    "road-admin": Kind({"role": "admin", **ON_ROADS}, SOME, "roads", "roads", "roads", EDITS),
    "all-in-town": Kind({"role": "editor", "area": TOWN}, ALL, ALL, beyond=(*EDITS, READ_ALL)),
    "mixed": Kind(
        {"role": "reader", "grants": [{"role": "editor", **ON_ROADS}]},
        *(ALL, "roads", "roads"),
        beyond=(*EDITS, READ_ALL),
    ),
    "reader": Kind({"role": "reader"}, ALL, beyond=(GRANTEE, READ_ALL)),
    "editor": Kind({"role": "editor"}, ALL, ALL, ALL, beyond=(*EDITS, READ_ALL)),
    "admin": Kind({"role": "admin"}, ALL, ALL, ALL, ALL, (*EDITS, READ_ALL, ADMIN)),
}


def filled(template, values):
    if isinstance(template, str):
        return template.format_map(values)
    if isinstance(template, list):
        return [filled(one, values) for one in template]
    if isinstance(template, dict):
        return {name: filled(one, values) for name, one in template.items()}
    return template


def rule_of(method, path):
    below = path.removeprefix(WORKSPACE)
    rule = (WORKSPACE_ROUTES if below != path else {}).get(f"{method} {below}") or ROUTES.get(
        f"{method} {below}"
    )
    assert rule, f"say in ROUTES what {method} {path} needs"
    return (*rule, "", None)[:3] if len(rule) == 1 else (*rule, None)[:3]


class Trial:
    def __init__(self, staff, provider):
        self.staff, self.provider, self.root = staff, provider, staff.root
        self.root.call("PUT", "/groups/anonymous", 204, json={"role": "reader", "collections": ["paths"]})
        self.root.call("PUT", "/groups/town", 204, json={"role": "editor", "area": TOWN, **ON_ROADS})
        self.root.call("PUT", "/issuer", 204, json=provider.settings)
        for name in COLLECTIONS:
            self.root.collection(id=name)
        self.routes = [
            (method.upper(), path, collection)
            for path, methods in self.root.get("/api")["paths"].items()
            for method in methods
            for collection in COLLECTIONS
            if collection == "roads" or rule_of(method.upper(), path)[0] in (LOOK, READ, WRITE, DEFINE, DROP)
        ]
        self.statuses = {
            route: self.send(self.root, "root", True, *route).status_code for route in self.routes
        }

    def person(self, name):
        rights = KINDS[name].rights
        if name.startswith("oidc:"):
            return self.staff.bearer(self.provider.token(name.removeprefix("oidc:"), *rights["groups"]))
        return self.staff.hire(name, **rights) if rights else self.staff.bearer("")

    def workspace_for(self, name, owns, collection, reads):
        """Root has read and written in it. For a GET, every collection is in it, and clashes."""
        opened = self.root.post("/workspaces", {"name": "w", "reviewers": ["*"]}, 201)["id"]
        path = f"/workspaces/{opened}"
        for one in COLLECTIONS if reads else [collection]:
            new = insert(one, point(10.5, 60.5, surface=COLLECTIONS[one]))
            self.root.post(f"{path}/transactions", {"writes": [new]})
            if reads:
                self.root.get(f"{path}/collections/{one}/items")
                self.root.commit(new)
        if owns:
            self.root.call("PATCH", path, 200, json={"owner": name})
        return opened

    def send(self, person, name, owns, method, path, collection):
        _, query, body = rule_of(method, path)
        values = {**FIXED, "collectionId": collection, "snapshotId": NOTHING}
        wanted = set(re.findall(r"\{(\w+)\}", f"{path} {query} {body}"))
        if wanted & {"featureId", "commitId", "since"}:
            values["since"] = self.root.search(collection, limit=1)["snapshot"]
            made = self.root.commit(insert(collection, point(10.5, 60.5, surface=COLLECTIONS[collection])))
            values |= {"featureId": made["ids"][0], "commitId": made["commit"]}
        if "workspaceId" in wanted:
            values["workspaceId"] = self.workspace_for(name, owns, collection, method == "GET")
        if "snapshotId" in wanted:
            values["snapshotId"] = person.call("POST", "/snapshots", None, json={}).json().get("id", NOTHING)
        url, key = filled(f"{path}?{query}", values), {"Idempotency-Key": uuid.uuid4().hex}
        reply = person.call(method, url, None, json=filled(body, values), headers=key if body else {})
        if "workspaceId" in wanted:
            self.root.call("DELETE", filled(WORKSPACE, values), None)
        if (method, path) == ("DELETE", ONE) and reply.ok:
            self.root.collection(id=collection)
        return reply


@pytest.fixture(scope="module")
def trial(make_module_cluster, tmp_path_factory):
    with running_provider(tmp_path_factory.mktemp("provider")) as provider:
        yield Trial(Staff(make_module_cluster(nodes=1, tls=True)), provider)


def test_the_requests_reach_their_routes(trial):
    """So that the other test compares real answers."""
    assert {f"{method} {path}" for method, path, _ in trial.routes} > set(ROUTES)
    for (method, path, _), status in trial.statuses.items():
        is_for_nothing = re.search("^/cluster/|^/issuer|approval|rebase|dependencyId|^/collections$", path)
        assert status < 300 or (is_for_nothing and status not in (401, 403)), (method, path, status)


@pytest.mark.parametrize("name", KINDS)
def test_every_route(trial, name):
    kind, person, wrong = KINDS[name], trial.person(name), []
    for route in trial.routes:
        method, path, collection = route
        reply = trial.send(person, name, EDITOR in kind.beyond, *route)
        if kind.may(rule_of(method, path)[0], collection, path.startswith(WORKSPACE)):
            right = {trial.statuses[route]}
        elif name == "anonymous":
            right = {401}
        else:
            right = {403} if collection in kind.reads else {403, 404}
        # A refusal may repeat the name that the request gave.
        told = "bunkers" not in reply.request.url + str(reply.request.body) and "bunkers" in reply.text
        if reply.status_code not in right or (
            "bunkers" not in kind.reads and (told or "concrete" in reply.text)
        ):
            wrong.append(f"{method} {path} on {collection}: {reply.status_code}, {right}: {reply.text[:300]}")
    assert not wrong, "\n".join(wrong)
