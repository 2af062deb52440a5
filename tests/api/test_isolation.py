"""Plays the scripts in isolation/ against a real cluster. isolation/README.md describes their language."""

import random
import re
from pathlib import Path

import pytest
from cluster import wait_until
from service import Service, insert, line, next_link, point

SCRIPTS = Path(__file__).parents[1] / "isolation"
QUADRANTS = [f"{quarter << 60:016x}" for quarter in (1, 2, 3)]
STEPS = []


def step(pattern):
    def register(action):
        STEPS.append((re.compile(pattern), action))
        return action

    return register


def parse_properties(text):
    pairs = (pair.split("=") for pair in (text or "").split())
    return {name: int(value) if value.isdigit() else value for name, value in pairs}


class World:
    """One run's collections and features. Its coordinates are shifted by `offset` degrees."""

    def __init__(self, cluster, ids, offset, long_edits):
        self.cluster, self.id_kind, self.offset, self.long_edits = cluster, ids, offset, long_edits
        self.live = Service(cluster.url)
        self.collections, self.features, self.names, self.actors = {}, {}, {}, {}
        self.random = random.Random(1)

    def collection(self, name):
        if name not in self.collections:
            self.collections[name] = self.live.collection(ids=self.id_kind)
        return self.collections[name]

    def numbers(self, text):
        return [float(number) + self.offset for number in text.split(",")]

    def shape(self, text):
        vertices = [self.numbers(vertex) for vertex in text.split(";")]
        return line(*vertices) if len(vertices) > 1 else point(*vertices[0])

    def remember(self, name, collection, feature_id):
        self.features[name] = {"collection": collection, "id": feature_id}
        self.names[collection, feature_id] = name

    def clashes(self, conflicts):
        return " ".join(sorted(f"{self.names[c['collection'], c['id']]}:{c['change']}" for c in conflicts))

    def scatter(self, collection, count, box, hole=None):
        features = []
        while len(features) < count:
            x, y = self.random.uniform(box[0], box[2]), self.random.uniform(box[1], box[3])
            if not (hole and hole[0] <= x <= hole[2] and hole[1] <= y <= hole[3]):
                features.append({**point(x, y), "id": self.random.getrandbits(50)})
        for first in range(0, count, 100):
            self.live.add(collection, *features[first : first + 100])

    def play(self, action):
        name, _, rest = action.partition(" ")
        if name not in self.actors or name == "anyone":
            self.actors[name] = Actor(
                self, self.cluster.nodes[len(self.actors) % len(self.cluster.nodes)].url
            )
            if self.long_edits and name != "anyone":
                self.actors[name].open(None)
        for pattern, act in STEPS:
            if found := pattern.fullmatch(rest):
                return act(self.actors[name], *found.groups()) or ""
        raise AssertionError("no such step")


class Actor:
    """Collects receipts and writes until it commits, or sends them to its workspace at once."""

    def __init__(self, world, url):
        self.world = world
        self.service = Service(url, token=True)
        self.in_workspace = False
        self.receipts, self.writes, self.inserted = [], [], {}
        self.up_to = None

    def outcome(self, reply):
        if reply.status_code == 409:
            return f"refused {self.world.clashes(reply.json()['conflicts'])}"
        assert reply.status_code == 200, reply.text
        return "ok"

    def send(self):
        body = {"reads": [] if self.in_workspace else self.receipts, "writes": self.writes}
        reply = self.service.call("POST", "/transactions", None, json=body)
        if reply.ok:
            for index, name in self.inserted.items():
                self.world.remember(name, self.writes[index]["collection"], reply.json()["ids"][index])
        self.receipts, self.writes, self.inserted = [], [], {}
        return self.outcome(reply)

    def write(self, write):
        self.writes.append(write)
        if self.in_workspace or self is self.world.actors.get("anyone"):
            assert self.send() == "ok"

    @step(r"searches (\w+)(?: in (\S+))?(?: where (.+?))?(?: reading (\S+))?(?: first (\d+))?( untracked)?")
    def search(self, collection, box, condition, fields, limit, untracked):
        page = self.service.search(
            self.world.collection(collection),
            bbox=box and ",".join(map(str, self.world.numbers(box))),
            filter=condition,
            properties="" if fields == "geometry" else fields,
            limit=limit or 10000,
            track=untracked and "false",
        )
        if not untracked:
            self.receipts.append(page["receipt"])
        names = (
            self.world.names[self.world.collection(collection), found["id"]] for found in page["features"]
        )
        return " ".join(sorted(names)) + (" ..." if next_link(page) else "") or "nothing"

    @step(r"gets (\w+)")
    def get(self, name):
        reply = self.service.call(
            "GET", "/collections/{collection}/items/{id}".format(**self.world.features[name]), None
        )
        self.receipts.append(reply.headers["Varde-Receipt"])
        if reply.status_code == 404:
            return "nothing"
        return (
            " ".join(f"{key}={value}" for key, value in sorted(reply.json()["properties"].items())) or "found"
        )

    @step(r"adds (\w+) to (\w+) at (\S+)(?: with (.+))?")
    def add(self, name, collection, shape, properties):
        new = {**self.world.shape(shape), "id": name, "properties": parse_properties(properties)}
        self.inserted[len(self.writes)] = name
        self.write(insert(self.world.collection(collection), new))

    @step(r"sets (\w+) (.+)")
    def set(self, name, properties):
        self.write(
            {
                "op": "update",
                **self.world.features[name],
                "patch": {"properties": parse_properties(properties)},
            }
        )

    @step(r"moves (\w+) to (\S+)")
    def move(self, name, shape):
        patch = {"geometry": self.world.shape(shape)["geometry"]}
        self.write({"op": "update", **self.world.features[name], "patch": patch})

    @step(r"deletes (\w+)")
    def delete(self, name):
        self.write({"op": "delete", **self.world.features[name]})

    @step(r"commits")
    def commit(self):
        return self.outcome(self.service.call("POST", "/commit", None)) if self.in_workspace else self.send()

    @step(r"crowds (\d+) (\w+) around (\S+)")
    def crowd(self, count, collection, box):
        hole = self.world.numbers(box)
        around = [hole[0] - 1, hole[1] - 1, hole[2] + 1, hole[3] + 1]
        self.world.scatter(self.world.collection(collection), int(count), around, hole)

    @step(r"splits the shards under (\S+)")
    def split(self, box):
        def cuts():
            return {shard["keys"][0] for shard in self.world.cluster.status()["shards"] if shard["bbox"]}

        before = cuts()
        corners = self.world.numbers(box)

        def filled_until_split():
            self.world.scatter(self.world.collection("filler"), 200, corners)
            return cuts() - before

        wait_until(filled_until_split)

    @step(r"opens a workspace(?: tracking (.+))?")
    def open(self, policy):
        track = {key: value.split(",") for key, value in parse_properties(policy).items()}
        if "collections" in track:
            track["collections"] = [self.world.collection(name) for name in track["collections"]]
        if "area" in track:
            track["area"] = self.world.numbers(",".join(track["area"]))
        self.service = self.service.workspace(track=track)
        self.in_workspace = True

    @step(r"lists clashes")
    def list_clashes(self):
        listing = self.service.get("/conflicts")
        self.up_to = listing["upTo"]
        return self.world.clashes(listing["conflicts"]) or "nothing"

    @step(r"rebases(?: keeping (.+))?")
    def rebase(self, answers):
        keep = parse_properties(answers)
        body = {"upTo": self.up_to, "others": keep.pop("others", None)}
        body["resolve"] = [{**self.world.features[name], "keep": side} for name, side in keep.items()]
        return self.outcome(self.service.call("POST", "/rebase", None, json=body))

    @step(r"drops the dependencies")
    def drop_dependencies(self):
        self.service.call("DELETE", "/dependencies", 204)


def run(cluster, script, ids, shards, long_edits=False):
    if shards == "four":
        Service(cluster.url).call("POST", "/cluster/splits", 204, json={"keys": QUADRANTS})
    world = World(cluster, ids, 0 if shards == "four" else 40, long_edits)
    for number, text in enumerate(script.read_text().splitlines(), 1):
        action, _, expected = (part.strip() for part in text.partition("#")[0].partition("->"))
        if action:
            assert world.play(action) == expected, f"{script.name}:{number}: {action}"


def scripts(folder):
    return pytest.mark.parametrize(
        "script", sorted((SCRIPTS / folder).glob("*.txt")), ids=lambda path: path.stem
    )


@pytest.mark.parametrize("shards", ["one", "four"])
@pytest.mark.parametrize("ids", ["server", "client"])
class TestScripts:
    @scripts("any")
    def test_as_short_transactions(self, cluster, script, ids, shards):
        run(cluster, script, ids, shards)

    @scripts("any")
    def test_as_workspaces(self, cluster, script, ids, shards):
        run(cluster, script, ids, shards, long_edits=True)

    @scripts("workspace")
    def test_workspace_against_fixes(self, cluster, script, ids, shards):
        run(cluster, script, ids, shards)
