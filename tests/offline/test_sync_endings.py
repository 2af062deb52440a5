"""A sync or a checkout gets to its end, and what it reports is on the disk."""

import os
import socket
import sqlite3
import subprocess
from contextlib import ExitStack, closing, suppress

from cluster import VARDE
from service import delete, point
from tablet import Tablet, client


def test_a_download_of_many_pages_drops_what_no_sketch_could_name(live, roads, tmp_path, monkeypatch):
    ids = live.add(roads, *(point(n / 1000, 1, name=f"{n}", note="x" * 1200) for n in range(2100)))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads).check_out()
    gone = set(ids[:10])
    live.commit(*(delete(roads, id) for id in gone))
    # As when over 100,000 have gone.
    monkeypatch.setattr(client.exchange, "missing_from", lambda _, etags: None if gone & set(etags) else [])
    assert tablet.sync().received == 10
    tablet.assert_equals(live)


def test_the_command_tries_again_if_its_connection_was_closed(tablet):
    tablet.change("a", lanes=2)
    with socket.create_server(("127.0.0.1", 0)) as node, closing(sqlite3.connect(tablet.path)) as saving:
        node.settimeout(30)
        saving.execute("BEGIN IMMEDIATE")
        command = [VARDE, "sync", "--url", f"http://127.0.0.1:{node.getsockname()[1]}", tablet.path]
        with subprocess.Popen(command, stderr=subprocess.PIPE) as sync, ExitStack() as links:
            node.accept()[0].close()
            saving.rollback()
            node.settimeout(0.1)
            while sync.poll() is None:
                with suppress(TimeoutError):
                    again = links.enter_context(node.accept()[0])
                    again.sendall(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\n\r\n")
            assert b"run the same command again" in sync.stderr.read()


def test_the_name_of_a_new_checkout_is_synced(live, roads, tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda folder: synced.append(os.listdir(folder)))
    client.Client(live.url).checkout(tmp_path / "d.gpkg", roads)
    assert synced == [["d.gpkg"]]
