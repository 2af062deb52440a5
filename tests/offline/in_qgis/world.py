"""A user of QGIS, a colleague on the map, and a model that knows only what each of them did.

Every value that they enter is new, so a field that both have set must clash, and any other must end as its
one author left it. That reaches the pieces of a split too, and a fix that meets a join must clash.
A feature is its properties and its "shape".
"""

import itertools
import json
import random
from collections.abc import Callable
from copy import deepcopy
from pathlib import Path
from typing import Any

import pytest
from cluster import varde
from service import Json, Service, delete, line, update
from tablet import by_name

from ..merging import merge

UNTOUCHED = {
    "code": "0301",
    "share": 1 / 7,
    "lit": True,
    "tags": {"roof": ["red"]},
    "routes": [1, 2],
    "built": "2021-03-04",
    "seen": "2024-03-01T00:30:00",
}


class World:
    """`given` is what the file's edits were made to."""

    def __init__(
        self, make_cluster: Callable[..., Any], live: Service, desk: Callable[..., Any], path: Path, seed: str
    ) -> None:
        self.make_cluster, self.live, self.desk, self.path = make_cluster, live, desk, path
        self.random, self.numbers = random.Random(seed), itertools.count(1)
        self.roads = live.collection()
        self.map: dict[str, Json] = {}
        self.given: dict[str, Json] = {}
        self.file: dict[str, Json] = {}
        self.log: list[Any] = []
        self.is_export = False
        self.drawn: set[float] = set()  # The x of each cut.
        self.sources: dict[str, str] = {}  # Of each piece.
        self.joined: dict[str, str] = {}  # What each feature has gone into.
        self.columns = list("abcd")
        self.frozen: set[str] = set()  # The user edits none of these.
        self.acts = ["edit"] * 3 + ["move", "delete", "copy", "split", "merge"]
        self.acts += ["add_column", "drop_column", "move_column"]
        for _ in range(8):
            self.colleague_adds()

    def fresh(self, start: str = "v") -> str:
        return f"{start}{next(self.numbers)}"

    def colleague_adds(self) -> None:
        name, y = self.fresh("f"), next(self.numbers) / 8
        values = {key: self.fresh() for key in "abcd"} | UNTOUCHED
        shape = [[x / 7, y] for x in (1, 100, 200)]
        self.live.add(self.roads, line(*shape, name=name, **values))
        self.map[name] = values | {"shape": shape}

    def colleague_acts(self) -> None:
        act, name = self.random.choice(["add", "delete", *"abcd"]), self.random.choice(sorted(self.map))
        self.log.append(("colleague", act, name))
        id = by_name(self.live, self.roads)[name]["id"]
        if act == "add" or len(self.map) < 4:
            self.colleague_adds()
        elif act == "delete":
            del self.map[name]
            self.live.commit(delete(self.roads, id))
        else:
            self.map[name][act] = self.fresh()
            self.live.commit(update(self.roads, id, **{act: self.map[name][act]}))

    def do(self, *order: Any) -> Any:
        self.log.append(order)
        return self.desk(str(self.path), *order)

    def user_acts(self) -> None:
        act, names = self.random.choice(self.acts), sorted(self.file.keys() - self.frozen)
        if len(names) < 3:
            return
        name, other = self.random.sample(names, 2)
        row, new, key = self.file[name], self.fresh("n"), self.random.choice(self.columns)
        shape = row["shape"]
        if act == "add_column":
            key = self.fresh("c")
            self.columns.append(key)
        if act in ("edit", "add_column"):
            row[key] = self.fresh()
            self.do(act, name, key, row[key])
        elif act == "move":
            row["shape"] = [[-next(self.numbers) / 8, shape[0][1]], *shape[1:]]
            self.do(act, name, row["shape"][0][0])
        elif act == "delete":
            self.do(act, name)
            del self.file[name]
        elif act == "copy":
            self.do(act, name, new, self.is_export)
            self.file[new] = self.copy_of(row)
        elif act == "split" and len({y for _, y in shape}) == 1 and shape == sorted(shape):
            kept = self.do(act, name, new, self.is_export, (shape[0][0] + shape[1][0]) / 2, shape[0][1])
            is_first = kept[0] == pytest.approx(shape[0])
            cut = kept[-1 if is_first else 0]
            parts = [[shape[0], cut], [cut, *shape[1:]]]
            self.drawn.add(cut[0])
            self.sources[new] = name if name in self.given else self.sources.get(name, name)
            row["shape"], self.file[new] = parts[not is_first], self.copy_of(row) | {"shape": parts[is_first]}
        elif act == "merge":
            self.do(act, name, other)
            row["shape"] = shape + self.file.pop(other)["shape"]
            self.joined[other] = name
        elif act == "drop_column" and len(self.columns) > 2:
            self.do(act, key)
            self.columns.remove(key)
            self.forget_edits(key)
        elif act == "move_column":
            self.do(act, *self.random.sample(self.columns, 2))

    def copy_of(self, row: Json) -> Json:
        return dict(row)

    def forget_edits(self, key: str) -> None:
        for name, row in self.file.items():
            row.pop(key, None)
            if key in self.given.get(name, ()):
                row[key] = self.given[name][key]

    def merged(self, mine_wins: bool) -> tuple[dict[str, Json], set[str]]:
        """What the map must become, and the features that must clash."""
        result, clashes = deepcopy(self.map), set()
        for name in self.given | self.file:
            base, mine, theirs = (side.get(name) for side in (self.given, self.file, self.map))
            if mine == base or (self.is_export and not mine):
                continue
            is_clash, mine = merge(base, mine, theirs)
            if mine and not base:
                mine = mine | self.fixes_for(name)
            if is_clash:
                clashes.add(name)
            result[name] = theirs if is_clash and not mine_wins else deepcopy(mine)
        for gone, name in self.joined.items():
            both = {gone, name}
            if self.is_export or not both <= self.given.keys() & self.map.keys() or gone in self.file:
                continue
            if any(self.map[one] != self.given[one] for one in both):
                clashes = clashes - both | {name}
                result |= {one: deepcopy((self.file if mine_wins else self.map).get(one, {})) for one in both}
        return {name: feature for name, feature in result.items() if feature}, clashes

    def fixes_for(self, piece: str) -> Json:
        """What the colleague has changed in its source, where it still has the old value."""
        source = self.sources.get(piece, piece)
        base, theirs = self.given.get(source, {}), self.map.get(source, {})
        changed = [key for key in "abcd" if key in theirs and theirs[key] != base.get(key)]
        return {key: theirs[key] for key in changed if self.file[piece].get(key) == base.get(key)}

    def play(self) -> None:
        for act, most in ((self.colleague_acts, 4), (self.user_acts, 6)):
            for _ in range(self.random.randrange(most)):
                act()

    def back_up(self) -> Path:
        varde("backup", "--url", self.live.url, folder := self.path.with_name(self.fresh("backup")))
        return folder

    def restore(self, folder: Path) -> None:
        self.log.append("restore")
        self.live = Service(self.make_cluster(nodes=1, restore=True).url)
        varde("restore", "--url", self.live.url, folder)

    def check_map(self) -> None:
        print(self.log)
        found = by_name(self.live, self.roads)
        assert found.keys() == self.map.keys()
        for name, one in found.items():
            self.check_feature(name, one["properties"], one["geometry"]["coordinates"])

    def check_feature(self, name: str, properties: Json, shape: list[list[float]]) -> None:
        meant = dict(self.map[name], name=name)
        assert shape == meant.pop("shape"), name
        assert json.dumps(properties, sort_keys=True) == json.dumps(meant, sort_keys=True), name
