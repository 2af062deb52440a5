"""Every route of the OpenAPI document at its documented limits, from several clients at once.

Each request is answered or cleanly refused in time, the node stays under a cap on memory, and a bystander's
requests all succeed. A new kind of body needs a line in bodies(), and a new parameter one in parameters().
"""

import json
import math
import re
import time
import uuid

from bystander import at_once, bystander, count_only_what_is_held, forget_peak, peak_mb
from service import feature, insert, point, update
from staff import Staff

CLIENTS = 3
# --memory, the bodies on their way in, what the store copies, and the one request that may pass the budget.
CAP_MB = 256 + 128 + 150 + 650
CAP_SECONDS = 30  # Ten for the node, and the rest to send it all on a crowded machine.
BODY_BYTES, FILTER_BYTES, JSON_MARKS = 64 << 20, 256 << 10, 12_000_000
NOTHING = "00000000000000ab"
WORKSPACE = "/workspaces/{workspaceId}"
TEXT = "ab" * 8_000_000
# These name nothing that exists, or have nothing that they could carry out.
FOR_NOTHING = re.compile(r"^/cluster/.*(\{|archive|restores|nodes$)|^/issuer|approval|^/(accounts|groups)/")


def encoded(body):
    return json.dumps(body, separators=(",", ":")).encode()


def joined(terms, glue, size):
    return glue.join(terms)[:size].rpartition(glue)[0]


def most_vertices():
    turns = (2 * math.pi * i / 1_999_999 for i in [*range(1_999_999), 0])
    ring = ",".join(f"[{10 + math.cos(a):.7f},{60 + math.sin(a) / 2:.7f}]" for a in turns)
    return encoded(feature({"type": "Polygon", "coordinates": [["RING"]]})).replace(b'"RING"', ring.encode())


def names(count, length):
    return [str(number).ljust(length, "n") for number in range(count)]


class World:
    """A full page of points and the longest text, and a workspace that clashes over them."""

    def __init__(self, cluster):
        self.cluster, self.staff = cluster, Staff(cluster)
        root = self.root = self.staff.root
        root.collection(id="large")
        root.collection(id="scratch")
        self.filter = joined((f"v={v}" for v in range(30_000)), " OR ", FILTER_BYTES)
        self.since = root.search("large")["snapshot"]
        made = root.commit(insert("large", point(10, 60, v=0, text=TEXT)))
        self.huge, self.commit = made["ids"][0], made["commit"]
        self.points = root.add("large", *(point(10 + i / 1e4, 60.1, v=i) for i in range(9_999)))
        self.edit = self.clashing_workspace(2)
        self.polygon = most_vertices()
        # As large as a body may be, and with as much JSON.
        zeros = b"0," * (JSON_MARKS - 100)
        self.junk = b'{"name":[' + zeros + b'"' + b"a" * (BODY_BYTES - len(zeros) - 20) + b'"]}'

    def clashing_workspace(self, value):
        edit = self.root.workspace()
        edit.search("large", filter=self.filter, limit=1, bbox="10.5,60,11,61")
        changed = [self.huge, *self.points]
        edit.commit(*(update("large", one, w=value) for one in changed))
        self.root.commit(*(update("large", one, w=-value) for one in changed))
        return edit

    def parameters(self):
        unlimited = """cursor snapshot track bbox-crs filter-crs filter-lang datetime near near-crs etags
            until net have triedAfter withdraw pick batch profile confirm cluster preview"""
        return dict.fromkeys(unlimited.split()) | {
            "bbox": "-180,-90,180,90",
            "limit": 10_000,
            "filter": self.filter,
            "properties": joined(["text", *(f"p{i}" for i in range(70_000))], ",", 400_000),
            "crs": "EPSG:3857",
            "collections": "large",
            "since": self.since,
        }

    def bodies(self, kind, edit):
        """One for each client."""
        grants = {"role": "reader", "collections": names(120, 128)}
        description = {"description": "d" * 60_000}
        base, mine = {"properties": {"s": None}}, {"type": "Feature", "properties": {"s": 1}}
        makers = {
            "Feature": lambda: self.polygon,
            "Patch": lambda: {"properties": {"text": TEXT.upper()}},
            "Transaction": lambda: {"writes": [insert("scratch", point(20, 60, list=[0] * 3_900_000))] * 3},
            "OfflineEdits": lambda: {
                "edits": [
                    {"collection": "large", "id": one, "base": base, "mine": mine}
                    for one in [self.huge, *self.points]
                ]
            },
            "Description": lambda: description,
            "Collection": lambda: {"id": uuid.uuid4().hex * 4, **description},
            "NewWorkspace": lambda: {"name": "w", "track": {"fields": names(4096, 31)}},
            "Rebase": lambda: {"upTo": edit.get("/conflicts", limit=1)["upTo"], "others": "mine"},
            "Splits": lambda: {"keys": [f"{(512 + i) << 52:016x}" for i in range(16)]},
            "Sharing": lambda: {"reviewers": ["*"]},
            "Account": lambda: grants,
            "Group": lambda: grants,
        }
        plain = "Revert Pin Renewal Approval Message Settings Override Archive Undeletion Issuer binary"
        makers |= dict.fromkeys(plain.split(), dict)
        assert kind in makers, f"say what the largest {kind} is"
        body = makers[kind]()
        return body if isinstance(body, bytes) else encoded(body)

    def place(self, method, path):
        """Its URL, and its workspace. A change gets things of its own."""
        reads = method == "GET"
        values = dict.fromkeys(["tileMatrix", "tileRow", "tileCol"], "0") | {
            "collectionId": "large",
            "featureId": self.huge,
            "commitId": self.commit,
            "file": "main.js",
            "nodeId": "99",
            "number": "9999",
        }
        edit = self.edit
        if not reads and path.startswith(WORKSPACE):
            is_for_clashes = path.endswith(("/rebase", "/commit")) and method == "POST"
            edit = self.clashing_workspace(time.monotonic()) if is_for_clashes else None
        if not reads and "{collectionId}" in path:
            values["collectionId"] = self.root.collection()
        if not reads and "{featureId}" in path:
            [values["featureId"]] = self.root.add(values["collectionId"], point(10, 60, text=TEXT))
        if path.startswith(WORKSPACE):
            edit = edit or self.root.workspace()
            values["workspaceId"] = edit.id
        if "{dependencyId}" in path:
            edit.search("scratch", filter=self.filter, limit=1)
            values["dependencyId"] = edit.get("/dependencies")["dependencies"][0]["id"]
        if "{snapshotId}" in path:
            values["snapshotId"] = self.root.post("/snapshots", {}, 201)["id"]
        return re.sub(r"\{(\w+)\}", lambda name: values.get(name[1], NOTHING), path), edit

    def send(self, method, url, query, body, clients=CLIENTS):
        """The statuses. Whoever is refused for overload tries again, and gets its turn."""

        def one(_):
            person = self.staff.bearer(self.root.secret)
            headers = {"Content-Type": "application/json", "Accept-Encoding": "identity"}
            if url.endswith("/sync") and body:
                headers["Idempotency-Key"] = uuid.uuid4().hex
            for _ in range(CAP_SECONDS):
                began = time.monotonic()
                reply = person.call(method, url, None, params=query, data=body, headers=headers)
                assert time.monotonic() - began < CAP_SECONDS
                assert reply.status_code < 500, reply.text
                if reply.status_code != 429:
                    return reply.status_code
                time.sleep(1)
            raise AssertionError(reply.text)

        forget_peak(self.cluster)
        statuses = at_once(clients, one)
        assert peak_mb(self.cluster) < CAP_MB, f"{method} {url}"
        return statuses


def kind_of_body(operation):
    content = next(iter(operation["requestBody"]["content"].values()))
    return content.get("schema", {}).get("$ref", "binary").rpartition("/")[2]


def test_every_route_at_its_limits(make_cluster, monkeypatch):
    count_only_what_is_held(monkeypatch)
    world = World(make_cluster(nodes=1, threads=2, memory="256MB", tls=True))
    document, values = world.root.get("/api"), world.parameters()
    routes = [
        (method.upper(), path, one) for path, all in document["paths"].items() for method, one in all.items()
    ]
    tried = set()
    with bystander(world.staff.kari):
        for method, path, operation in sorted(routes, key=lambda route: route[0] != "GET"):
            given = [
                document["components"]["parameters"][one["$ref"].rpartition("/")[2]]
                for one in operation["parameters"]
            ]
            query = {one["name"]: values[one["name"]] for one in given if one["in"] == "query"}
            url, edit = world.place(method, path)
            body = None
            if "requestBody" in operation:
                kind = kind_of_body(operation)
                if kind not in tried:
                    assert world.send(method, url, {}, world.junk, clients=1)[0] in (400, 404, 413), path
                tried.add(kind)
                body = world.bodies(kind, edit)
            statuses = world.send(method, url, query if method == "GET" else {}, body)
            wanted = [409] if path.endswith("/commit") else range(200, 300)
            assert min(statuses) in wanted or FOR_NOTHING.search(path), (method, path, statuses)
