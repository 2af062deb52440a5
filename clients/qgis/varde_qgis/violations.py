"""What the rules hold against a save or a landing, with the other features that it concerns."""

from __future__ import annotations

import re
from contextlib import suppress
from dataclasses import replace
from functools import partial

from .client import Feature, FeatureId, VardeError
from .client.differences import pointer_to
from .client.values import Json
from .findings import MAP, PART, Answers, Finding, side_of
from .site import Site
from .waiting import wait

_JOINT = "joint"  # Begins the question about one.
_MOST_READ = 200  # Of further features, only the names are shown.
_ABOUT_A_TOKEN = re.compile(r"\. If that is meant, part the ends there with the token \w+")
_ITS_NAME = re.compile(r"^[^']* of '[^']*': ")


def _as_sentence(detail: str) -> str:
    """The panel has a button in place of a junction's token."""
    return _ABOUT_A_TOKEN.sub("", detail[:1].upper() + detail[1:])


def told(detail: str, findings: list[Finding]) -> str:
    advice = f" Mend it, or choose {PART}." * any(PART in one.choices for one in findings)
    return f"{_as_sentence(detail)}.{advice}"


def parted(answers: Answers) -> list[str]:
    """The tokens of the junctions whose ends the user has chosen to part."""
    return [str(one[1]) for one, answer in answers.items() if answer == PART and isinstance(one, tuple)]


def findings_of(
    site: Site, violations: list[Json], own: list[Finding | None], places: tuple[str, ...]
) -> list[Finding]:
    """`own` has each one's feature as the user has made it, if the user has.

    Other features are taken from the first of the `places` that has them.
    """
    views = {one.view.table.name: one.view for one in site.providers()}
    known: dict[tuple[str, str], Finding] = {}

    def read(collection: str, id: FeatureId) -> Feature | None:
        versions = (site.link.map(one, None).get(collection, id, track=False) for one in places)
        return next(filter(None, versions), None)

    def on_the_map(named: Json, text: str) -> Finding:
        collection, id = named["collection"], named.get("id")
        if (name := (collection, str(id))) not in known:
            known[name] = Finding(collection, id, "")
            if id is not None and len(known) <= _MOST_READ:
                with suppress(VardeError):  # The refusal itself matters more.
                    feature = wait(f"Reading {collection}", partial(read, collection, id))
                    known[name] = Finding(collection, id, "", {MAP: side_of(feature)})
        return replace(known[name], text=text)

    findings = []
    for violation, mine in zip(violations, own, strict=True):
        field = violation.get("field", "")
        finding = replace(
            mine or on_the_map(violation, ""),
            text=_as_sentence(_ITS_NAME.sub("", violation["detail"])),
            contested=(pointer_to([field] if field == "geometry" else ["properties", field]),),
        )
        if junction := violation.get("junction"):
            point = {"geometry": {"type": "Point", "coordinates": junction["at"]}, "properties": {}}
            view = views.get(finding.collection)
            place = (
                [Finding(finding.collection, None, "The junction", {MAP: point}, view.table.crs)]
                if view
                else []
            )
            ends = [on_the_map(one, "It ends at the junction") for one in junction["features"]]
            finding = replace(
                finding, choices=(PART,), question=(_JOINT, junction["token"]), pieces=(*place, *ends)
            )
        elif other := violation.get("other"):
            text = "What it refers to" if violation["rule"] == "reference" else "It is in the way"
            finding = replace(finding, pieces=(on_the_map(other, text),))
        findings.append(finding)
    return findings
