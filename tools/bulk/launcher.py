"""Runs the converter from the compressed archive of its modules that lies beside this one."""

import io
import sys
import tarfile
import zipfile
from importlib.abc import SourceLoader
from importlib.machinery import ModuleSpec
from importlib.util import spec_from_loader

with tarfile.open(fileobj=io.BytesIO(zipfile.ZipFile(sys.argv[0]).read("converter.txz"))) as archive:
    SOURCES = {member.name: file.read() for member in archive if (file := archive.extractfile(member))}


class Modules(SourceLoader):
    def find_spec(self, name: str, *_: object) -> ModuleSpec | None:
        return spec_from_loader(name, self) if self.get_filename(name) in SOURCES else None

    def get_filename(self, name: str) -> str:
        stem = name.replace(".", "/")
        return f"{stem}.py" if f"{stem}.py" in SOURCES else f"{stem}/__init__.py"

    def get_data(self, path: str) -> bytes:
        return SOURCES[path]


sys.meta_path.append(Modules())
exec(compile(SOURCES["__main__.py"], "__main__.py", "exec"), {"__name__": "__main__"})
