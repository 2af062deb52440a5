"""How the machines of one benchmark share figures and wait for each other. Each serves only data."""

import http.server
import threading
import time
import urllib.request
from collections.abc import Callable

PORT = 7500


class Board:
    """Serves what `pages` gives for each name."""

    def __init__(self, address: str, pages: Callable[[str], bytes | None]) -> None:
        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                page = pages(self.path[1:])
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
    give_up = time.monotonic() + limit
    while (found := read(machine, page)) is None:
        if time.monotonic() > give_up:
            raise TimeoutError(f"{machine} has not shown {page} for {limit:.0f} s")
        time.sleep(0.25)
    return found
