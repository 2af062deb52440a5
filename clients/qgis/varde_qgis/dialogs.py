"""Small questions. Their texts may hold what users wrote, so none is read as markup."""

from __future__ import annotations

from collections.abc import Callable, Mapping

from qgis.gui import QgsAuthConfigSelect
from qgis.PyQt.QtCore import Qt
from qgis.PyQt.QtWidgets import QDialog, QDialogButtonBox, QFormLayout, QLabel, QLineEdit, QWidget

from .address import Server
from .client import VardeError
from .site import forget_unused, site_of
from .waiting import wait


def plain_label(text: str = "") -> QLabel:
    label = QLabel(text)
    label.setTextFormat(Qt.TextFormat.PlainText)
    label.setWordWrap(True)
    return label


def detail_of(error: Exception) -> str:
    return error.detail if isinstance(error, VardeError) else str(error)


def _run(
    parent: QWidget | None, title: str, text: str, rows: Mapping[str, QWidget], do: Callable[[], object]
) -> bool:
    """The dialog stays, with the reason, while `do` fails."""
    dialog, problem = QDialog(parent), plain_label()
    dialog.setWindowTitle(title)
    dialog.setMinimumWidth(440)
    form = QFormLayout(dialog)
    form.addRow(plain_label(text))
    for label, widget in rows.items():
        form.addRow(label, widget)
    problem.setStyleSheet("color: #b3261e")
    form.addRow(problem)
    buttons = QDialogButtonBox(QDialogButtonBox.StandardButton.Cancel)
    buttons.addButton(title, QDialogButtonBox.ButtonRole.AcceptRole)
    form.addRow(buttons)

    def accept() -> None:
        try:
            do()
        except (VardeError, ValueError) as error:
            problem.setText(detail_of(error))
            dialog.resize(dialog.width(), max(dialog.height(), dialog.heightForWidth(dialog.width())))
        else:
            dialog.accept()

    buttons.accepted.connect(accept)
    buttons.rejected.connect(dialog.reject)
    is_done = bool(dialog.exec())
    dialog.deleteLater()
    return is_done


def ask(
    parent: QWidget | None,
    title: str,
    text: str,
    fields: Mapping[str, str] | None = None,
    do: Callable[..., object] = lambda *_: None,
) -> bool:
    """`do` gets the text of each field."""
    boxes = {label: QLineEdit(value) for label, value in (fields or {}).items()}
    return _run(parent, title, text, boxes, lambda: do(*(box.text().strip() for box in boxes.values())))


def ask_for_connection(
    parent: QWidget | None, name: str, server: Server, keep: Callable[[str, Server], None]
) -> None:
    name_box, url_box, credentials = QLineEdit(name), QLineEdit(server.url), QgsAuthConfigSelect()
    url_box.setPlaceholderText("https://maps.example.org:7400")
    credentials.setConfigId(server.authcfg)

    def connect() -> None:
        chosen = Server(url_box.text().strip().rstrip("/"), credentials.configId())
        forget_unused(chosen)
        wait("Connecting", site_of(chosen).link.collections)
        keep(name_box.text().strip() or chosen.url, chosen)

    text = "For an account, add Basic authentication with its token as the password. For sign-on, add OAuth2."
    _run(
        parent,
        "Connect",
        text,
        {"Name": name_box, "Address": url_box, "Authentication": credentials},
        connect,
    )
