"""QGIS's search bar, by the indexes of the project's collections."""

from __future__ import annotations

import re
from functools import partial
from typing import Any

from qgis.core import Qgis, QgsFeedback, QgsLocatorFilter, QgsLocatorResult, QgsProject

from .client import VardeError
from .client.columns import as_text
from .comparison import show
from .filters import quoted_name, quoted_text
from .layers import providers_in
from .rows import shape_of
from .view import View
from .waiting import Cancelled, wait

_MOST_RESULTS = 20


def _tests(view: View, text: str) -> dict[str, str]:
    """By field: those that an index serves."""
    indexed = {index["fields"][0] for index in view.table.description.get("indexes", ())}
    pattern = quoted_text(re.sub(r"[%_\\]", r"\\\g<0>", text[:40]) + "%")
    tests = {}
    for column in view.table.columns:
        name = quoted_name(column.name)
        if column.name in indexed and column.kind == "string":
            tests[column.name] = f"CASEI({name}) LIKE CASEI({pattern})"
        elif column.name in indexed and re.fullmatch(r"-?[0-9]{1,18}(\.[0-9]+)?", text):
            tests[column.name] = f"{name} = {text}"
    return tests


class Locator(QgsLocatorFilter):
    def __init__(self, iface: Any) -> None:
        super().__init__()
        self._iface = iface
        self._layers: list[tuple[View, str, str]] = []

    def name(self) -> str:
        return "varde"

    def displayName(self) -> str:
        return "Varde's Indexes"

    def prefix(self) -> str:
        return "varde"  # QGIS ignores one of under three letters from a plugin.

    def clone(self) -> Locator:
        return Locator(self._iface)

    def prepare(self, text: str, context: Any) -> list[str]:
        providers = {
            (one.address.server, one.address.collection): one for one in providers_in(QgsProject.instance())
        }
        self._layers = [(one.view, one.view.table.name, one.layer.id()) for one in providers.values()]
        return []

    def fetchResults(self, text: str, context: Any, feedback: QgsFeedback) -> None:
        for view, name, layer_id in self._layers if text.strip() else ():
            for field, test in _tests(view, text.strip()).items():
                search = partial(view.map.search, name, filter=test, limit=_MOST_RESULTS, track=False)
                try:
                    found = wait(f"Searching {name}", search, feedback)
                except Cancelled:
                    return
                except VardeError as error:
                    self.resultFetched.emit(
                        QgsLocatorResult(self, f"{name} was not searched: {error.detail}", None)
                    )
                    continue
                for feature, wkb in zip(found, found.to_wkb(), strict=True):
                    label = f"{field}: {as_text(feature.properties.get(field))}"
                    result = QgsLocatorResult(
                        self, label, [layer_id, view.numbers.of(feature.id), (wkb or b"").hex()]
                    )
                    result.group = name
                    self.resultFetched.emit(result)

    def triggerResult(self, result: QgsLocatorResult) -> None:
        if not result.userData or (layer := QgsProject.instance().mapLayer(result.userData[0])) is None:
            return
        _, number, wkb = result.userData
        shape, named = shape_of(bytes.fromhex(wkb)), layer.dataProvider().address
        for one in providers_in(QgsProject.instance()):  # Each kind of shape has its layer.
            if (one.address.server, one.address.collection) == (named.server, named.collection):
                is_its = not one.view.table.takes_one_kind or one.layer.geometryType() == shape.type()
                one.layer.selectByIds([number] * is_its, Qgis.SelectBehavior.SetSelection)
        show(self._iface.mapCanvas(), shape, layer.crs())
