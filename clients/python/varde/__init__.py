"""A client for the Varde map database. Start with `Client`."""

from .client import Client
from .errors import Conflict, HistoryGone, NotFound, OutcomeUnknown, RuleBroken, Unavailable, VardeError
from .history import Ambiguous, Version, Versions
from .map import Map, Transaction
from .values import BBox, Change, Changes, Clash, Commit, Feature, FeatureId, Features, Keep, Review
from .workspace import Difference, Workspace

__all__ = [
    "Ambiguous",
    "BBox",
    "Change",
    "Changes",
    "Clash",
    "Client",
    "Commit",
    "Conflict",
    "Difference",
    "Feature",
    "FeatureId",
    "Features",
    "HistoryGone",
    "Keep",
    "Map",
    "NotFound",
    "OutcomeUnknown",
    "Review",
    "RuleBroken",
    "Transaction",
    "Unavailable",
    "VardeError",
    "Version",
    "Versions",
    "Workspace",
]
