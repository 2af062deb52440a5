"""`varde checkout` and `varde sync`: the Python client's, with their results in words."""

import json
import sys
from collections.abc import Iterable
from dataclasses import asdict

from varde.client import Client
from varde.columns import to_json
from varde.errors import Conflict, OutcomeUnknown, RuleBroken, Unavailable, VardeError
from varde.offline import OWED_ADVICE
from varde.values import Clash, FeatureId, Json, Keep

SIDES = ("base", "mine", "theirs")


def _print(text: str) -> None:
    sys.stdout.buffer.write(text.encode(errors="surrogateescape") + b"\n")


def _count(number: int, noun: str) -> str:
    return f"{number} {noun}{'' if number == 1 else 's'}"


def checkout(path: str, url: str, collections: list[str], bbox: str, crs: str, filter: str) -> None:
    box = None
    if bbox:
        try:
            west, south, east, north = map(float, bbox.split(","))
        except ValueError:
            raise ValueError(f"--bbox is four numbers, WEST,SOUTH,EAST,NORTH, not '{bbox}'") from None
        box = west, south, east, north
    if not crs and (bbox or filter):
        with Client(url, route=False) as db:
            systems = {db.describe(name)["storageCrs"] for name in collections}
        if len(systems) > 1:
            raise ValueError("the collections have different coordinate systems, so name one with --bbox-crs")
        crs = systems.pop()
    done = Client(url, crs=crs, route=False).checkout(path, collections, box, filter=filter or None)
    _print(f"Wrote {_count(done.received, 'feature')} to {path}, at the snapshot {done.snapshot}.")
    if bbox and not done.received:
        _print(f"The box was read in {crs}. If it is in another system, name that with --bbox-crs.")


def _as_json(clash: Clash) -> Json:
    sides = {name: (side := getattr(clash, name)) and side.__geo_interface__ for name in (*SIDES, "merged")}
    return vars(clash) | sides | {"pieces": list(map(_as_json, clash.pieces))}


def _show_versions(clash: Json, pointers: Iterable[str], names: Iterable[str], indent: str) -> None:
    for pointer in pointers:
        _print(f"{indent}{pointer.removeprefix('/properties').removeprefix('/') or 'the whole feature'}")
        for name in names:
            value = clash[name]
            for step in pointer.split("/")[1:]:
                value = (
                    value.get(step.replace("~1", "/").replace("~0", "~")) if isinstance(value, dict) else None
                )
            text = to_json(value) if clash[name] else "(no feature)"
            _print(f"{indent}  {name + ':':8}{text[:300]}{'...' * (len(text) > 300)}")


def _show(clash: Json) -> None:
    _print(f"{clash['collection']}/{clash['id']}")
    _show_versions(clash, clash["contested"] or [""], SIDES, "  ")
    for piece in clash["pieces"]:
        if piece["is_related"]:
            name = f"{piece['collection']}/{piece['id']}"
            if piece["merged"] == piece["theirs"]:
                _print(f"  a reference ties it to {name}, which has changed since your last sync")
            else:
                fate = "changes" if piece["merged"] else "deletes"
                _print(f"  --mine also {fate} {name}, which has changed since your last sync")
            _show_versions(piece, [""], ["theirs"], "    ")
            continue
        _print(f"  with the piece {piece['id']}, which has the same answer")
        _show_versions(piece, clash["contested"], SIDES[1:], "    ")
    if clash["more_related"]:
        _print(f"  and {clash['more_related']} more that references tie to it")


def sync(
    path: str,
    url: str,
    keep: Keep,
    mine: list[str],
    theirs: list[str],
    reviewers: list[str],
    as_json: bool,
    part_ends: str,
) -> None:
    answers: dict[tuple[str, FeatureId], Keep] = {}
    for name in (*mine, *theirs):
        collection, _, id = name.partition("/")
        if not id or (name in mine and name in theirs):
            raise ValueError(f"'{name}' has two answers" if id else f"expected COLLECTION/ID, not '{name}'")
        answers[collection, id] = "mine" if name in mine else "theirs"
    try:
        done = Client(url, route=False).sync(
            path,
            keep or "merge",
            answers=answers,
            reviewers=reviewers or None,
            file_coordinates=True,
            part_ends=part_ends,
        )
    except Conflict as conflict:
        for clash in map(_as_json, conflict.clashes):
            _print(to_json(clash)) if as_json else _show(clash)
        conflict.detail += ". Answer each with --mine or --theirs COLLECTION/ID, or all with --keep"
        raise
    except RuleBroken as broken:
        for violation in broken.violations:
            _print(to_json(violation) if as_json else violation["detail"])
        is_owed = OWED_ADVICE in broken.detail
        broken.detail = "nothing was written, since the edits break rules. Mend them, and sync again"
        broken.detail += OWED_ADVICE * is_owed
        if tokens := [one["junction"]["token"] for one in broken.violations if "junction" in one]:
            broken.detail += (
                f". To leave those ends apart, add --part-ends {','.join(filter(None, [part_ends, *tokens]))}"
            )
        raise
    if as_json:
        _print(to_json(asdict(done)))
        return
    sent, unsent, recovered = (_count(number, "edit") for number in (done.sent, done.unsent, done.recovered))
    if done.recovered:
        _print(f"The cluster has been restored, and had lost {recovered} of this file.")
    if done.snapshot:
        _print(
            f"Sent {sent} and received {_count(done.received, 'change')}, up to the snapshot {done.snapshot}."
        )
    else:
        _print(f"Sent {sent}. Nothing comes in until all that the restore lost has landed again.")
    if done.waiting:
        _print(
            "Not yet in the layers, since another program may be editing the file: "
            f"{_count(done.waiting, 'change')}. Save and close it there, and sync again."
        )
    if done.owner:
        _print(f"Approved, but only {done.owner} or an admin can commit the workspace {done.workspace}.")
        _print(f"Not yet on the map: {unsent}. Sync again after that.")
    elif done.workspace:
        _print(f"Waiting for approval: {unsent}, in the workspace {done.workspace}. Sync again after that.")
    elif done.unsent:
        _print(f"Saved meanwhile, and not yet sent: {unsent}.")


def run(command: str, path: str, options: str) -> str:
    """Why it failed, or nothing."""
    try:
        if command == "checkout":
            checkout(path, **json.loads(options))
        else:
            sync(path, **json.loads(options))
    except (OutcomeUnknown, Unavailable) as error:
        return f"{error.detail}. Nothing is lost: run the same command again"
    except VardeError as error:
        return error.detail
    except (OSError, ValueError) as error:
        return str(error)
    return ""
