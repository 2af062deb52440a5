"""Who else has a file open, as far as Linux shows it. Elsewhere it shows nobody.

The file itself is never opened, since closing it would drop the locks that SQLite has in this process.
"""

import os
from contextlib import suppress
from glob import glob
from pathlib import Path
from typing import NamedTuple


class Opener(NamedTuple):
    pid: int
    may_write: bool


def openers_of(path: str) -> list[Opener]:
    """One for each descriptor, also in this process."""
    name, found = f"/{os.path.basename(os.path.realpath(path))}", []
    for link in glob("/proc/[0-9]*/fd/*"):
        # Only namesakes are asked, since another file's server may hang. A descriptor may close meanwhile.
        with suppress(OSError):
            if os.readlink(link).endswith(name) and os.path.samefile(link, path):
                found.append(Opener(int(link.split("/")[2]), bool(os.lstat(link).st_mode & 0o200)))
    return found


def lockers_of(path: str) -> set[int]:
    """Their process ids, also those of other users."""
    inode = f":{os.stat(path).st_ino}"
    with suppress(OSError):
        locks = map(str.split, Path("/proc/locks").read_text().splitlines())
        return {int(lock[-4]) for lock in locks if lock[-3].endswith(inode)}
    return set()
