#!/usr/bin/python3
"""Runs clang-tidy on the C++ sources but the tests. With BASE, only on those that differ from that commit.

It needs a build, for the generated files. Most of a file's time goes to the headers, so files that are
compiled alike are read as one bundle. Only what a file draws by itself counts as an objection.
"""

import json
import os
import re
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from tempfile import NamedTemporaryFile

ROOT = Path(__file__).resolve().parents[1]
BUILD = ROOT / "build"
FOLDER = BUILD / "tidy"
JOBS = int(os.environ.get("JOBS") or len(os.sched_getaffinity(0)))
BUNDLE_BYTES = 100_000
# Unused aliases and using-declarations are reported only in the main file, and macros would reach others.
MUST_BE_MAIN = re.compile(r"^using (?!namespace |enum )[^=;]*;|^ *namespace \w+ =|^#\s*(define|undef) ", re.M)
# Most of the names that a file declares outside functions and classes. One that is missed costs only time.
DECLARED = re.compile(
    r"^(?:class|struct|enum class|enum|using) (\w+)\b(?!::)"
    r"|^\w[^(=\n]*? (\w+)[({]"
    r"|(?:^constexpr.*?|,\s+)\b(k\w+) =",
    re.M,
)


@dataclass
class Bundle:
    files: list[Path] = field(default_factory=list)  # The first is the main one, and includes the others.
    names: set[str] = field(default_factory=set)

    def size(self) -> int:
        return sum(file.stat().st_size for file in self.files)


def sources() -> list[Path]:
    base = os.environ.get("BASE")
    listing = ["diff", "--name-only", "--diff-filter=d", "--merge-base", base] if base else ["ls-files"]
    names = subprocess.check_output(["git", *listing], cwd=ROOT, text=True).splitlines()
    return [ROOT / name for name in names if name.endswith(".cc") and not name.endswith("_test.cc")]


def read_commands() -> dict[Path, str]:
    """Version 22 skips the libraries' code, which halves its time. It needs its own precompiled headers."""
    text = (BUILD / "compile_commands.json").read_text()
    entries = json.loads(text.replace("clang++-19", "clang++-22").replace("cmake_pch.hxx.pch", "tidy.pch"))
    wanted = (entry for entry in entries if not re.search("VARDE_BREAKABLE|test_headers", entry["command"]))
    return {Path(entry["file"]): entry["command"] for entry in wanted}


def bundles_of(files: list[Path], commands: dict[Path, str]) -> list[list[Path]]:
    """The longest first. No two files of a bundle declare one name."""
    texts = {file: file.read_text() for file in files}
    mains = {file for file in files if MUST_BE_MAIN.search(texts[file])}
    alike: dict[str, list[Bundle]] = defaultdict(list)
    for file in sorted(files, key=lambda file: file not in mains):
        names = {"".join(groups) for groups in DECLARED.findall(texts[file])}
        others = alike[commands.get(file, str(file)).partition(" -o ")[0]]
        with_room = (one for one in others if one.size() < BUNDLE_BYTES and not one.names & names)
        bundle = None if file in mains else next(with_room, None)
        if bundle is None:
            others.append(bundle := Bundle())
        bundle.files.append(file)
        bundle.names |= names
    return [bundle.files for bundle in sorted(chain(*alike.values()), key=Bundle.size, reverse=True)]


def objections(files: list[Path]) -> str:
    with NamedTemporaryFile("w", suffix=".h", dir=FOLDER) as others:
        others.writelines(
            f'#include "{file}"  // NOLINT(bugprone-suspicious-include)\n' for file in files[1:]
        )
        others.flush()
        command = ["clang-tidy-22", "-p", str(FOLDER), "--config-file", ".clang-tidy", "--quiet"]
        command += [f"--extra-arg=-include{others.name}", str(files[0])]
        run = subprocess.run(command, cwd=ROOT, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return f"{run.stdout}{files[0]}: exit status {run.returncode}\n" if run.returncode != 0 else ""


def parts_of(files: list[Path], complaint: str) -> list[list[Path]]:
    """Of a bundle that has failed, perhaps only because its files do not go together."""
    blamed = [file for file in files if re.search(rf"^{re.escape(str(file))}:\d", complaint, re.M)] or files
    rest = [file for file in files if file not in blamed]
    return [[file] for file in blamed] + ([rest] if rest else [])


def main() -> int:
    commands = read_commands()
    database = [{"directory": str(BUILD), "file": str(file), "command": commands[file]} for file in commands]
    FOLDER.mkdir(exist_ok=True)
    (FOLDER / "compile_commands.json").write_text(json.dumps(database))
    headers = [file for file in commands if "-emit-pch" in commands[file]]
    # Macros and warnings do not show through a precompiled header, so each of ours is also read by itself.
    own_headers = [[file] for file in headers if file.parent.name.endswith("_headers.dir")]
    bundles = bundles_of(sources(), commands) + own_headers

    with ThreadPoolExecutor(JOBS) as pool:
        list(pool.map(lambda file: subprocess.check_call(commands[file], shell=True, cwd=BUILD), headers))
        found = []
        while bundles:
            print(f"Reading {sum(map(len, bundles))} files in {len(bundles)} bundles", flush=True)
            failed = [pair for pair in zip(bundles, pool.map(objections, bundles), strict=True) if pair[1]]
            found += [text for files, text in failed if len(files) == 1]
            bundles = [part for files, text in failed if len(files) > 1 for part in parts_of(files, text)]
    print(*found, sep="", end="")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
