#!/usr/bin/python3
"""Runs each new or changed test ten times on crowded cores, and fails if any run does.

Five copies of a test run at once on three cores, where CI has two tests. The simulator's tests are left out,
since they go the same way each time.
"""

import argparse
import ast
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

ROOT = Path(__file__).resolve().parent.parent
sys.path.append(str(ROOT / "tests"))
from scheduling import core_groups  # noqa: E402

COPIES, ROUNDS = 5, 2

Command = list[str]


def git(*arguments: str) -> str:
    return subprocess.check_output(["git", *arguments], cwd=ROOT, text=True)


def definitions(source: str) -> dict[str, list[ast.stmt]]:
    """A module's statements, by each name that they bind."""
    found: dict[str, list[ast.stmt]] = {}
    for statement in ast.parse(source).body:
        if isinstance(statement, ast.FunctionDef | ast.ClassDef):
            names = [statement.name]
        else:
            parts = (part for part in ast.walk(statement) if isinstance(part, ast.Name))
            names = [part.id for part in parts if isinstance(part.ctx, ast.Store)]
        for name in names:
            found.setdefault(name, []).append(statement)
    return found


def changed_tests(old_source: str, new_source: str) -> list[str]:
    """Those that differ, or that use a function, fixture or constant of their file that does."""
    old, new = definitions(old_source), definitions(new_source)
    changed = {name for name in new if [*map(ast.dump, new[name])] != [*map(ast.dump, old.get(name, []))]}

    def uses(name: str) -> set[str]:
        parts = [part for statement in new[name] for part in ast.walk(statement)]
        return {part.id for part in parts if isinstance(part, ast.Name)} | {
            part.arg for part in parts if isinstance(part, ast.arg)
        }

    while users := {name for name in new.keys() - changed if uses(name) & changed}:
        changed |= users
    return [name for name in new if name in changed and name.lower().startswith("test")]


def pytest(tests: list[str]) -> list[Command]:
    return [[sys.executable, "-m", "pytest", f"-n{COPIES}", "--dist=each", *tests]]


def rounds_since(base: str) -> dict[str, list[Command]]:
    """For each file or program, the commands that run at once."""
    start = git("merge-base", base, "HEAD").strip()
    old_files = set(git("ls-tree", "-r", "--name-only", start).splitlines())
    paths = git("diff", "--name-only", "--diff-filter=d", start) + git("ls-files", "-o", "--exclude-standard")
    rounds = {}
    for path in paths.splitlines():
        if re.fullmatch(r"tests/.*\btest_\w+\.py", path):
            old = git("show", f"{start}:{path}") if path in old_files else ""
            if names := changed_tests(old, (ROOT / path).read_text()):
                rounds[path] = pytest([f"{path}::{name}" for name in names])
        elif path.endswith("_test.cc"):
            top, folder = Path(path).parts[:2]
            if "real-time" in (ROOT / top / folder / "CMakeLists.txt").read_text():
                rounds[f"{folder}_test"] = COPIES * [[f"build/bin/{folder}_test", "--gtest_brief=1"]]
    return rounds


def run_at_once(commands: list[Command], cores: list[int]) -> str:
    """The output of those that fail."""

    def run(command: Command) -> str:
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *command]
        done = subprocess.run(pinned, cwd=ROOT, capture_output=True, text=True, check=False)
        return f"{done.stdout}{done.stderr}Exit status {done.returncode}\n" if done.returncode else ""

    with ThreadPoolExecutor(len(commands)) as pool:
        return "".join(pool.map(run, commands))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base", default="main", help="the commit to compare with (default: main)")
    parser.add_argument("tests", nargs="*", help="Python tests to run instead, as pytest names them")
    options = parser.parse_args()
    rounds = {test: pytest([test]) for test in options.tests} or rounds_since(options.base)
    free: SimpleQueue[list[int]] = SimpleQueue()
    for cores in core_groups():
        free.put(cores)

    def passes(name: str) -> bool:
        cores = free.get()
        failures = run_at_once(rounds[name], cores)
        free.put(cores)
        print(f"{failures}{name}: {'FAILED' if failures else f'passed {COPIES} times'}", flush=True)
        return not failures

    names = ROUNDS * list(rounds)
    with ThreadPoolExecutor(free.qsize()) as pool:
        failed = {name for name, passed in zip(names, pool.map(passes, names), strict=True) if not passed}
    print(f"{len(failed)} of {len(rounds)} are unsteady", *sorted(failed))
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
