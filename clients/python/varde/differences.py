"""Where two versions of a feature differ. As in the cluster's merge, objects are compared key by key."""

from collections.abc import Iterable, Iterator
from typing import Any

from .cells import same_value, wkb_of
from .values import Json

Path = list[str]  # Such as ["geometry"] or ["properties", "address", "street"]. Empty for the whole feature.

_ABSENT = object()


def changed_keys(one: Json, other: Json) -> list[str]:
    """A cell cannot tell a property that is null from an absent one."""
    old, new = one["properties"], other["properties"]
    return [key for key in old | new if not same_value(old.get(key), new.get(key))]


def is_moved(one: Json, other: Json) -> bool:
    return wkb_of(one["geometry"]) != wkb_of(other["geometry"])


def _paths_within(path: Path, old: Any, new: Any) -> Iterator[Path]:
    if isinstance(old, dict) and isinstance(new, dict):
        for key in old | new:
            yield from _paths_within([*path, key], old.get(key, _ABSENT), new.get(key, _ABSENT))
    elif not same_value(old, new):
        yield path


def changed_paths(one: Json | None, other: Json | None) -> list[Path]:
    if one is None or other is None:
        return [] if one is other else [[]]
    paths = [["geometry"]] if is_moved(one, other) else []
    for key in changed_keys(one, other):
        paths += _paths_within(["properties", key], one["properties"].get(key), other["properties"].get(key))
    return paths


def overlap(one: Path, other: Path) -> bool:
    return one[: len(other)] == other[: len(one)]


def pointer_to(path: Path) -> str:
    return "".join("/" + key.replace("~", "~0").replace("/", "~1") for key in path)


def _with_value(target: Any, source: Any, path: Path) -> Any:
    if not (path and isinstance(target, dict) and isinstance(source, dict)):
        return source
    key = path[0]
    members = target | {key: _with_value(target.get(key), source.get(key, _ABSENT), path[1:])}
    if members[key] is _ABSENT:
        del members[key]
    return members


def with_values(feature: Json, source: Json, paths: Iterable[Path]) -> Json:
    """`feature` with what `source` has or lacks at those paths."""
    for path in paths:
        feature = _with_value(feature, source, path)
    return feature


def with_changes(feature: Json | None, base: Json | None, mine: Json | None) -> Json | None:
    """`feature` with the values in which `mine` differs from `base`."""
    if base is None or mine is None:
        return feature if base is mine else mine
    return feature and with_values(feature, mine, changed_paths(base, mine))
