"""Checkouts, and the steps of a sync. docs/guides/offline.md says what they promise.

Edits travel as a batch, which is in the file with its key before it is sent, and leaves only when the cluster
has said that it landed or that it never will. So a sync may end anywhere.
"""

import gzip
import os
import sqlite3
import tempfile
import time
import uuid
from base64 import b64encode
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from urllib.parse import quote

from .awaiting import contents_of, has_other_work
from .cells import wkb_of
from .columns import Kind
from .empty_cells import empty_header
from .errors import Conflict, HistoryGone, RuleBroken, Unavailable, VardeError
from .exchange import Edit, Holding, body_of, in_parts, read_reply, still_wanted
from .geopackage import common_shape, create_table
from .joints import Parting, dropped_header, joint_headers, snapped_to
from .ledger import Answer, Ledger
from .pages import MEDIA_TYPE
from .projected import in_system
from .transport import Reply, Transport, Tries
from .values import Clash, Json, Keep
from .wkb import TYPES
from .workspace import Resolver

_MOST_ROUNDS = 20
_LARGEST_BODY = 64 << 20  # That the cluster takes. More goes through a workspace, in parts.
_MOST_EDITS = 300_000  # Likewise, since one request has only so much time.
_PART_BYTES = 8 << 20
_TOKEN_SECONDS = 86_400  # An older resume token may be too old to date a batch by.
_HEADERS = {"Accept": MEDIA_TYPE, "Accept-Encoding": "gzip"}
OWED_ADVICE = '. A restore had lost these edits. To give one up, answer it with "theirs"'
_REFUSALS = {"unprocessable", "forbidden", "too-large"}
_CAUSES = {  # Of clashes in which the map's side looks unchanged, by the member that marks them.
    "sentByCopy": "Another copy of this file has sent some of them, and they have since been taken back",
    "lostBase": "A restore has lost what some were made to. If another file has that, sync it first",
    "perhapsText": 'A column of text has got other types, so 14 there is now a number, and "14" the text',
}
_SCHEMA_KINDS = {
    "boolean": Kind.BOOLEAN,
    "integer": Kind.LONG,
    "number": Kind.REAL,
    "date": Kind.DATE,
    "date-time": Kind.MOMENT,
    "array": Kind.JSON,
    "object": Kind.JSON,
}


@dataclass
class Synced:
    """But for its unsent edits and what is waiting, the file equals a search at `snapshot`.

    There is none while edits that a restore had lost await approval. The file then stays as it is.
    """

    snapshot: str = ""
    received: int = 0  # Features that were added, changed or removed in the file.
    sent: int = 0  # Edits that have landed,
    commit: str | None = None  # and when.
    unsent: int = 0  # Edits that await approval, or were saved during the sync.
    workspace: str | None = None  # Where they await it,
    owner: str | None = None  # or, once approved, this other account's commit.
    recovered: int = 0  # Earlier edits that a restore had lost, and that were sent again.
    waiting: int = 0  # Changes that stay out of the layers until other programs have closed the file.


@contextmanager
def _opened(path: str, new_state: Json | None = None) -> Iterator[Ledger]:
    try:
        with closing(Ledger(path, new_state)) as ledger:
            yield ledger
    except sqlite3.Error as error:
        if "locked" in str(error):
            raise VardeError(
                "busy", f"another program has locked {path}: save there, and sync again"
            ) from error
        raise VardeError("invalid", f"{path}: {error}") from error


class _Download:
    """Brings holdings to one snapshot."""

    def __init__(
        self, transport: Transport, area: Json, holdings: dict[str, Holding], shapes: bytes = b""
    ) -> None:
        self._headers = _HEADERS | ({"Varde-Shapes": b64encode(shapes).decode()} if shapes else {})
        self._transport, self._area, self.holdings = transport, area, holdings
        self.snapshot: str | None = None  # Once all are there.
        self.introductions: dict[str, Json] = {}
        self.restores: list[Json] | None = None  # That the cluster comes from. 0.4.0 does not tell them.

    def query(self, *names: str) -> Json:
        names = names or tuple(self.holdings)
        have = ",".join(self.holdings[name].have for name in names)
        return self._area | {"collections": ",".join(names), "have": have}

    def headers(self, query: Json) -> dict[str, str]:
        names = query["collections"].split(",") if "collections" in query else []
        return self._headers | {"Varde-Identities": ",".join(self.holdings[name].identity for name in names)}

    def ask(self, query: Json) -> Reply:
        return self._transport.send(
            "GET", "/sync", query=query, headers=self.headers(query), lists_nodes=False
        )

    def take(self, answer: Json, edits: Sequence[Edit] = ()) -> None:
        exact, self._headers = 0, _HEADERS
        self.restores = answer.get("restores", self.restores)
        for part in answer["collections"]:
            name, holding = part["id"], self.holdings[part["id"]]
            self.introductions.setdefault(name, part)
            if not holding.add_shapes(part):
                continue
            holding.identity = part.get("identity", holding.identity)
            exact += holding.take(part, edits, answer.get("commit"))
            came = {edits[place].name for place in part["asSent"]}
            while True:
                came.update(str(feature.id) for feature in part["features"])
                if "cursor" not in part:
                    break
                [part] = read_reply(self.ask(self.query(name) | {"cursor": part["cursor"]}))["collections"]
                holding.take(part, (), None)
            if holding.since is None:  # It has got everything.
                holding.drop(holding.etags.keys() - came)
            holding.reach(answer["resume"])
        self.snapshot = answer["snapshot"] if exact == len(self.holdings) else None

    def finish(self) -> str:
        for _ in range(_MOST_ROUNDS + len(self.holdings)):
            if self.snapshot:
                return self.snapshot
            self.take(read_reply(self.ask(self.query())))
        raise Unavailable("unavailable", "the area changes faster than it can be downloaded")


def _offered(schema: Json) -> tuple[list[str], dict[str, Kind | None]]:
    """The types of geometry and the fields of a whole collection. Its "string" may be any mixture."""
    shapes, kinds = [], {}
    for key, field in schema.get("properties", {}).items():
        if field.get("x-ogc-role") == "primary-geometry":
            shapes = [name for name in TYPES if name.lower() in field["format"].split("-")]
        else:
            kinds[key] = _SCHEMA_KINDS.get(field.get("format"), _SCHEMA_KINDS.get(str(field.get("type"))))
    return shapes, kinds


def _add_layer(ledger: Ledger, name: str, holding: Holding, introduction: Json, schema: Json) -> None:
    features = [feature for feature in holding.changes.values() if feature]
    shapes, kinds = _offered(schema)
    keys = {key for feature in features for key in feature["properties"]}
    if len(kinds) > 200:  # Such as free tags, of which the area has few.
        kinds = {key: kind for key, kind in kinds.items() if key in keys}
    shape = common_shape(shapes or {one["geometry"]["type"] for one in features if one["geometry"]})
    epsg, ids = introduction["epsg"], introduction["ids"]
    ledger.state["layers"][name] = {
        "table": create_table(ledger.db, name, epsg, introduction["wkt"], shape, [*keys, *kinds]),
        "epsg": epsg,
        "ids": ids,
        "integer_ids": ids == "client" and all(isinstance(feature["id"], int) for feature in features),
        "columns": {},
        "since": None,
    }
    ledger.layer(name).table.make_room(features, kinds)


def check_out(transport: Transport, path: str, collections: list[str], area: Json) -> Synced:
    def check_is_free() -> None:
        for name in (path, f"{path}-wal", f"{path}-journal"):
            if os.path.lexists(name):
                raise VardeError("exists", f"{name} exists, and may have unsent edits: sync or remove it")

    if not path.lower().endswith(".gpkg"):
        raise VardeError("invalid", "a checkout is a GeoPackage, so its name must end in .gpkg")
    check_is_free()
    schemas = {}
    for name in collections:
        reply = transport.send(
            "GET", f"/collections/{quote(name, safe='')}/schema", headers={"Accept-Encoding": "gzip"}
        )
        schemas[name] = {} if reply.status == 413 else reply.checked()
    download = _Download(transport, area, {name: Holding(None, {}) for name in collections})
    snapshot = download.finish()
    with tempfile.TemporaryDirectory(prefix=".varde-", dir=os.path.dirname(path) or ".") as folder:
        draft = os.path.join(folder, os.path.basename(path))
        with (
            _opened(draft, {"area": area, "layers": {}, "batch": None, "listed": {}}) as ledger,
            ledger.transaction(),
        ):
            for name, holding in download.holdings.items():
                _add_layer(ledger, name, holding, download.introductions[name], schemas[name])
            received, _, _ = ledger.catch_up(download.holdings, download.restores)
        check_is_free()
        os.rename(draft, path)
    if os.name == "posix":  # Elsewhere a folder cannot be opened.
        descriptor = os.open(os.path.dirname(path) or ".", os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    return Synced(snapshot, received)


class _Sync:
    def __init__(
        self,
        transport: Transport,
        ledger: Ledger,
        keep: Resolver,
        answers: Mapping[tuple[str, str], Keep],
        reviewers: list[str] | None,
        crs: str | None,
        part_ends: Parting,
    ) -> None:
        """`crs` is that of the clashes, or None for the file's."""
        self._crs, self._part_ends = crs, part_ends
        self._transport, self._ledger, self._state = transport, ledger, ledger.state
        self._keep, self._answers, self._reviewers = keep, dict(answers), reviewers
        self._named = set(answers)  # `keep` is never for these.
        self._download = _Download(transport, self._state["area"], ledger.holdings(), ledger.largest_shapes())
        self._result = Synced()
        self._has_renewed = False  # The workspace of its edits.

    def run(self) -> Synced:
        try:
            return self._run()
        except VardeError as error:
            if self._result.commit:
                error.detail = f"edits landed at {self._result.commit}, but after that: {error.detail}"
            raise

    def _run(self) -> Synced:
        commits, result, rounds = self._ledger.commits, self._result, 0
        while True:
            due = commits.due()
            is_done = self._step_or_mend() if due else self._step()
            if commits.due() != due:
                rounds = 0
            elif is_done:
                break
            elif (rounds := rounds + 1) == _MOST_ROUNDS:
                raise Unavailable("overloaded", "colleagues keep changing the edited features: sync again")
        if due:  # The map's features would replace the work that it still lacks.
            with self._ledger.transaction():
                result.unsent = sum(len(one.edits) for one in commits.owed()) + len(
                    self._ledger.unsent_in_rows()
                )
            return result
        result.snapshot = self._download.finish()
        with self._ledger.transaction():
            seen = self._ledger.seen()
            result.received, result.waiting, result.unsent = self._ledger.catch_up(
                self._download.holdings, self._download.restores
            )
            self._state["seen"] = seen if result.unsent or result.waiting else None
            if not result.unsent:
                self._state.pop("sharing", None)
                self._state.pop("answers", None)
        return result

    def _step_or_mend(self) -> bool:
        """A commit that is owed and refused takes on the rows' edits of the features that are named."""
        try:
            return self._step()
        except VardeError as error:
            if error.code not in _REFUSALS or not self._ledger.commits.due():
                raise
            with self._ledger.transaction():
                edits = self._ledger.commits.edits_of_due()
                self._state["listed"] = {"/".join(edit[:2]): [None, []] for edit in edits}
                named = _named_in(error.violations) if isinstance(error, RuleBroken) else set()
                mends = [edit[:2] for edit in self._ledger.unsent_in_rows() if edit[:2] in named]
            if not mends or (self._state["batch"] and not self._discard(self._state["batch"])):
                error.detail += OWED_ADVICE
                raise
        with self._ledger.transaction():
            self._ledger.mend_due(mends)
        return False

    def _body_of(self, edits: Sequence[Edit], are_whole: bool = False) -> str:
        return body_of(edits, self._state.get("answers", {}), are_whole)

    def _step(self) -> bool:
        """Returns whether all the edits that it found have got as far as they can."""
        is_repeat = self._state["batch"] is not None
        name, about = next(iter(self._state["layers"].items()))
        with self._ledger.transaction():
            edits, undone = self._ledger.edits()
            unseen = [] if is_repeat else self._ledger.clashes_among(edits)
            # A repeat must be dated by a token from before its first try, unless an ETag can tell its fate.
            is_dated = (
                any(edit.etag for edit in edits) or abs(time.time() - self._state["synced"]) < _TOKEN_SECONDS
            )
            if is_dated and not is_repeat and not undone and not unseen:
                self._state["batch"] = self._new_batch(edits, about["since"])
        if undone:
            raise VardeError(
                "invalid",
                "nothing was sent, since QGIS may have made these changes by itself, as it does in a merge: "
                f"{'; '.join(undone)}. They have been undone in the file. Close it in QGIS, "
                "sync again, and then redo those that you meant",
            )
        if unseen:
            self._answer_clashes(edits, {"conflicts": unseen + self._other_clashes(edits, unseen)})
            return False
        if edits and not self._state["batch"]:
            now = self._state["area"] | {"collections": name, "since": "now"}
            reply = self._transport.send("GET", "/changes", query=now, lists_nodes=False)
            self._set_batch(edits, reply.json.get("resume", about["since"]))
        batch = self._state["batch"]
        if batch is None:
            return self._receive()
        is_current: bool = not is_repeat or batch["body"] == self._body_of(edits)
        if "workspace" in batch:
            # A workspace would take the edits whatever map it is in, so the file is shown to the map first.
            if not self._download.introductions and not self._receive():
                return False
            if batch.get("is_torn"):  # The backup is from before its last upload.
                if not self._discard(batch | {"contents": None}):
                    self._set_batch()
                return False
            is_wanted = still_wanted(_edits_of(batch), edits) and not self._to_drop(edits)
            return self._seek_approval(batch, is_current, is_wanted)
        if _goes_in_parts(batch):  # It can only have landed through a workspace.
            self._set_batch(edits, batch["after"], workspace=None, is_repeat=is_repeat, **self._sharing())
            return False
        query = self._download.query()
        if is_repeat:
            query["triedAfter"] = batch["after"]
        # One that the user has gone on from should land together with the rest.
        if not is_current or self._to_drop(edits):
            query["withdraw"] = "true"
        tries = Tries(batch["key"], in_doubt=is_repeat)
        try:
            reply = self._send(batch["body"], "/sync", query, tries, _tells_fate)
        except VardeError:
            if not tries.in_doubt:
                self._set_batch()
            raise
        if reply.status != 200:
            if "restoredTo" in reply.json and not tries.was_in_doubt:
                self._set_batch()
            self._heed_refusal(batch, reply, is_current)
            return False
        answer = read_reply(reply)
        self._download.take(answer, self._note_landed(batch, answer["commit"]))
        return is_current

    def _to_drop(self, edits: Iterable[Edit]) -> list[Edit]:
        """They must not land, even if they no longer clash."""
        return [edit for edit in edits if self._answers.get(edit[:2]) == "theirs"]

    def _sharing(self) -> Json:
        """For a new workspace. Unless told otherwise, it is shared as the last one, while any edit waits."""
        earlier: Json = self._state.get("sharing", {"reviewers": ["*"]})
        return earlier if self._reviewers is None else earlier | {"reviewers": self._reviewers}

    def _other_clashes(self, edits: Sequence[Edit], unseen: list[Json]) -> list[Json]:
        """So that all are listed at once."""
        known = {(one["collection"], str(one["id"])) for one in unseen}
        others = [edit for edit in edits if edit[:2] not in known]
        if not 0 < len(others) <= _MOST_EDITS or _is_too_large(body := self._body_of(others)):
            return []
        return self._clashes_of(body)

    def _clashes_of(self, body: str) -> list[Json]:
        """Edits that are withdrawn at their first try never land."""
        query = self._download.query() | {"withdraw": "true"}
        reply = self._send(body, "/sync", query, Tries(uuid.uuid4().hex), _tells_fate)
        return list(reply.json.get("conflicts", ()))

    def _receive(self) -> bool:
        """Returns False if it has met a restore instead."""
        reply = self._download.ask(self._download.query())
        if not self._follows_restore(reply):
            self._download.take(read_reply(reply))
        return reply.status == 200

    def _new_batch(self, edits: Sequence[Edit], after: str, **more: object) -> Json | None:
        if not edits:
            return None
        body, more["is_long"] = self._body_of(edits), len(edits) > _MOST_EDITS
        return {"key": self._ledger.new_key(body), "after": after, "body": body, "edits": edits, **more}

    def _set_batch(self, edits: Sequence[Edit] = (), after: str = "", **more: object) -> None:
        with self._ledger.transaction():
            self._state["batch"] = self._new_batch(edits, after, **more)

    def _send(
        self, body: str, path: str, query: Json, tries: Tries, settles: Callable[[Reply], bool]
    ) -> Reply:
        batch, snapped = self._state["batch"], self._state.get("snapped", {})
        layers = self._state["layers"] | self._ledger.commits.columns_of_due()
        return self._transport.send(
            "POST",
            path,
            gzip.compress(body.encode(), 6),
            query=query,
            headers=self._download.headers(query)
            | ({} if self._ledger.commits.due() else self._ledger.copies.headers())
            | joint_headers(path == "/sync" and self._part_ends, self._ledger.seen())
            | dropped_header(snapped, _edits_of(batch) if batch and snapped else ())
            | empty_header(self._transport, layers, _edits_of(batch) if batch else ())
            | {"Content-Encoding": "gzip"},
            tries=tries,
            settles=settles,
            lists_nodes=False,
        )

    def _note_landed(self, batch: Json, commit: str) -> list[Edit]:
        edits = _edits_of(batch)
        with self._ledger.transaction():
            self._ledger.note_landed(edits, commit)
            self._state |= {"batch": None, "listed": {}, "snapped": {}, "answers": {}}
        self._download.snapshot = None
        self._result.sent += len(edits)
        self._result.commit = commit
        return edits

    def _heed_refusal(self, batch: Json, reply: Reply, is_current: bool) -> None:
        """Raises it, unless another step may get past it."""
        problem = reply.json
        if (problem.get("needsApproval") or reply.status == 413) and is_current:
            self._set_batch(_edits_of(batch), batch["after"], workspace=None, **self._sharing())
        elif "conflicts" in problem and (is_current or problem.get("inDoubt")):
            self._answer_clashes(_edits_of(batch), problem, batch["after"])
        elif not self._follows_restore(reply):
            self._set_batch()
            if is_current:
                reply.checked()

    def _unedited_pieces(
        self, clashes: Sequence[Json], edits: Mapping[tuple[str, str], Edit]
    ) -> dict[tuple[str, str], Edit]:
        """Each with an edit that changes nothing of it."""
        names = {(one["collection"], str(piece["id"])) for one in clashes for piece in one.get("pieces", ())}
        if not (names := names - edits.keys()):
            return {}
        with self._ledger.transaction():
            return self._ledger.unchanged(names)

    def _merged_in_full(self, clash: Json, edits: Mapping[tuple[str, str], Edit]) -> Json:
        """The cluster gives their fixes to a feature that comes back only once it has been shown that one."""
        members = (clash, *clash.get("pieces", ()))
        if len(members) == 1 or all("merged" in one for one in members):
            return clash
        known = [edits.get((clash["collection"], str(one["id"]))) for one in members]
        body = self._body_of([edit for edit in known if edit and (edit.base or edit.mine)], are_whole=True)
        again = (one for one in self._clashes_of(body) if one["id"] == clash["id"] and "pieces" in one)
        return next(again, clash)

    def _answer_clashes(self, batch: Sequence[Edit], problem: Json, after: str = "") -> None:
        edits = {(edit.collection, edit.name): edit for edit in batch}
        answered: list[Answer] = []
        edits |= (unedited := self._unedited_pieces(problem["conflicts"], edits))
        clashes = [self._merged_in_full(one, edits) for one in problem["conflicts"]]
        left, listed, dropped = [], {}, set()
        given_up: list[Edit] = []
        answers = dict(self._state.get("answers", {}))
        meant, causes = self._ledger.copies.answers(), set()
        for one in clashes:
            key = one["collection"], str(one["id"])
            if key not in edits:  # It has been answered as a piece of another.
                continue
            edit, label = edits[key], "/".join(key)
            members = {(key[0], str(each["id"])): each for each in (one, *one.get("pieces", ()))}
            sides = {name: _with_sides(each, edits[name]) for name, each in members.items() if name in edits}
            clash = Clash.parse(sides[key] | {"pieces": list(sides.values())[1:]})
            if self._crs:
                systems = {each["collection"]: each["epsg"] for each in one.get("related", ())}
                systems[edit.collection] = self._state["layers"][edit.collection]["epsg"]
                clash = in_system(clash, systems, self._crs)
            # An answer holds only for the clash as it was listed.
            keep, shown = self._answers.pop(key, "merge"), [one.get("etag"), one["contested"]]
            shown += [[str(piece["id"]), piece.get("etag")] for piece in one.get("pieces", ())]
            shown[1] = shown[1] + [one["seen"]] if "seen" in one else shown[1]
            if one.get("sentByCopy") and keep != "theirs" and meant.get(label, "") == one.get("etag"):
                keep = "mine"
            elif key not in self._named:
                keep = self._keep if isinstance(self._keep, str) else self._keep(clash)
            elif self._state["listed"].get(label) != shown:
                keep = "merge"
            if keep not in ("merge", "mine", "theirs"):
                raise ValueError(f'an answer is "merge", "mine" or "theirs", not {keep!r}')
            unseen = [edits[name] for name in sides if "merged" not in members[name]]
            if keep == "mine" and "pieces" in one and unseen:
                keep = "merge"
                causes.add(
                    '"mine" could lose their changes to the pieces: sync again, or answer "theirs"'
                    if all(each.base for each in unseen)
                    else 'they have joined a feature that the file lacks: answer "theirs", and redraw it'
                )
            if keep == "merge":
                left.append(clash)
                listed[label] = shown
                causes |= {cause for mark, cause in _CAUSES.items() if one.get(mark)}
            else:
                for name, each in sides.items():
                    own = edits.pop(name)
                    if keep == "theirs":
                        answers.pop("/".join(name), None)
                    elif "seen" in one:
                        answers["/".join(name)] = {"seen": one["seen"]}
                    given_up += [own] * (keep == "theirs")
                    is_known = own.base or own.mine or "merged" in members[name]
                    if is_known and (keep == "mine" or name not in unedited):
                        chosen = each["theirs" if keep == "theirs" else "merged"]
                        answered.append((own, each, chosen, "pieces" in one))
            if keep == "mine":
                meant[label] = one.get("etag")
            if keep == "theirs":
                dropped.add(label)
        edits = {name: edit for name, edit in edits.items() if name not in unedited}
        for edit in self._to_drop(edits.values()):  # Its clash has gone.
            if (label := "/".join(edit[:2])) not in self._state["listed"]:
                if not problem.get("inDoubt"):
                    self._set_batch()
                raise VardeError("invalid", f"nothing was written: no clash of {label} has been listed")
            for id in (edit.name, *(id for id, _ in self._state["listed"][label][2:])):
                if (edit.collection, id) in edits:
                    given_up.append(own := edits.pop((edit.collection, id)))
                    answered.append((own, {"theirs": own.base}, own.base, False))
            dropped.add(label)
        with self._ledger.transaction():
            self._ledger.give_up_later({edit[:2] for edit in given_up} - unedited.keys())
            self._ledger.answer(answered)
            if answered:
                is_whole = (
                    not left
                    and not problem.get("more")
                    and any(one.get("sentByCopy") for one in problem["conflicts"])
                )
                self._ledger.copies.note_answers(meant, is_whole)
            self._state["answers"] = answers
            # A doubt must outlive this sync, or the next would send those edits as if for the first time.
            doubted = list(edits.values()) if problem.get("inDoubt") else []
            self._state |= {
                "batch": self._new_batch(doubted, after),
                "snapped": self._state.get("snapped", {}) | snapped_to(given_up, edits.values()),
                "listed": listed
                or {label: one for label, one in self._state["listed"].items() if label not in dropped},
            }
        if left:
            conflict = Conflict(
                "conflict",
                problem["detail"]
                if problem.get("inDoubt")
                else ". ".join(
                    [f"nothing was written: {len(left)} of the edits clashed with the map", *sorted(causes)]
                ),
            )
            conflict.clashes, conflict.up_to, conflict.incomplete = left, None, False
            raise conflict

    def _follows_restore(self, reply: Reply) -> bool:
        if not (snapshot := reply.json.get("restoredTo")):
            return False
        for now in reply.json.get("collections", ()):
            if not self._may_be_the_same(now, snapshot):
                raise HistoryGone(
                    "collection-deleted",
                    f"this cluster has been restored, and its '{now['id']}' may be another collection than "
                    "the file's. Check out anew, and carry any unsent edits over",
                )
        uuids = {name: self._uuid_fields_of(name) for name in self._state["layers"]}
        with self._ledger.transaction():
            lost = self._ledger.go_back_to(reply.json, uuids)
        self._result.recovered += lost
        self._download = _Download(self._transport, self._state["area"], self._ledger.holdings())
        return True

    def _uuid_fields_of(self, name: str) -> list[str]:
        about = self._transport.send("GET", f"/collections/{quote(name, safe='')}").checked()
        return [key for key, kind in about.get("generated", {}).items() if kind == "uuid"]

    def _may_be_the_same(self, now: Json, restored_to: str) -> bool:
        """The cluster has checked a layer's identity. One from 0.4.0 has none, so the features must tell."""

        def is_in_backup(etag: str) -> bool:
            return etag.strip('"') <= restored_to

        name = now["id"]
        about, holding = self._state["layers"][name], self._download.holdings[name]
        if (about["epsg"], about["ids"]) != (now["epsg"], now["ids"]):
            return False
        if about.get("identity"):
            return True
        if not holding.etags or any(
            map(is_in_backup, [*holding.etags.values(), *self._ledger.former_etags(name)])
        ):
            return True
        # The cluster gives out no id twice. A client's may mean something else, anywhere on the map.
        is_unique = now["ids"] == "server"
        query = (self._state["area"] if is_unique else {}) | {"collections": name}
        probe = _Download(self._transport, {}, {name: Holding(None, {})})
        [part] = read_reply(probe.ask(query))["collections"]
        shared = [one for one in part["features"] if str(one.id) in holding.etags]
        # Or else the backup must have none of its features, and no id may stand for two things.
        return (is_unique and bool(shared)) or (
            "cursor" not in part
            and not any(is_in_backup(one.etag) for one in part["features"])
            and all(wkb_of(one.geometry) == wkb_of(holding.geometry_of(str(one.id))) for one in shared)
        )

    def _seek_approval(self, batch: Json, is_current: bool, is_wanted: bool) -> bool:
        """Takes the batch on through a workspace. Returns whether no edit can get further."""
        send = self._transport.send
        if batch["workspace"] is None:
            self._submit(batch)
            return False
        root = f"/workspaces/{batch['workspace']}"
        if not is_wanted and self._discard(batch, "has an edit that the file has changed or taken back"):
            return False
        reply = send("POST", f"{root}/commit", headers=joint_headers(self._part_ends))
        if reply.status == 200:
            self._note_landed(batch, reply.json["commit"])
            return is_current
        if reply.status == 404:  # It was discarded, or landed too long ago to be known.
            self._set_batch(_edits_of(batch), batch["after"])
        elif reply.tells_of_restore:
            self._download.introductions.clear()
        elif reply.status in (409, 410):
            self._discard(batch, "must be rebased")
        elif self._has_outdated_references(reply):
            self._discard(batch, "is older than a colleague's work on what its references concern")
        elif not is_current and self._discard(batch):
            pass
        elif reply.status == 403 and (about := send("GET", root).checked()):
            if about.get("commit"):  # By its owner.
                self._note_landed(batch, about["commit"])
                return is_current
            self._result.workspace = batch["workspace"]
            self._result.owner = about.get("owner") if about.get("approvedBy") else None
            return True
        else:
            reply.checked()
        return False

    def _has_outdated_references(self, reply: Reply) -> bool:
        """A new workspace then lists that as a clash. Each sync tries that once."""
        if self._has_renewed or all(one["rule"] != "reference" for one in reply.json.get("violations", ())):
            return False
        self._has_renewed = True
        return True

    def _discard(self, batch: Json, need: str = "") -> bool:
        """Drops the batch with its workspace. Returns False if that has gone, and so may have landed.

        One that is another's, or has other work, stays. That is an error if there is a `need` to replace it.
        """
        id, root = batch["workspace"], f"/workspaces/{batch['workspace']}"
        reply = self._transport.send("GET", root)
        if reply.status == 404 or (about := reply.checked())["state"] != "open":
            return False
        if has_other_work(self._transport, about, batch.get("contents")):
            obstacle = "someone has worked in it"
        elif (reply := self._transport.send("DELETE", root)).status == 403:
            obstacle = f"it belongs to {about.get('owner')}"
        elif reply.status == 404:
            return False
        else:
            reply.checked()
            with self._ledger.transaction():
                self._state["batch"] = None
                self._state["sharing"] = {key: about.get(key, []) for key in ("reviewers", "editors")}
            return True
        if need:
            raise VardeError(
                "conflict",
                f"the workspace {id} {need}, but {obstacle}. Have it committed or discarded, and sync again",
            )
        return False

    def _submit(self, batch: Json) -> None:
        area = self._state["area"]
        wanted: Json = {
            "name": f"Offline edits of {', '.join(self._state['layers'])}"[:100],
            "reviewers": batch["reviewers"],
        } | ({"editors": batch["editors"]} if batch.get("editors") else {})
        box = {"bbox": list(map(float, area["bbox"].split(",")))} if area["bbox"] else {}
        send = partial(self._transport.send, "POST", "/workspaces", query={"bbox-crs": area["bbox-crs"]})
        reply = send(wanted | box, tries=Tries(batch["key"]))
        if box and reply.status == 400:  # Unlike a search's, its box cannot pass the edge of the world.
            reply = send(wanted, tries=Tries(f"{batch['key']}-anywhere"))
        if reply.status >= 400 and reply.was_let_in:  # The refusal is on record under this key.
            self._set_batch()
        opened = reply.checked()
        root = f"/workspaces/{opened['id']}"
        replies = self._fill(root, batch)
        refusals = [reply for reply in replies if reply.status != 200]
        if not refusals and not self._to_drop(_edits_of(batch)):
            contents = None if _goes_in_parts(batch) else contents_of(self._transport, root)
            with self._ledger.transaction():
                uploads = [reply.json["commit"] for reply in replies]
                batch |= {"workspace": opened["id"], "contents": contents, "uploads": uploads}
                self._state["sharing"] = {key: batch.get(key, []) for key in ("reviewers", "editors")}
            self._download.introductions.clear()  # The cluster may have been restored meanwhile.
            return
        self._transport.send("DELETE", root)
        self._set_batch()
        if refusals and refusals[-1].status not in (404, 409, 410):
            refusals[-1].checked()
        clashes = [clash for reply in refusals for clash in reply.json.get("conflicts", ())]
        problem: Json = max((reply.json for reply in refusals), key=lambda one: "inDoubt" in one, default={})
        self._answer_clashes(_edits_of(batch), problem | {"conflicts": clashes}, batch["after"])

    def _fill(self, root: str, batch: Json) -> list[Reply]:
        """Returns the reply to each part."""
        replies, query = [], {"triedAfter": batch["after"]} if batch.get("is_repeat") else {}
        for part in in_parts(_edits_of(batch), _PART_BYTES):
            # The cluster tells the parts apart by their bodies.
            tries = Tries(batch["key"])
            reply = self._send(self._body_of(part), f"{root}/sync", query, tries, lambda one: one.was_let_in)
            replies.append(reply)
            if reply.status not in (200, 409):
                break
        return replies


def _named_in(violations: Iterable[Json]) -> set[tuple[str, str]]:
    named = (
        each
        for one in violations
        for each in (one, one.get("other"), *one.get("junction", {}).get("features", ()))
    )
    return {(one["collection"], str(one["id"])) for one in named if one and "id" in one}


def _with_sides(listed: Json, edit: Edit) -> Json:
    return {"base": edit.base, "mine": edit.mine, "merged": edit.mine} | listed


def _is_too_large(body: str) -> bool:
    return len(body.encode()) > _LARGEST_BODY


def _goes_in_parts(batch: Json) -> bool:
    """One that 0.4.0 has made may have been sent whole, however many edits it has."""
    return bool(batch.get("is_long")) or _is_too_large(batch["body"])


def _tells_fate(reply: Reply) -> bool:
    """Of all the tries of a batch, or how to learn it."""
    return reply.status == 200 or "final" in reply.json or "restoredTo" in reply.json


def _edits_of(batch: Json) -> list[Edit]:
    return [Edit(*edit) for edit in batch["edits"]]


def synchronise(
    transport: Transport,
    path: str,
    keep: Resolver,
    answers: Mapping[tuple[str, str], Keep],
    reviewers: list[str] | None,
    crs: str | None = None,
    part_ends: Parting = False,
) -> Synced:
    if not os.path.exists(path):
        raise VardeError("invalid", f"there is no file {path}")
    transport.connect_ahead()
    with _opened(path) as ledger:
        return _Sync(transport, ledger, keep, answers, reviewers, crs, part_ends).run()
