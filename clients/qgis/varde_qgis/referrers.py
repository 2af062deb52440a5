"""Features that references tie to a save, and that a colleague has written since its user saw the map.

The server refuses the save until it has a receipt for each, which the user's answer adds.
"""

from __future__ import annotations

from collections.abc import Iterable
from functools import partial

from .client import FeatureId
from .findings import KEEP_MINE, THEIRS, Answers, Finding, side_of
from .site import Site
from .waiting import wait

Name = tuple[str, FeatureId]  # A collection, and an id in it.

_TEXT = "A colleague has saved it since you looked, and a reference ties it to your edit, which may change it"


def check(site: Site, names: Iterable[Name], answers: Answers) -> tuple[list[str], list[Finding]]:
    """The receipts of those that the user has been shown, and questions about the others."""
    receipts, findings = [], []
    for collection, id in names:
        read = partial(site.link.read_with_receipt, site.workspace, collection, id)
        feature, receipt = wait(f"Reading {collection}", read)
        question = (collection, str(id), "reference", feature and feature.etag)
        if question in answers:
            receipts.append(receipt)
        else:
            sides = {THEIRS: side_of(feature)}
            findings.append(Finding(collection, id, _TEXT, sides, choices=(KEEP_MINE,), question=question))
    return receipts, findings
