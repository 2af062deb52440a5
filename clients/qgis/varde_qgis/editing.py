"""Follows a layer from the start of its editing to the end."""

from __future__ import annotations

from dataclasses import replace
from typing import TYPE_CHECKING, Any

from qgis.core import Qgis
from qgis.PyQt.QtCore import QCoreApplication, QObject

from .boxes import Box, close_cells, open_boxes
from .edits import Buffer, Edit
from .saving import save_through
from .site import say
from .table import is_null

if TYPE_CHECKING:
    from .provider import Provider

_MERGES = ("Merged features", "Merged feature attributes")  # As QGIS names its commands.


def _is_merge(title: str) -> bool:
    return any(title == QCoreApplication.translate("QgisApp", one) for one in _MERGES)


class Editing(QObject):
    """It ends with its provider, which a layer may outlast."""

    def __init__(self, provider: Provider) -> None:
        super().__init__(provider)
        self.provider, self._view = provider, provider.view
        self._is_connected = False
        self._typed: dict[int, set[int]] = {}
        self._cut: set[int] = set()
        self._has_reshaped = False  # In the command that is under way.
        self._merged: list[int] = []  # The features that it merges.
        self._heir: int | None = None  # The last that it has reshaped or added,
        self._gone: list[int] = []  # and those that it has deleted.
        self._place: int | None = None  # Its place in Undo, if it is a merge.
        self._merges: dict[int, dict[int, int]] = {}  # By their places in Undo: what went into what.
        self._originals: dict[int, int] = {}  # Of the unsaved pieces that have been merged.
        self._boxes: list[Box] = []  # As the command found them,
        self._spoilt: list[tuple[int, int, Any]] = []  # and the values that they have spoilt in it.
        self._buffered: set[tuple[int, int]] = set()  # The values that were unsaved before it.
        self._shown: dict[int, dict[int, Any]] = {}
        self._saved: tuple[Buffer, dict[int, int]] | None = None
        self.revision: int = 0  # Each edit raises it.
        # By number: those of a save that arrived after QGIS had been told that it failed.
        self.arrived: dict[int, Edit] = {}

    def begin(self) -> None:
        layer = self.provider.layer
        self._view.is_editing = True
        if self._is_connected:
            return
        self._is_connected = True
        for signal, slot in (
            (layer.geometryChanged, self._note_reshaped),
            (layer.attributeValueChanged, self._note_typed),
            (layer.featureDeleted, self._note_deleted),
            (layer.featureAdded, self._note_added),
            (layer.editCommandStarted, self._begin_command),
            (layer.editCommandEnded, self._end_command),
            (layer.editCommandDestroyed, self._end_command),
            (layer.beforeCommitChanges, self._before_save),
            (layer.afterCommitChanges, self._after_save),
            (layer.afterRollBack, self._forget),
            (layer.editingStopped, self._note_stop),
            (layer.undoStack().indexChanged, self._note_step),
            (layer.undoStack().cleanChanged, self._note_undone),
        ):
            signal.connect(slot)

    @property
    def has_commands(self) -> bool:
        """Done or undone. Either kind rests on what the layer showed when it was made."""
        layer = self.provider.layer
        return layer is not None and layer.undoStack().count() > 0

    def buffer(self) -> Buffer:
        buffer = Buffer.of(self.provider.layer)
        stack = self.provider.layer.undoStack()
        merged_into: dict[int, int] = {}
        for place, merge in sorted(self._merges.items()):
            if place < stack.index() and _is_merge(stack.text(place)):  # Or it has been undone.
                merged_into |= merge
        cut = frozenset(self._cut)
        return replace(
            buffer,
            typed=self._typed,
            shown=self._shown,
            cut=cut,
            merged_into=merged_into,
            originals=self._originals,
        )

    def note_saved(self, buffer: Buffer, numbers: dict[int, int]) -> None:
        self._saved = buffer, numbers

    def numbers_after(self, part: Buffer) -> dict[int, int] | None:
        """If that part has just been saved: the new features' numbers, by their provisional ones."""
        return self._saved[1] if self._saved and self._saved[0].holds(part) else None

    def _note_step(self) -> None:
        self.revision += 1

    def _note_reshaped(self, number: int) -> None:
        self._view.hold(number)
        self._has_reshaped, self._heir = True, number

    def _note_deleted(self, number: int) -> None:
        self._view.hold(number)
        if self._place is not None:
            self._gone.append(number)

    def _note_typed(self, number: int, index: int, value: Any) -> None:
        self._view.hold(number)
        if index >= self._view.table.fields.count():
            return
        layer = self.provider.layer
        box = next((one for one in self._boxes if one.has_written(layer, number, index, value)), None)
        if (fraction := self._rounded_by_merge(number, index, value)) is not None:
            self._note_spoilt(number, index, fraction)
        elif box and box.is_untouched:
            self._note_spoilt(number, index, box.old)
        elif box and box.is_cut and not is_null(value):
            self._note_spoilt(number, index, box.old)
            name = self._view.table.fields[index].name()
            text = f"{name} was not changed, since its text is too long for one line."
            say(f"{text} Give the field a multiline box, or clear it first.", Qgis.MessageLevel.Warning)
        else:
            if number < 0:
                self._typed.setdefault(number, set()).add(index)
            elif box and (number, index) not in self._buffered:
                self._shown.setdefault(number, {})[index] = box.old

    def _rounded_by_merge(self, number: int, index: int, value: Any) -> float | None:
        """The fraction of which QGIS has made that integer, where none of the merged features has it."""
        if not (self._merged and index and type(value) is int):
            return None
        name = self._view.table.columns[index - 1].name
        sources = (self._view.seen.get(one) for one in (number, *self._merged))
        olds = [seen.row.feature.properties.get(name) for seen in sources if seen and seen.row]
        near = (old for old in olds if isinstance(old, float) and abs(old - value) <= 0.5)
        return None if value in olds else next(near, None)

    def _note_spoilt(self, number: int, index: int, old: Any) -> None:
        """It is put back as the command ends. One more level keeps that in the same step of Undo."""
        if not self._spoilt:
            self.provider.layer.undoStack().beginMacro("")
        self._spoilt.append((number, index, old))

    def _note_added(self, number: int) -> None:
        if self._has_reshaped:
            self._cut.add(number)
        self._heir = number
        if self._merged:
            values = self.provider.layer.editBuffer().addedFeatures()[number].attributes()
            for index, value in enumerate(values[: self._view.table.fields.count()]):
                if (fraction := self._rounded_by_merge(number, index, value)) is not None:
                    self._note_spoilt(number, index, fraction)

    def _begin_command(self, title: str) -> None:
        self._merged = self.provider.layer.selectedFeatureIds() if _is_merge(title) else []
        for number in self._cut.intersection(self._merged):
            if original := self._view.numbers.find(str(self.provider.layer.getFeature(number)[0])):
                self._originals[number] = original
        self._heir, self._gone = None, []
        self._place = self.provider.layer.undoStack().index() if _is_merge(title) else None
        self._has_reshaped, self._boxes = False, list(open_boxes(self.provider.layer))
        values = self.provider.layer.editBuffer().changedAttributeValues() if self._boxes else {}
        self._buffered = {(number, index) for number, own in values.items() for index in own}

    def _end_command(self) -> None:
        layer, spoilt = self.provider.layer, self._spoilt
        merge = {} if self._heir is None else dict.fromkeys(set(self._gone) - {self._heir}, self._heir)
        place, self._place = self._place, None
        self._has_reshaped, self._merged, self._boxes, self._spoilt = False, [], [], []
        for number, index, old in spoilt:
            layer.editBuffer().changeAttributeValue(number, index, old)
        if spoilt:
            layer.undoStack().endMacro()
        if place is not None:
            self._merges[place] = merge

    def _before_save(self) -> None:
        """QGIS calls no provider for edits that cancel out, but the other layers' must still be saved."""
        close_cells([one.layer for one in self._view.site.providers()])
        if self.provider.layer.isModified() and self.buffer().is_empty:
            save_through(self.provider, Buffer())

    def _after_save(self) -> None:
        self._saved, self._typed, self._cut, self._has_reshaped = None, {}, set(), False
        self._shown, self._originals = {}, {}

    def _note_stop(self) -> None:
        """A discard that goes on editing comes here too."""
        self._view.is_editing = self.provider.layer.isEditable()
        if not self._view.is_editing:
            self._forget()

    def _note_undone(self, is_clean: bool) -> None:
        """With nothing left to save, an unanswered save stands as it is."""
        site = self._view.site
        is_held = (site.doubt and site.doubt.buffers) or any(one.editing.arrived for one in site.providers())
        if is_clean and is_held and not site.has_unsaved_edits():
            for provider in site.providers():
                provider.editing._forget()

    def _forget(self) -> None:
        view = self._view
        if view.site.doubt:
            view.site.doubt.forget(view)
        self.arrived, view.hidden = {}, set()
        self._shown = {}
        self.provider.layer.undoStack().clear()  # A redo would pass for an edit of the present.
        self.provider.refresh(begins_round=True)
