"""The conda environment that has QGIS, and a recent GDAL."""

import os
import tempfile

PREFIX = os.environ.get("QGIS_PREFIX_PATH", "")

_cache = tempfile.TemporaryDirectory()


def in_prefix(*command: object) -> list[str]:
    """micromamba lists its processes in its cache, and ends if it reads another's half-written entry."""
    run = ["env", f"XDG_CACHE_HOME={_cache.name}", "micromamba", "run", "-p", PREFIX]
    return [*run, "env", "-u", "XDG_CACHE_HOME", *map(str, command)]
