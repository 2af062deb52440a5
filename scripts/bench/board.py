"""How the machines of one benchmark share figures and wait for each other. Each serves only data."""

import http.server
import threading
import time
import urllib.request
from collections.abc import Callable

PORT = 7500
LONGEST_SILENCE = 60


class Board:
    """Serves what `pages` gives for each name."""

    def __init__(self, address: str, pages: Callable[[str], bytes | None]) -> None:
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                page = pages(self.path[1:]) if self.path != "/" else b""
                self.send_response(404 if page is None else 200)
                self.end_headers()
                self.wfile.write(page or b"")

            def log_message(self, *_: object) -> None:
                pass

        http.server.ThreadingHTTPServer.request_queue_size = 256
        server = http.server.ThreadingHTTPServer((address, PORT), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()


def fetch(url: str, timeout: float = 10) -> bytes | None:
    try:
        with urllib.request.urlopen(url, timeout=timeout) as reply:
            return bytes(reply.read())
    except OSError:
        return None


def read(machine: str, page: str, timeout: float = 10) -> bytes | None:
    return fetch(f"http://{machine}:{PORT}/{page}", timeout)


def wait_for(machine: str, page: str, limit: float) -> bytes:
    """Gives up sooner on a machine that does not answer at all."""
    heard = began = time.monotonic()
    while (found := read(machine, page)) is None:
        if read(machine, "") is not None:
            heard = time.monotonic()
        if time.monotonic() - heard > LONGEST_SILENCE:
            raise TimeoutError(f"{machine} has not answered for {LONGEST_SILENCE} s")
        if time.monotonic() - began > limit:
            raise TimeoutError(f"{machine} has not shown {page} for {limit:.0f} s")
        time.sleep(0.25)
    return found
