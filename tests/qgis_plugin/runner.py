"""Runs in QGIS: installs the plugin as a user would, and then runs each test that conftest.py names."""

import faulthandler
import importlib
import os
import pickle
import reprlib
import socket
import sys
import traceback
from types import TracebackType

import pyplugin_installer
import qgis.utils
from qgis.core import QgsProject
from qgis.PyQt.QtCore import QCoreApplication, QTimer

LONGEST_SECONDS = float(os.environ.get("VARDE_TEST_SECONDS", 300))  # As when a dialog waits for an answer.

_SHORT = reprlib.Repr()  # It also copes with what QGIS has deleted.
_SHORT.maxstring = _SHORT.maxother = 400

failures: list[str] = []


def note(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> None:
    """Also for what is raised in a slot, or in a method that QGIS has called."""
    failures.append("".join(traceback.format_exception(error)))
    for frame, _ in traceback.walk_tb(trace):
        if "/tests/qgis_plugin/" in frame.f_code.co_filename:
            failures.extend(f"  {name} = {_SHORT.repr(value)}\n" for name, value in frame.f_locals.items())


def clear() -> None:
    for layer in QgsProject.instance().mapLayers().values():
        if layer.isEditable():
            layer.rollBack()
    qgis.utils.iface.newProject(False)
    qgis.utils.iface.messageBar().clearWidgets()
    QCoreApplication.processEvents()


def serve() -> None:
    sys.excepthook = note
    faulthandler.enable(2)
    faulthandler.dump_traceback_later(LONGEST_SECONDS, file=2, exit=True)
    link = socket.socket(socket.AF_UNIX)
    link.connect("socket")
    pipe = link.makefile("rwb")
    qgis.utils.iface.mainWindow().setGeometry(0, 0, 1600, 1000)
    pyplugin_installer.instance().installFromZipFile(os.path.abspath("plugin.zip"))
    while pipe.peek(1):
        module, name, arguments = pickle.load(pipe)
        faulthandler.dump_traceback_later(LONGEST_SECONDS, file=2, exit=True)
        try:
            getattr(importlib.import_module(f"qgis_plugin.{module}"), name)(**arguments)
            clear()
        except BaseException as error:
            note(type(error), error, error.__traceback__)
        faulthandler.cancel_dump_traceback_later()
        pickle.dump("".join(failures), pipe)
        pipe.flush()


def main() -> None:
    try:
        serve()
    except BaseException:
        os.write(2, traceback.format_exc().encode())
    os._exit(0)


QTimer.singleShot(0, main)
