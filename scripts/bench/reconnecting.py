"""Tablets that all connect at once, as after an outage. Each searches once, and keeps its connection.

Arguments: how many, and the nodes' URLs. VARDE_CA and VARDE_TOKEN let them in.
"""

import os
import ssl
import sys
import time
from contextlib import suppress
from http.client import HTTPSConnection
from urllib.parse import urlsplit

from neighbour import PATIENCE, RefusedError, items, side_by_side

AT_ONCE = 250


def reconnect(url: str, tls: ssl.SSLContext) -> HTTPSConnection:
    give_up = time.monotonic() + 10 * PATIENCE
    account = {"Authorization": f"Bearer {os.environ['VARDE_TOKEN']}"}
    while time.monotonic() < give_up:
        connection = HTTPSConnection(urlsplit(url).netloc, timeout=PATIENCE, context=tls)
        with suppress(OSError):
            connection.request("GET", items(bbox="6,58,6.001,58.001"), headers=account)
            reply = connection.getresponse()
            if reply.read() and reply.status == 200:
                return connection
        connection.close()
        time.sleep(1)
    raise RefusedError(f"{url} did not let a tablet in")


def main() -> None:
    count, *urls = sys.argv[1:]
    tls = ssl.create_default_context(cafile=os.environ["VARDE_CA"])
    side_by_side(lambda tablet: reconnect(urls[tablet % len(urls)], tls), range(int(count)), AT_ONCE)


if __name__ == "__main__":
    main()
