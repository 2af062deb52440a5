#!/usr/bin/python3
"""Checks that the README's commands install what they use, on a machine that may have more. It needs a build.

Each header, library and Python module that they use must come from a package that they install, or that one
of those depends on.
"""

import ast
import importlib.util
import re
import shlex
import subprocess
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
COMPILER = "clang++-19"
# With ninja's target, and the Python that each runs.
COMMANDS = {"demo": ("varde", "scripts/demo"), "test": ("all", "tests/*.py")}


def output(*command: str) -> str:
    return subprocess.check_output(command, cwd=ROOT, text=True, stderr=subprocess.STDOUT)


def installed_by(target: str) -> set[str]:
    sections = " ".join(re.findall(r"install-packages (.*)", output("make", "--dry-run", target))).split()
    named = set(output("scripts/install-packages", "--list", *sections).split())
    form = "${Package}\t${Priority}\t${Provides}\t${Pre-Depends},${Depends}\n"
    needs: dict[str, set[str]] = {}
    for row in output("dpkg-query", "--show", f"--showformat={form}").splitlines():
        package, priority, *lists = row.split("\t")
        provides, depends = (re.findall(r"(?:^|[,|]) *([a-z0-9][\w.+-]*)", each) for each in lists)
        needs.setdefault(package, set()).update(depends)
        for virtual in provides:
            needs.setdefault(virtual, set()).add(package)
        if priority == "required":
            named.add(package)
    while more := {each for package in named for each in needs.get(package, ())} - named:
        named |= more
    return named


def built_from(target: str) -> Iterator[str]:
    objects = [
        each for each in output("ninja", "-C", "build", "-t", "inputs", target).split() if each[0] != "/"
    ]
    yield from output("ninja", "-C", "build", "-t", "deps", *(o for o in objects if o.endswith(".o"))).split()
    for command in output("ninja", "-C", "build", "-t", "commands", target).splitlines():
        if " -o bin/" in command:
            flags = [word for word in shlex.split(command) if word.startswith(("-f", "-l", "/usr/lib"))]
            for word in shlex.split(output(COMPILER, "-###", *flags).splitlines()[-1]):
                is_library = word.startswith("-l")
                yield output(COMPILER, f"-print-file-name=lib{word[2:]}.so").strip() if is_library else word


def imported_by(pattern: str) -> Iterator[str]:
    for path in output("git", "ls-files", pattern).split():
        for node in ast.walk(ast.parse((ROOT / path).read_text())):
            names = [alias.name for alias in node.names] if isinstance(node, ast.Import) else []
            if isinstance(node, ast.ImportFrom) and node.module and node.level == 0:
                names = [node.module]
            specs = (importlib.util.find_spec(name.partition(".")[0]) for name in names)
            yield from (spec.origin for spec in specs if spec and spec.origin)


def owners_of(words: Iterable[str]) -> dict[str, str]:
    """A file of each package. The lists may name a path before or after its links are followed."""
    used = {Path(word).resolve() for word in set(words) if word.startswith("/") and Path(word).is_file()}
    names = {path.name for path in used}
    return {
        re.split(r":|\.list$", listing.name)[0]: line
        for listing in Path("/var/lib/dpkg/info").glob("*.list")
        for line in listing.read_text().splitlines()
        if line.rpartition("/")[2] in names and Path(line).resolve() in used
    }


def main() -> None:
    faults = []
    for command, (target, python) in COMMANDS.items():
        installed, used = installed_by(command), owners_of([*built_from(target), *imported_by(python)])
        print(f"make {command} uses {len(used)} packages")
        faults += [
            f"make {command} uses {used[package]}, but does not install {package}"
            for package in sorted(used.keys() - installed)
        ]
    sys.exit("\n".join(faults) or None)


if __name__ == "__main__":
    main()
