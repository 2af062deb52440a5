"""A client for the Varde map database. Start with `Client`."""

from .client import Client
from .errors import (
    Conflict,
    HistoryGone,
    NotFound,
    OutcomeUnknown,
    RuleBroken,
    Stale,
    Unavailable,
    VardeError,
)
from .history import Ambiguous, Version, Versions
from .map import Map, Transaction
from .mirror import Mirror
from .offline import Synced
from .pins import Pin
from .values import (
    BBox,
    Change,
    Changes,
    Clash,
    Commit,
    Count,
    Feature,
    FeatureId,
    Features,
    Keep,
    Review,
    Ties,
)
from .workspace import Difference, Differences, Workspace

__all__ = [
    "Ambiguous",
    "BBox",
    "Change",
    "Changes",
    "Clash",
    "Client",
    "Commit",
    "Conflict",
    "Count",
    "Difference",
    "Differences",
    "Feature",
    "FeatureId",
    "Features",
    "HistoryGone",
    "Keep",
    "Map",
    "Mirror",
    "NotFound",
    "OutcomeUnknown",
    "Pin",
    "Review",
    "RuleBroken",
    "Stale",
    "Synced",
    "Ties",
    "Transaction",
    "Unavailable",
    "VardeError",
    "Version",
    "Versions",
    "Workspace",
]
