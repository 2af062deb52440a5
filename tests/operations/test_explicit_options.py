"""What the command line says wins over the environment, in every command that the help lists."""

import os
import re
import subprocess
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from cluster import VARDE, varde, wait_until

WORKSPACE = "00000000000000ab"
# What each command that takes --url needs before it sends anything.
ARGUMENTS = {
    "account add": "kari --role reader",
    "account revoke": "kari",
    "admin rescue": "--data . rescued",
    "admin accept-loss": "0-1",
    "admin drain": "4",
    "admin remove": "4",
    "admin trust-disk": "4 --accept-loss",
    "archive start": "archive",
    "backup": "new-backup",
    "bench": "--features 10000",
    "check": "--seconds 1",
    "checkout": "--collection roads new.gpkg",
    "collection delete": "roads --confirm roads",
    "collection history": "roads",
    "collection indexes": "roads",
    "collection purge": "roads --confirm roads",
    "collection rules": "roads",
    "collection undelete": "roads --as roads",
    "count": "roads",
    "export": "--collection roads",
    "generate": "--features 10000",
    "group remove": "town",
    "group set": "town --role reader",
    "history": "roads 1",
    "import": "--collection roads roads.geojson",
    "issuer set": "https://127.0.0.1:1 --audience varde",
    "near": "roads --point 1,2",
    "probe": "search",
    "restore": "backup",
    "revert": WORKSPACE,
    "snapshot release": "1",
    "snapshot renew": "1",
    "sync": "roads.gpkg",
    "workspace approve": f"{WORKSPACE} --shown x",
    "workspace changes": WORKSPACE,
    "workspace commit": WORKSPACE,
    "workspace conflicts": WORKSPACE,
    "workspace discard": WORKSPACE,
    "workspace editors": f"{WORKSPACE} ola",
    "workspace hand-over": f"{WORKSPACE} ola",
    "workspace open": "edit",
    "workspace rebase": f"{WORKSPACE} --up-to 1",
    "workspace share": f"{WORKSPACE} ola",
    "workspace violations": WORKSPACE,
    "workspace withdraw": WORKSPACE,
}
IGNORE_THE_VARIABLE = {"generate", "check"}


def commands(*path):
    """Every command and its help."""
    text = varde(*path, "--help").stdout
    yield " ".join(path), text
    for name in re.findall(r"^  (\S+)", text.partition("\nSubcommands:\n")[2].split("\n\n")[0], re.MULTILINE):
        yield from commands(*path, name)


@contextmanager
def listener():
    """The URL of a server that refuses everything, and the requests that it has had."""
    requests = []

    class Handler(BaseHTTPRequestHandler):
        def parse_request(self):
            if super().parse_request():
                requests.append(self.requestline)
                self.send_error(403)
            return False

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", requests
        finally:
            server.shutdown()


@pytest.fixture
def folder(tmp_path, make_cluster):
    (tmp_path / "roads.geojson").write_text('{"type": "Feature", "geometry": null, "properties": {}}')
    url = make_cluster(nodes=1).url
    varde("backup", tmp_path / "backup", "--url", url)
    for command, name in (("import", "roads.geojson"), ("checkout", "roads.gpkg")):
        varde(command, "--collection", "roads", tmp_path / name, "--url", url)
    return tmp_path


def servers_asked(folder, command, with_option):
    with listener() as (variable, by_variable), listener() as (option, by_option):
        line = [VARDE, *command.split(), *(["--url", option] if with_option else [])]
        line += ARGUMENTS.get(command, "").split()
        environment = {**os.environ, "VARDE_URL": variable}
        with subprocess.Popen(line, cwd=folder, env=environment, stdout=subprocess.DEVNULL) as process:
            try:
                wait_until(lambda: by_variable or by_option or process.poll() is not None)
            finally:
                process.kill()
        return {"variable": bool(by_variable), "option": bool(by_option)}


def test_url_wins_over_its_variable_in_every_command(folder):
    remote = [command for command, text in commands() if re.search(r"^ +--url ", text, re.MULTILINE)]
    assert set(remote) > set(ARGUMENTS)
    for command in remote:
        assert servers_asked(folder, command, True) == {"variable": False, "option": True}, command
        if command not in IGNORE_THE_VARIABLE:
            assert servers_asked(folder, command, False) == {"variable": True, "option": False}, command


def test_no_option_lets_the_parser_read_the_environment():
    """CLI11 applies such a variable through commands that were not chosen, which share their options."""
    assert [command for command, text in commands() if "(Env:" in text] == []


def test_an_empty_url_does_not_fall_back_on_the_variable():
    with listener() as (url, requests):
        done = varde("admin", "remove", 4, "--url", "", env={**os.environ, "VARDE_URL": url}, check=False)
    assert done.returncode != 0 and requests == []
