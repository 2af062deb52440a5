"""Turns files of GDAL's formats into GeoJSON and back. `varde` carries this program and runs it.

    read PATH LAYER CRS ID_PROPERTY    prints a GeoJSON document; reader.py has what follows for an export
    write LINES PATH LAYER CRS         takes a file of one GeoJSON feature a line; see proof.py
    checkout|sync PATH OPTIONS         need no GDAL, and take a JSON object; see offline.py

An option that was not given is empty. Notes go to standard error, and why it failed to descriptor 3.
"""

import gc
import os
import signal
import sys

REASON = 3


def run(command: str, *arguments: str) -> str:
    """Why it failed, or nothing."""
    if command in ("checkout", "sync"):
        from varde_converter import offline

        return offline.run(command, *arguments)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # These write to no socket, and end with their reader.
    try:
        from varde_converter import library
    except ImportError as error:
        return (
            f"this format needs GDAL's Python module, which {sys.executable} cannot load ({error}). "
            "Install Debian's python3-gdal, or name another Python in VARDE_PYTHON"
        )
    try:
        if command == "read":
            from varde_converter.reader import read

            read(*arguments)
        else:
            from varde_converter.writer import write

            write(*arguments)
    except Exception as error:  # The libraries have no one kind for bad input.
        return library.reason_for(error)
    return ""


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    gc.disable()  # Features make no cycles.
    if reason := run(*sys.argv[1:]):
        os.write(REASON, reason.encode(errors="replace"))
        sys.exit(1)
