"""Requests run on threads of their own, so that whoever waits for one can paint, and give up."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable, Iterator
from concurrent import futures
from contextlib import contextmanager
from typing import TypeVar

from qgis.core import QgsFeedback
from qgis.PyQt.QtCore import QCoreApplication, Qt, QThread, QTimer
from qgis.PyQt.QtWidgets import QApplication, QProgressDialog, QPushButton, QWidget

from .client import VardeError

T = TypeVar("T")

_QUIET_SECONDS = 0.5
_STEP_SECONDS = 0.03


class Cancelled(VardeError):
    """The request itself goes on."""

    def __init__(self) -> None:
        super().__init__("cancelled", "It was cancelled")


class _Progress:
    """One dialog for all the waits that follow each other before QGIS gets back to its events."""

    def __init__(self) -> None:
        self.window: QWidget | None = None
        self.depth = 0
        self._began: float | None = None
        self._dialog: QProgressDialog | None = None

    @contextmanager
    def waiting(self) -> Iterator[None]:
        self._began = self._began or time.monotonic()
        self.depth += 1
        try:
            yield
        finally:
            self.depth -= 1
            QTimer.singleShot(0, self._end)

    def is_cancelled(self, text: str) -> bool:
        """Events are handled only behind the dialog, which keeps the user from changing what is waiting."""
        if self._began is None or time.monotonic() - self._began < _QUIET_SECONDS:
            return False
        # As that of the attribute table. Two would take turns, and each would lose the other's clicks.
        other = QApplication.activeModalWidget()
        if self._dialog is None and isinstance(other, QProgressDialog) and other.findChild(QPushButton):
            QCoreApplication.processEvents()
            return bool(other.wasCanceled())
        if self._dialog is None:
            self._dialog = QProgressDialog(text, "Cancel", 0, 0, self.window)
            self._dialog.setWindowTitle("Varde")
            self._dialog.setWindowModality(Qt.WindowModality.ApplicationModal)
            self._dialog.show()
        if not self._dialog.wasCanceled():
            self._dialog.setLabelText(text)
            QCoreApplication.processEvents()
        return bool(self._dialog.wasCanceled())

    def _end(self) -> None:
        if self.depth:
            return
        if self._dialog is not None:
            self._dialog.reset()
            self._dialog.deleteLater()
        self._began = self._dialog = None


_progress = _Progress()


def show_progress_over(window: QWidget | None) -> None:
    _progress.window = window


def is_waiting() -> bool:
    """Whether the event that is being handled has interrupted a wait."""
    return _progress.depth > 0


def is_on_main_thread() -> bool:
    return bool(QThread.currentThread() == QCoreApplication.instance().thread())


def start(work: Callable[[], T]) -> futures.Future[T]:
    """Unlike a pool's, the thread does not keep QGIS from ending."""
    future: futures.Future[T] = futures.Future()

    def run() -> None:
        try:
            future.set_result(work())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=run, daemon=True).start()
    return future


def wait(text: str, work: Callable[[], T], feedback: QgsFeedback | None = None) -> T:
    """The work's result. `text` is for the dialog that a long wait of the window gets. Raises Cancelled."""

    def until(is_cancelled: Callable[[], bool]) -> T:
        if is_cancelled():
            raise Cancelled
        future = start(work)
        while not futures.wait([future], _STEP_SECONDS).done:
            if is_cancelled():
                raise Cancelled
        return future.result()

    if _progress.window is None or not is_on_main_thread():
        return until(lambda: feedback is not None and feedback.isCanceled())
    with _progress.waiting():
        return until(lambda: _progress.is_cancelled(text))
