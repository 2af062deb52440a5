"""What a person does in QGIS's window, for the tests that run inside it."""

import html
import os
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import Any, TypeVar

import qgis.utils
from qgis.PyQt.QtCore import QCoreApplication, QEvent, QTimer
from qgis.PyQt.QtWidgets import (
    QApplication,
    QDialogButtonBox,
    QLabel,
    QLineEdit,
    QProgressDialog,
    QPushButton,
)

T = TypeVar("T")

iface = qgis.utils.iface


class KnownIssue(AssertionError):
    pass


def promise(is_kept: object) -> None:
    """The last step of a test of a known issue. No other failure is excused."""
    if not is_kept:
        raise KnownIssue


def module(name: str) -> Any:
    """Of the plugin, which a test may have loaded anew."""
    return sys.modules[f"varde_qgis.{name}"]


def panel() -> Any:
    return qgis.utils.plugins["varde_qgis"].panel


def until(
    condition: Callable[[], T], seconds: float = float(os.environ.get("VARDE_TEST_SECONDS", 300)) / 3
) -> T:
    """QGIS handles its events meanwhile."""
    deadline = time.monotonic() + seconds
    while True:
        QCoreApplication.processEvents()
        QCoreApplication.sendPostedEvents(None, QEvent.Type.DeferredDelete)
        if value := condition():
            return value
        assert time.monotonic() < deadline, f"still not true; QGIS says {messages()}"
        time.sleep(0.01)


def settle() -> None:
    """QGIS handles what is due now, and what that makes due."""
    for _ in range(3):
        has_come: list[bool] = []
        QTimer.singleShot(0, partial(has_come.append, True))
        until(has_come.copy)


def reload_plugin() -> None:
    """It then knows as little as after a restart of QGIS."""
    assert qgis.utils.unloadPlugin("varde_qgis")
    settle()
    assert qgis.utils.loadPlugin("varde_qgis") and qgis.utils.startPlugin("varde_qgis")
    settle()


@contextmanager
def meanwhile(act: Callable[[], object]) -> Iterator[None]:
    """Again and again, whenever QGIS handles events."""
    timer = QTimer()
    timer.timeout.connect(act)
    timer.start(10)
    try:
        yield
    finally:
        timer.stop()


def messages() -> str:
    return html.unescape("\n".join(item.text() for item in iface.messageBar().items()))


def answer(tab: Any, *choices: str) -> None:
    """To each finding in turn."""
    for place, choice in enumerate(choices):
        tab.list.setCurrentIndex(tab.list.model().index(place, 0))
        button = next(one for one in tab.findChildren(QPushButton) if one.text() == choice)
        assert not button.isHidden()
        button.click()


@contextmanager
def answering(*texts: str) -> Iterator[list[str]]:
    """Types those into the dialog that comes up, and accepts it. It gives what the dialog said."""
    said: list[str] = []

    def fill() -> None:
        dialog = QApplication.activeModalWidget()
        if dialog is None or (buttons := dialog.findChild(QDialogButtonBox)) is None:
            return
        timer.stop()
        for box, text in zip(dialog.findChildren(QLineEdit), texts, strict=False):
            box.setText(text)
        buttons.accepted.emit()
        labels = dialog.findChildren(QLabel)
        said.append(" ".join(label.text() for label in labels))
        if dialog.isVisible():
            QCoreApplication.sendPostedEvents()
            clipped = [one.text() for one in labels if one.heightForWidth(one.width()) > one.height()]
            dialog.reject()
            assert not clipped

    timer = QTimer()
    timer.timeout.connect(fill)
    timer.start(10)
    yield said
    timer.stop()


def press(button: str, *texts: str) -> str:
    """In the panel. It gives what the dialog said, if there was one."""
    until(panel().buttons[button].isEnabled)
    with answering(*texts) as said:
        panel().buttons[button].click()
    return " ".join(said)


def workspace() -> str:
    return str(panel().places.currentData() or "")


@contextmanager
def cancelling() -> Iterator[None]:
    """Presses Cancel in the dialog of a long wait."""

    def cancel() -> None:
        if isinstance(dialog := QApplication.activeModalWidget(), QProgressDialog):
            dialog.findChild(QPushButton).click()

    with meanwhile(cancel):
        yield
