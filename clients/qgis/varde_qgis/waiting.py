"""Requests run on threads of their own, so that whoever waits for one can give up.

The window's long waits get a dialog with Cancel, which works only if events are handled meanwhile. That must
never happen within a paint, so a paint goes without what it has asked for, and is repeated when that comes.
"""

from __future__ import annotations

import threading
import time
from collections.abc import Callable, Iterator
from concurrent import futures
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, Protocol, TypeVar

from qgis.PyQt import sip
from qgis.PyQt.QtCore import QCoreApplication, Qt, QThread, QTimer
from qgis.PyQt.QtWidgets import QApplication, QProgressDialog, QPushButton, QWidget

from .client import OutcomeUnknown, VardeError

T = TypeVar("T")

_QUIET_SECONDS = 0.5
_STEP_SECONDS = 0.03
_LOOK_MS = 50

_cancellation: ContextVar[threading.Event | None] = ContextVar("cancellation", default=None)


class Cancelled(VardeError):
    """The request is not sent again, but a copy that is on its way goes on."""

    def __init__(self, detail: str = "It was cancelled") -> None:
        super().__init__("cancelled", detail)


class Postponed(VardeError):
    """The window could wait no longer, and has no way to offer Cancel."""

    def __init__(self, request: futures.Future[Any] | None) -> None:
        super().__init__("postponed", "The cluster has yet to answer")
        self.request = request  # It goes on. None if it was not sent.


class Feedback(Protocol):
    def isCanceled(self) -> bool: ...


class Pulse:
    """For a reader that the window may be waiting for: it tells when the window last handled events."""

    PATIENCE_SECONDS = 2.0

    def __init__(self) -> None:
        self.beat()

    def beat(self) -> None:
        self.beaten_at = time.monotonic()


def _is_painting(widget: QWidget | None) -> bool:
    if widget is None or sip.isdeleted(widget):
        return False
    return bool(widget.testAttribute(Qt.WidgetAttribute.WA_WState_InPaintEvent))


class _Paints:
    """Those that have gone without an answer. They send one request at a time."""

    def __init__(self) -> None:
        self._widgets: list[QWidget] = []
        self._request: futures.Future[Any] | None = None

    def check_first(self) -> None:
        if any(map(_is_painting, self._widgets)):
            raise Postponed(None)

    def check(self, request: futures.Future[Any]) -> None:
        if widgets := list(filter(_is_painting, QApplication.allWidgets())):
            if not self._widgets:
                QTimer.singleShot(_LOOK_MS, self._repeat)
            self._widgets, self._request = self._widgets + widgets, request
            raise Postponed(request)

    def _repeat(self) -> None:
        if self._request and not self._request.done():
            QTimer.singleShot(_LOOK_MS, self._repeat)
            return
        widgets, self._widgets, self._request = self._widgets, [], None
        for widget in widgets:
            if not sip.isdeleted(widget):
                widget.update()


class _Progress:
    """One dialog for all the waits that follow each other before QGIS gets back to its events."""

    def __init__(self) -> None:
        self.window: QWidget | None = None
        self.depth = 0
        self._began: float | None = None
        self._due = 0.0  # When to handle events next.
        self._dialog: QProgressDialog | None = None
        self._other: QProgressDialog | None = None  # One of QGIS's that stands in for it.
        self._paints = _Paints()

    @contextmanager
    def waiting(self) -> Iterator[None]:
        self._paints.check_first()
        if self._began is None:
            self._began = time.monotonic()
            self._due = self._began + _QUIET_SECONDS
        self.depth += 1
        try:
            yield
        finally:
            self.depth -= 1
            QTimer.singleShot(0, self._end)

    def was_cancelled(self) -> bool:
        dialogs = (one for one in (self._dialog, self._other) if one is not None and not sip.isdeleted(one))
        return any(one.wasCanceled() for one in dialogs)

    def attend(self, text: str, request: futures.Future[Any]) -> None:
        """Events are handled only behind the dialog, which keeps the user from changing what is waiting."""
        if time.monotonic() < self._due:
            return
        self._paints.check(request)
        self._other = _dialog_of_qgis()
        if self._dialog is None and self._other is None:
            self._dialog = QProgressDialog(text, "Cancel", 0, 0, self.window)
            self._dialog.setWindowTitle("Varde")
            self._dialog.setWindowModality(Qt.WindowModality.ApplicationModal)
            self._dialog.show()
        if self._dialog is not None:
            self._dialog.setLabelText(text)
        QCoreApplication.processEvents()
        self._due = time.monotonic() + _LOOK_MS / 1000

    def _end(self) -> None:
        if self.depth:
            return
        if self._dialog is not None:
            self._dialog.reset()
            self._dialog.deleteLater()
        self._began = self._dialog = self._other = None


def _dialog_of_qgis() -> QProgressDialog | None:
    """As that of the attribute table. Two would take turns, and each would lose the other's clicks."""
    other = QApplication.activeModalWidget()
    return other if isinstance(other, QProgressDialog) and other.findChild(QPushButton) else None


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


def check_not_cancelled() -> None:
    """For the work of a wait, before each try of a request."""
    if (cancellation := _cancellation.get()) and cancellation.is_set():
        raise Cancelled


def _until(
    work: Callable[[], T], is_cancelled: Callable[[], bool], attend: Callable[[futures.Future[T]], None]
) -> T:
    cancellation = threading.Event()

    def cancellable() -> T:
        _cancellation.set(cancellation)
        return work()

    if is_cancelled():
        raise Cancelled
    request = start(cancellable)
    while True:
        attend(request)
        if futures.wait([request], _STEP_SECONDS).done:
            return request.result()
        if is_cancelled():
            cancellation.set()
            raise Cancelled


def wait(text: str, work: Callable[[], T], feedback: Feedback | Pulse | None = None) -> T:
    """The work's result. `text` is for the dialog of a long wait. Raises Cancelled or Postponed."""
    if _progress.window is not None and is_on_main_thread():
        with _progress.waiting():
            return _until(work, _progress.was_cancelled, lambda request: _progress.attend(text, request))
    if not isinstance(feedback, Pulse):
        return _until(work, feedback.isCanceled if feedback else lambda: False, lambda _: None)
    pulse, began = feedback, time.monotonic()

    def spare_window(request: futures.Future[T]) -> None:
        if time.monotonic() > max(began, pulse.beaten_at) + pulse.PATIENCE_SECONDS:
            raise Postponed(request)

    return _until(work, lambda: False, spare_window)


def wait_for_change(text: str, work: Callable[[], T]) -> T:
    """Where the outcome is not known, its error says so."""
    try:
        return wait(text, work)
    except (Cancelled, OutcomeUnknown) as error:
        rest = "It is not sent again, but it may have arrived, or may still do so. The panel will show it."
        raise Cancelled(f"{error.detail}. {rest}") from error
