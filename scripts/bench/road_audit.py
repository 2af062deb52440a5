"""Replays the commits of road_race.py, and says what each has broken.

It knows ground, not features. A junction moves only within its metre of northing, so that and its easting
name it. A stretch lies between two vertices, and has the speed of whatever road covers it.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any

Vertex = Sequence[float]
Node = tuple[float, int]
Stretch = frozenset[Node]
Transition = tuple[int, int]  # From one speed to another.
OVERRULES, UNDOES = "mine", "undoes "  # Messages of commits.


def node_of(vertex: Vertex) -> Node:
    return vertex[0], math.floor(vertex[1])


@dataclass(frozen=True)
class Road:
    id: Any
    path: list[Vertex]
    values: dict[str, Any]

    @property
    def speed(self) -> int:
        return int(self.values["speed"])

    @property
    def ends(self) -> list[Vertex]:
        return [self.path[0], self.path[-1]]

    @property
    def stretches(self) -> list[Stretch]:
        return [frozenset(pair) for pair in pairwise(map(node_of, self.path))]


@dataclass
class Intents:
    """What editors have drawn, whether or not it has landed."""

    fixes: dict[int, list[Stretch]] = field(default_factory=dict)  # By their speeds, which are all new.
    # The pieces on which an editor has answered "theirs", after an earlier merge had spread their fix there.
    given_up: set[tuple[Stretch, int]] = field(default_factory=set)
    # Those that a merge has listed in no piece, since they had been deleted by then.
    dropped: set[tuple[Stretch, int]] = field(default_factory=set)
    landed: set[int] = field(default_factory=set)  # The fixes whose editors were told so.
    absorbed: set[tuple[Stretch, int, int]] = field(default_factory=set)  # By joins, with their speeds.
    deleted: dict[Stretch, set[Stretch]] = field(default_factory=dict)  # With all that the editor saw.
    snapped: dict[Stretch, Node] = field(default_factory=dict)  # New roads, and where they begin.


class Audit:
    def __init__(self, roads: Iterable[Road], signs: dict[Any, str], intents: Intents) -> None:
        self.intents, self.signs = intents, signs  # A sign has its road's UUID.
        self.roads: dict[Any, Road] = {}
        self.cover: dict[Stretch, list[Road]] = defaultdict(list)
        self.ends: dict[Node, list[tuple[Road, float]]] = defaultdict(list)
        self.uuids: Counter[str] = Counter()
        self.transitions: dict[str, set[Transition]] = defaultdict(set)  # By timestamp.
        self.speeds: set[int] = set()
        self.restored: set[Stretch] = set()  # By reverts, when no road had them.
        self.former_roads: set[tuple[Any, str]] = set()  # Of signs.
        self.given_up = 0  # The fixes that have landed without such pieces.
        self.stories: dict[Stretch, list[str]] = defaultdict(list)
        for road in roads:
            self.put(road.id, road)
        self.doubled = {stretch for stretch, roads in self.cover.items() if len(roads) > 1}

    def put(self, id: Any, road: Road | None) -> None:
        if old := self.roads.pop(id, None):
            self.uuids[old.values["uuid"]] -= 1
            for stretch in old.stretches:
                self.cover[stretch].remove(old)
            for end in old.ends:
                self.ends[node_of(end)].remove((old, end[1]))
        if road:
            self.roads[id] = road
            self.uuids[road.values["uuid"]] += 1
            for stretch in road.stretches:
                self.cover[stretch].append(road)
            for end in road.ends:
                self.ends[node_of(end)].append((road, end[1]))

    def apply(
        self, commit: str, message: str, roads: dict[Any, Road | None], signs: dict[Any, str | None]
    ) -> list[str]:
        old = [self.roads[id] for id in roads if id in self.roads]
        new = [road for road in roads.values() if road]
        for id, road in roads.items():
            self.put(id, road)
        for road in new:
            for stretch in road.stretches:
                self.stories[stretch].append(f"{commit} {message}: {road.id} {road.speed} {road.ends}")
        before, after = ({one: road.speed for road in side for one in road.stretches} for side in (old, new))
        faults = [
            *self.junction_faults(
                old + new, before.keys() - after.keys(), after.keys() - before.keys(), message
            ),
            *self.ground_faults(commit, message, before, after),
            *self.sign_faults(message, old, new, signs, after),
            *(f"road {road.id} has another's UUID" for road in new if self.uuids[road.values["uuid"]] > 1),
        ]
        return [f"{commit} {message}: {fault}" for fault in faults]

    def lost_fixes(self) -> list[str]:
        """Once all commits have been applied."""
        given_up = {speed for _, speed in self.intents.given_up}
        return [f"the fix {speed} is lost" for speed in self.intents.landed - self.speeds - given_up]

    def junction_faults(
        self, roads: list[Road], lost: set[Stretch], gained: set[Stretch], message: str
    ) -> Iterator[str]:
        junctions = {node_of(end) for road in roads for end in road.ends}
        for node in junctions:
            if len({northing for _, northing in self.ends[node]}) > 1:
                yield f"the junction {node} is torn"
        if UNDOES in message:
            return
        for stretch in gained & self.intents.snapped.keys() if not message else ():
            if len(self.ends[self.intents.snapped[stretch]]) < 2:
                yield f"a new road is loose at {self.intents.snapped[stretch]}"
        for stretch in lost & self.intents.deleted.keys():
            for node in stretch & junctions:  # A road may also end on another's inner vertex.
                left = {one for road, _ in self.ends[node] for one in road.stretches}
                if left and not left & self.intents.deleted[stretch]:
                    yield f"a road that the editor had not seen is detached at {node}"

    def ground_faults(
        self, commit: str, message: str, before: dict[Stretch, int], after: dict[Stretch, int]
    ) -> Iterator[str]:
        for stretch in after.keys() - self.doubled:
            if len(self.cover[stretch]) > 1:
                yield f"{set(stretch)} is doubled"
        for stretch in before.keys() - after.keys() - self.intents.deleted.keys():
            if UNDOES not in message:
                yield f"{set(stretch)} is lost"
        fixes = (set(after.values()) - self.speeds) & self.intents.fixes.keys()
        self.speeds |= fixes
        fixed = {(stretch, speed) for speed in fixes for stretch in self.intents.fixes[speed]}
        self.given_up += len({speed for _, speed in fixed & self.intents.given_up})
        if UNDOES in message:
            self.restored |= after.keys() - before.keys()
        fixed -= self.intents.given_up | {
            one for one in fixed & self.intents.dropped if one[0] in self.restored
        }
        for stretch, speed in fixed:
            if stretch not in self.doubled and any(road.speed != speed for road in self.cover[stretch]):
                yield "\n  ".join([f"the fix {speed} misses {set(stretch)}", *self.stories[stretch][-10:]])
        undone, made = self.transitions[message.removeprefix(UNDOES)], self.transitions[commit]
        for stretch in before.keys() & after.keys() - self.doubled:
            was, now = before[stretch], after[stretch]
            if was == now:
                continue
            made.add((was, now))
            is_meant = (stretch, now) in fixed or (stretch, was, now) in self.intents.absorbed
            if not (is_meant or (now, was) in undone or message == OVERRULES):
                fault = f"{set(stretch)} has gone from the speed {was} to {now}"
                yield "\n  ".join([fault, *self.stories[stretch][-10:]])

    def sign_faults(
        self,
        message: str,
        old: list[Road],
        new: list[Road],
        signs: dict[Any, str | None],
        ground: dict[Stretch, int],
    ) -> Iterator[str]:
        gone = {road.values["uuid"]: road for road in old if self.uuids[road.values["uuid"]] == 0}
        back = {road.values["uuid"] for road in new} - {road.values["uuid"] for road in old}
        for id, uuid in signs.items():
            was = self.signs.pop(id, None)
            if uuid:
                self.signs[id] = uuid
            if was is None or was == uuid:
                continue
            self.former_roads.add((id, was))
            if UNDOES in message or (
                message == OVERRULES and uuid in back and (id, uuid) in self.former_roads
            ):
                continue
            if was not in gone:
                yield f"sign {id} has left a road that is still there"
            elif not uuid and not message and ground.keys() & set(gone[was].stretches):
                yield f"sign {id} is deleted, though its road was joined: {[road.path for road in old]}"
        for id in self.signs if gone else signs.keys() & self.signs.keys():
            if self.uuids[self.signs[id]] == 0:
                yield f"sign {id} is an orphan"
