"""Follows a layer from the start of its editing to the end."""

from __future__ import annotations

from qgis.core import QgsVectorLayer

from .edits import Buffer, Edit
from .view import View


class Editing:
    def __init__(self, view: View) -> None:
        self._view = view
        self._is_connected = False
        self.typed: dict[int, set[int]] = {}
        self._saved: tuple[Buffer, dict[int, int]] | None = None
        # By number: those of a save that arrived after QGIS had been told that it failed.
        self.arrived: dict[int, Edit] = {}

    def begin(self, layer: QgsVectorLayer) -> None:
        view = self._view
        view.is_editing = True
        if not self._is_connected:
            self._is_connected = True
            for signal in (layer.geometryChanged, layer.attributeValueChanged, layer.featureDeleted):
                signal.connect(lambda number, *_: view.hold(number))
            layer.attributeValueChanged.connect(self._note_typed)
            # A discard that goes on editing sends this too.
            layer.editingStopped.connect(lambda: setattr(view, "is_editing", layer.isEditable()))
            layer.afterCommitChanges.connect(self._forget)
            layer.afterRollBack.connect(self._forget)

    def _note_typed(self, number: int, index: int) -> None:
        if number < 0 and index < self._view.table.fields.count():
            self.typed.setdefault(number, set()).add(index)

    def note_saved(self, buffer: Buffer, numbers: dict[int, int]) -> None:
        self._saved = buffer, numbers

    def numbers_after(self, part: Buffer) -> dict[int, int] | None:
        """If that part has just been saved: the new features' numbers, by their provisional ones."""
        return self._saved[1] if self._saved and self._saved[0].holds(part) else None

    def _forget(self) -> None:
        view = self._view
        if view.site.doubt:
            view.site.doubt.forget(view)
        self._saved, self.arrived, self.typed, view.hidden = None, {}, {}, set()
        for provider in view.site.providers():
            if provider.view is view:
                provider.refresh(begins_round=True)
