"""Varde for QGIS. A script without QGIS's window calls `register()` before it opens layers."""

from typing import Any

from .provider import register

__all__ = ["classFactory", "register"]


def classFactory(iface: Any) -> object:
    from .plugin import Plugin

    return Plugin(iface)
