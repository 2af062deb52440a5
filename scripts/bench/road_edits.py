"""The edits of road_race.py, and the ways in which they reach the map."""

import json
import math
import random
import subprocess
import sys
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path

from osgeo import ogr
from road_audit import OVERRULES, UNDOES, Intents, Road, Vertex, node_of
from servers import HERE, Varde

sys.path.insert(0, str(HERE.parent.parent / "clients/python"))
import varde as client  # noqa: E402

CRS, ROADS, SIGNS = "EPSG:3067", "roads", "signs"
KINDS = ("fix", "split", "join", "move", "attach", "delete", "sign")
Box = tuple[float, float, float, float]


@dataclass
class Edit:
    changed: list[Road] = field(default_factory=list)
    added: list[Road] = field(default_factory=list)
    deleted: list[Road] = field(default_factory=list)
    signed: Road | None = None


def line(road: Road) -> dict[str, object]:
    return {"type": "LineString", "coordinates": road.path}


def road_of(feature: client.Feature) -> Road:
    assert feature.geometry
    return Road(feature.id, feature.geometry["coordinates"], feature.properties)


def runs_along(road: Road, other: Road) -> bool:
    """Within 5 cm two lines are the same ground, so a join of the two would be a deletion."""
    own, theirs = (ogr.CreateGeometryFromJson(json.dumps(line(one))) for one in (road, other))
    shared = own.Intersection(theirs.Buffer(0.05))
    return not shared.IsEmpty() and shared.Length() > min(own.Length(), theirs.Length()) / 2


def draw(kind: str, roads: list[Road], box: Box, intents: Intents) -> Edit | None:
    """Only a road with both ends in the box is shown with all that it meets."""
    inside = [one for one in roads if all(box[0] < x < box[2] and box[1] < y < box[3] for x, y in one.ends)]
    if not inside:
        return None
    road = random.choice(inside)
    start = random.choice(road.ends)
    meeting = [one for one in roads if start in one.ends]
    if kind == "fix":
        speed = random.randrange(1000, 2**31)
        intents.fixes[speed] = road.stretches
        return Edit([replace(road, values=road.values | {"speed": speed})])
    if kind == "split":
        uses = Counter(node_of(vertex) for one in roads for vertex in one.path)
        cuts = [at for at in range(1, len(road.path) - 1) if uses[node_of(road.path[at])] == 1]
        if not cuts:
            return None
        cut = random.choice(cuts)
        kept, piece = random.sample([road.path[: cut + 1], road.path[cut:]], 2)
        return Edit([replace(road, path=kept)], [replace(road, path=piece)])
    if kind == "join":
        return join(road, meeting, start, intents)
    if kind == "move":
        aside = [start[0], math.floor(start[1]) + random.random()]

        def moved(path: list[Vertex]) -> list[Vertex]:
            first, last = (aside if end == start else end for end in (path[0], path[-1]))
            return [first, *path[1:-1], last]

        return Edit([replace(one, path=moved(one.path)) for one in meeting])
    if kind == "attach":
        far = [[at + random.uniform(-30, 30) for at in start] for _ in range(2)]
        new = Road(None, [start, *far], {"speed": 30})
        if any(runs_along(new, one) for one in roads):
            return None
        intents.snapped[new.stretches[0]] = node_of(start)
        return Edit(added=[new])
    if kind == "delete":
        for stretch in road.stretches:
            intents.deleted.setdefault(stretch, set()).update(seen for one in roads for seen in one.stretches)
        return Edit(deleted=[road])
    return Edit(signed=road)


def join(road: Road, meeting: list[Road], at: Vertex, intents: Intents) -> Edit | None:
    if len(meeting) != 2 or len({tuple(end) for one in meeting for end in one.ends}) != 3:
        return None
    [other] = [one for one in meeting if one is not road]
    first, second = (one.path if one.path[0] == at else one.path[::-1] for one in (road, other))
    if first[0] == first[-1] or second[0] == second[-1]:
        return None
    intents.absorbed.update((stretch, other.speed, road.speed) for stretch in other.stretches)
    return Edit([replace(road, path=first[:0:-1] + second)], deleted=[other])


@dataclass
class Editor:
    """Each way gives the outcome of one edit. `pause` comes between looking and sending."""

    cluster: Varde
    db: client.Client
    folder: Path
    intents: Intents
    pause: Callable[[], None]
    commits: deque[str]  # Recent ones, of all editors.
    fixes: list[int] = field(default_factory=list)  # Those that it has drawn.

    def draw(self, kind: str, roads: list[Road], box: Box) -> Edit | None:
        edit = draw(kind, roads, box, self.intents)
        if edit and kind == "fix":
            self.fixes.append(edit.changed[0].speed)
        return edit

    def write(self, transaction: client.Transaction, roads: list[Road], edit: Edit) -> None:
        for road in edit.changed:
            if any(one.id == road.id and one.path == road.path for one in roads):
                transaction.update(ROADS, road.id, {"speed": road.speed})
            else:
                transaction.update(ROADS, road.id, geometry=line(road))
        for road in edit.added:
            transaction.insert(ROADS, line(road), road.values)
        for road in edit.deleted:
            transaction.delete(ROADS, road.id)
        if road_with_sign := edit.signed:
            place = {"type": "Point", "coordinates": road_with_sign.path[0]}
            transaction.insert(SIGNS, place, {"road": road_with_sign.values["uuid"]})

    def transaction(self, kind: str, box: Box) -> str | None:
        """It has no receipt, so that nothing but ETags and the rules can refuse it."""
        found = self.db.search(ROADS, box)
        roads = [road_of(one) for one in found]
        if not (edit := self.draw(kind, roads, box)):
            return None
        self.pause()
        transaction = self.db.begin()
        etags = {one.id: one.etag for one in found}
        for road in edit.changed + edit.deleted:
            transaction.update(ROADS, road.id, {"speed": road.speed}, if_match=etags[road.id])
        self.write(transaction, roads, edit)
        self.commits.append(transaction.commit(seen=found.snapshot).timestamp)
        return "landed"

    def land(self, workspace: client.Workspace, answer: client.Keep, message: str = "") -> str:
        try:
            for tries in range(4):
                self.pause()
                try:
                    self.commits.append(workspace.commit(message))
                    return "landed" if tries == 0 else "merged"
                except client.Conflict:
                    review = workspace.conflicts()
                contested = any(clash.contested for clash in review.clashes)
                workspace.rebase(review, answer if contested else "merge")
                self.note_losses(review.clashes, gives_up=contested and answer == "theirs")
                message = OVERRULES if contested and answer == "mine" else message
            return "clashed"
        finally:
            workspace.discard()

    def note_losses(self, clashes: list[client.Clash], gives_up: bool) -> None:
        members = [one for clash in clashes for one in (clash, *clash.pieces) if one.collection == ROADS]
        listed = {stretch for one in members if one.theirs for stretch in road_of(one.theirs).stretches}
        for one in members:
            if not (one.base and one.mine) or (road := road_of(one.mine)).speed == road_of(one.base).speed:
                continue
            if gives_up:
                self.intents.given_up.update((stretch, road.speed) for stretch in road.stretches)
            self.intents.dropped.update((stretch, road.speed) for stretch in set(road.stretches) - listed)

    def workspace(self, kind: str, box: Box) -> str | None:
        workspace = self.db.open_workspace("race")
        roads = [road_of(one) for one in workspace.search(ROADS, box, track=False)]
        if not (edit := self.draw(kind, roads, box)):
            workspace.discard()
            return None
        self.write(transaction := workspace.begin(), roads, edit)
        transaction.commit()
        return self.land(workspace, "mine" if kind == "move" else "theirs")

    def revert(self, kind: str, box: Box) -> str | None:
        if not self.commits:
            return None
        commit = random.choice(self.commits)
        return self.land(self.db.revert(commit), "merge", UNDOES + commit)

    def edit_file(self, path: Path, kind: str, box: Box) -> bool:
        source = ogr.Open(str(path), 1)
        layer = source.GetLayer(0)
        rows = {row.GetFID(): row for row in layer}
        roads = [
            Road(id, [list(at) for at in row.GetGeometryRef().GetPoints()], {"speed": row["speed"]})
            for id, row in rows.items()
        ]
        edit = self.draw(kind, roads, box)
        for road in edit.changed + edit.added if edit else ():
            is_new = edit is not None and any(road is one for one in edit.added)
            row = rows[road.id].Clone() if road.id is not None else ogr.Feature(layer.GetLayerDefn())
            row.SetGeometry(ogr.CreateGeometryFromJson(json.dumps(line(road))))
            row["speed"] = road.speed
            if is_new:
                row.SetFID(-1)
                for name in {"varde_id", "varde_etag"} & set(row.keys()):
                    row[name] = None
            if (layer.CreateFeature if is_new else layer.SetFeature)(row) != 0:
                raise OSError(f"{path} cannot be written")
        for road in edit.deleted if edit else ():
            layer.DeleteFeature(road.id)
        source.Destroy()
        self.pause()
        return edit is not None

    def sync(self, kind: str, box: Box) -> str | None:
        path = self.folder / "checkout.gpkg"
        self.db.checkout(path, ROADS, box)
        if kind == "sign" or not self.edit_file(path, kind, box):
            return None
        if commit := self.db.sync(path).commit:
            self.commits.append(commit)
        return "landed"

    def export(self, kind: str, box: Box) -> str | None:
        """An import deletes nothing."""
        if kind in ("join", "delete", "sign"):
            return None
        path, url = self.folder / "export.gpkg", random.choice(self.cluster.listing())["url"]

        def run(*arguments: object) -> subprocess.CompletedProcess[str]:
            command = [self.cluster.program, *arguments, "--url", url, "--collection", ROADS, path]
            return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)

        if run("export", "--bbox", ",".join(map(str, box))).returncode != 0:
            return "unanswered"
        if not self.edit_file(path, kind, box):
            return None
        done = run("import", "--upsert")
        if done.returncode == 0:
            return "landed"
        return (
            "clashed" if "clash" in done.stderr else "refused" if "junction" in done.stderr else "unanswered"
        )
