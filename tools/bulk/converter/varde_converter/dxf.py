"""DXF is UTF-8 from AutoCAD 2007 on, but GDAL goes by the code page that its header still names."""

import re

from .archives import open_file

_FIRST_IN_UTF8 = 1021


def encoding_of(path: str) -> str | None:
    """None if the header's holds, as it does where a program has ignored that rule."""
    with open_file(path) as file:
        version = re.search(rb"\$ACADVER\s+1\s+AC(\d+)", file.read(1 << 20))
    if not version or int(version[1]) < _FIRST_IN_UTF8:
        return None
    with open_file(path) as file:
        try:
            for line in file:
                line.decode()
        except UnicodeDecodeError:
            return None
    return "UTF-8"
