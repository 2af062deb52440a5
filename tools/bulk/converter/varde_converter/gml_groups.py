"""Repeated elements of a GML feature. GDAL gives each kind of value in them a list of its own, without gaps,
so if one of them lacks a value, nothing tells which the others belong to."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from xml.etree.ElementTree import Element, iterparse

from .archives import open_file
from .gml_survey import SHAPES, local
from .library import Json, Refusal, excerpt, note

_Found = tuple[int, Json]  # An element's depth, and its uneven groups.


def _children(element: Element) -> dict[str, list[Element]]:
    by_name = defaultdict(list)
    for child in element:
        if (name := local(child.tag)) not in SHAPES and name != "boundedBy":
            by_name[name].append(child)
    return by_name


def _kinds_of_value(element: Element) -> Counter[tuple[str, str]]:
    return Counter(
        (one.tag, key) for one in element.iter() for key in (*one.attrib, *[""] * bool(_text(one)))
    )


def _text(element: Element) -> str:
    return (element.text or "").strip()


def _whole(element: Element) -> Json:
    parts: Json = {f"@{local(key)}": value for key, value in element.items()}
    for name, children in _children(element).items():
        parts[name] = list(map(_whole, children)) if len(children) > 1 else _whole(children[0])
    if not parts:
        return _text(element) or None
    return parts | {"#text": _text(element)} if _text(element) else parts


def _uneven(element: Element, path: str = "") -> Iterator[tuple[str, Json]]:
    for name, children in _children(element).items():
        kinds = [one for one in map(_kinds_of_value, children) if one] if len(children) > 1 else []
        if any(one != kinds[0] for one in kinds) or (
            len(children) > 1 and any(next(_uneven(child), None) for child in children)
        ):
            yield f"{path}{name}_all", list(map(_whole, children))
        elif len(children) == 1:
            yield from _uneven(children[0], f"{path}{name}|")


def _features_among(found: list[_Found], count: int) -> list[Json]:
    """If there are too many, the deeper ones are parts of other features."""
    top = min((depth for depth, _ in found), default=0)
    return [more for depth, more in found if depth == top or len(found) <= count]


def uneven_groups(path: str, layer: str, count: int) -> dict[int, Json]:
    """More properties, which hold such elements whole, by the place of their feature among `count`."""
    found: dict[bool, list[_Found]] = {True: [], False: []}  # By whether the element is a member.
    above: list[Element] = []
    feature = None
    with open_file(path) as file:
        for event, element in iterparse(file, ("start", "end")):
            if event == "start":
                if feature is None and above and local(element.tag) == layer:
                    feature = element
                above.append(element)
                continue
            above.pop()
            if element is feature:
                is_member = above[-1].tag.lower().endswith(("member", "members"))
                found[is_member].append((len(above), dict(_uneven(element)) or None))
                feature = None
            if feature is None and above:
                above[-1].remove(element)
    features = _features_among(found[True] or found[False], count)
    groups = {place: more for place, more in enumerate(features) if more}
    for name in sorted({name for more in groups.values() for name in more}):
        repeated = excerpt(name.removesuffix("_all"))
        if len(features) != count:
            raise Refusal(f"the repeated elements {repeated} differ in their parts; give each the same ones")
        note(f"where the repeated elements {repeated} differ in their parts, {excerpt(name)} has them whole")
    return groups
