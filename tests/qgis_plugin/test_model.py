"""Seeded edits of two layers beside a colleague's, with lost replies and killed nodes, against a model.

The model knows features by their names, and nothing of the plugin. For more seeds: VARDE_SEEDS="$(seq 100)".
For longer ones: VARDE_ROUNDS=200.
"""

import copy
import itertools
import os
import random
import sys
import threading
from collections import Counter
from contextlib import contextmanager

from relay import LOSE
from service import Service

from qgis_plugin.desk import answer, panel, press, workspace
from qgis_plugin.editing import draw, set_value, split
from qgis_plugin.roads import Roads, X, Y, behind_relay, road, shape

FIELDS = ("limit", "lanes")
ROUNDS = int(os.environ.get("VARDE_ROUNDS", 40))
GONE = None


def applied(intent, truth):
    """An intent gives each name GONE, or the values that the user set, and for a piece what it is `of`."""
    result = copy.deepcopy(truth)
    for name, wish in intent.items():
        if wish is GONE:
            result.pop(name, None)
        else:
            inherited = truth.get(wish.get("of", name), dict.fromkeys(FIELDS))
            result[name] = inherited | {key: value for key, value in wish.items() if key != "of"}
    return result


def differences(one, other):
    return {
        name: (one.get(name), other.get(name)) for name in one | other if one.get(name) != other.get(name)
    }


class Run:
    def __init__(self, cluster, seed, collections, layers, relay):
        self.cluster, self.collections, self.layers, self.relay = cluster, collections, layers, relay
        self.random, self.numbers = random.Random(seed), itertools.count(1000)
        self.counts = Counter()
        self.truth = self.stored()
        self.begin()

    def note(self, kind, *details):
        """For the log that a failure shows."""
        self.counts[kind] += 1
        print(kind, *details, file=sys.__stderr__, flush=True)

    def begin(self):
        self.intent, self.undos = {}, []
        self.theirs = set()  # What the colleague has changed since: names with their fields.
        self.in_doubt = set()  # The names in saves that went unanswered.
        self.landed = None  # The map, if one of those has arrived.
        for layer in self.layers:
            assert layer.isEditable() or layer.startEditing()
            layer.reload()
        assert not differences(self.shown(), self.truth), differences(self.shown(), self.truth)

    def stored(self):
        rows = [row for one in self.collections for row in one.stored(*FIELDS, workspace=workspace())]
        assert len({row[0] for row in rows}) == len(rows), "a feature is stored twice"
        return {name: dict(zip((*FIELDS, "shape"), rest, strict=True)) for name, *rest in rows}

    def features(self, layer):
        return sorted(layer.getFeatures(), key=lambda one: one["name"])

    def shown(self):
        return {
            one["name"]: {name: one.attributeMap()[name] or None for name in FIELDS}
            | {"shape": [(at.x() - X, at.y() - Y) for at in one.geometry().asPolyline()]}
            for layer in self.layers
            for one in self.features(layer)
        }

    def new_shape(self):
        y = 20 * next(self.numbers)
        return [(0, y), (4096, y)]

    def user_edits(self):
        place = self.random.randrange(2)
        layer = self.layers[place]
        features = self.features(layer)
        kind = (
            self.random.choice(["set", "set", "move", "add", "delete", "split", "undo"])
            if features[3:]
            else "add"
        )
        if kind == "undo":
            if self.undos:
                undone, self.intent = self.undos.pop()
                undone.undoStack().undo()
                self.note(kind)
                if self.in_doubt and not any(one.isModified() for one in self.layers):
                    self.truth = self.landed or self.truth
                    self.begin()
            return
        self.undos.append((layer, copy.deepcopy(self.intent)))
        layer.beginEditCommand(kind)
        new, feature = f"{place}-{next(self.numbers)}", self.random.choice(features or [None])
        name = feature and feature["name"]
        if kind == "add":
            self.intent[new] = {"shape": self.new_shape(), "limit": next(self.numbers)}
            draw(layer, shape(*self.intent[new]["shape"]), name=new, limit=self.intent[new]["limit"])
        elif kind == "delete":
            layer.deleteFeature(feature.id())
            self.intent[name] = GONE
        elif kind == "set":
            value = {self.random.choice(FIELDS): next(self.numbers)}
            set_value(layer, feature.id(), **value)
            self.intent.setdefault(name, {}).update(value)
        elif kind == "move":
            vertices = self.intent.setdefault(name, {})["shape"] = self.new_shape()
            layer.changeGeometry(feature.id(), shape(*vertices))
        else:
            (west, y), (east, _) = self.shown()[name]["shape"]
            before = set(layer.editBuffer().addedFeatures())
            layer.selectByIds([feature.id()])
            split(layer, (west + east) / 2, y)
            layer.removeSelection()
            [piece] = set(layer.editBuffer().addedFeatures()) - before
            set_value(layer, piece, name=new)
            shown, wish = self.shown(), self.intent.setdefault(name, {})
            self.intent[new] = (
                {"of": name} if name in self.truth or (name, "shape") in self.theirs else {}
            ) | wish
            wish["shape"], self.intent[new]["shape"] = shown[name]["shape"], shown[new]["shape"]
        layer.endEditCommand()
        self.note(kind, name, new)

    def colleague_edits(self):
        """Mostly what the user is editing, but nothing whose fate is unknown."""
        place = self.random.randrange(2)
        collection = self.collections[place]
        ids = {one["properties"]["name"]: one["id"] for one in collection.features(workspace())}
        names = sorted(set(ids) & set(self.truth) - self.in_doubt)
        if not names:
            return
        name = self.random.choice([one for one in names if one in self.intent] * 12 + names)
        key = self.random.choice([*FIELDS, *FIELDS, "shape"])
        value = self.truth[name][key] = self.new_shape() if key == "shape" else next(self.numbers)
        patch = {"geometry": road(*value)["geometry"]} if key == "shape" else {"properties": {key: value}}
        collection.commit({"op": "update", "id": ids[name], "patch": patch}, workspace=workspace())
        self.theirs.add((name, key))
        self.note("colleague", name, key, value)
        if self.landed:
            self.landed[name][key] = value
        if self.random.random() < 0.4:
            self.layers[place].dataProvider().refresh(begins_round=False)  # As when the news comes.
            self.shown()

    def contested(self):
        return {
            name
            for name, key in self.theirs
            for own, wish in self.intent.items()
            if (own == name and (wish is GONE or key in wish or key == "shape"))
            or (wish is not GONE and wish.get("of") == name and key in wish)
        }

    @contextmanager
    def fault(self):
        kind = self.random.choice(["none"] * 6 + ["lose one", "lose all", "lose all", "refuse", "kill"])
        if kind == "kill" and self.counts[kind] >= 2:
            kind = "none"
        self.note(kind)
        self.relay.script = [LOSE] * (kind == "lose one")
        self.relay.otherwise = {"lose all": LOSE, "refuse": 503}.get(kind)
        victim = self.random.choice(self.cluster.nodes[1:])
        killer = threading.Timer(self.random.uniform(0, 0.03), self.kill, [victim])
        if kind == "kill":  # It dies about while it has the save.
            self.relay.node = victim.url
            killer.start()
        yield kind
        if kind == "kill":
            killer.join()
        self.relay.script, self.relay.otherwise, self.relay.node = [], None, self.cluster.nodes[0].url
        if not victim.alive:
            self.cluster.up()

    def kill(self, node):
        node.kill()
        self.relay.node = self.cluster.nodes[0].url

    def user_saves(self):
        if not (modified := [one for one in self.layers if one.isModified()]):
            return
        layer = max(modified, key=lambda one: bool(one.editBuffer().allAddedOrEditedFeatures()))
        whole, before, contested = (
            applied(self.intent, self.truth),
            self.landed or self.truth,
            self.contested(),
        )
        with self.fault() as fault:
            layer.commitChanges(False)
            is_saved = not any(one.isModified() for one in self.layers)
            findings = [] if is_saved else panel().refused.findings
            if findings:
                assert self.theirs, "it was refused although nobody raced it"
                asked = {
                    side["properties"].get("name") for one in findings for side in one.sides.values() if side
                }
                assert self.in_doubt or asked - {None} <= contested
                assert self.stored() == before
                for _ in range(3):  # A colleague's feature may also touch what was drawn.
                    if panel().refused.findings:
                        answer(panel().refused, *["Keep mine"] * len(panel().refused.findings))
                        press("Save again")
                is_saved = not any(one.isModified() for one in self.layers)
                self.note("clash")
            elif is_saved and not self.in_doubt:
                assert not contested, "a colleague's edit was overwritten unasked"
        now = self.stored()
        if is_saved:
            assert now == whole, differences(now, whole)
            self.note("saved after a doubt" if self.landed else "saved")
            self.truth = now
            self.begin()
        else:
            assert fault in ("lose all", "refuse"), layer.commitErrors()
            assert now in (before, whole)
            self.in_doubt |= set(self.intent)
            self.landed = now if now != self.truth else None

    def end(self):
        pass

    def user_discards(self):
        self.note("discard")
        for layer in self.layers:
            layer.rollBack(False)
        self.truth = self.landed or self.truth
        assert self.stored() == self.truth
        self.begin()


def play(kind, cluster, seed):
    live = Service(cluster.nodes[0].url)
    collections = [
        Roads(
            live,
            *(road((0, y), (4096, y), name=f"{place}-{y}", limit=50, lanes=1) for y in range(0, 160, 20)),
        )
        for place in range(2)
    ]
    with behind_relay(collections[0]) as (relay, layer):
        layers = [layer, collections[1].layer(relay.url)]
        if seed % 2 == 0:
            press("New…", "The model's")
        run = kind(cluster, seed, collections, layers, relay)
        for _ in range(ROUNDS):
            for _ in range(run.random.randint(2, 8)):
                run.user_edits() if run.random.random() < 0.6 else run.colleague_edits()
            run.user_saves() if run.random.random() < 0.9 else run.user_discards()
        print(seed, dict(run.counts), file=sys.__stderr__, flush=True)
        assert run.counts["saved"] >= 5 and run.counts["clash"]
        run.end()


def test_saves_follow_the_model(cluster, seed):
    play(Run, cluster, seed)
