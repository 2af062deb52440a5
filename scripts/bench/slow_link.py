"""A relay that stands for a mobile link. It has the delay, the rate, the packets' headers and the round trip
of TCP's handshake, but neither loss nor slow start."""

import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from queue import SimpleQueue
from socketserver import BaseRequestHandler, ThreadingTCPServer

SEGMENT, HEADERS = 1448, 52


class Direction:
    def __init__(self, kilobits: float, delay: float) -> None:
        self.delay, self._bytes_a_second = delay, kilobits * 125
        self._lock, self._busy_until = threading.Lock(), 0.0
        self.bytes = 0

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        under_way = SimpleQueue[tuple[float, bytes] | None]()

        def deliver() -> None:
            with suppress(OSError):
                while packet := under_way.get():
                    time.sleep(max(0, packet[0] - time.monotonic()))
                    sink.sendall(packet[1])
                sink.shutdown(socket.SHUT_WR)

        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        (deliverer := threading.Thread(target=deliver)).start()
        with suppress(OSError):
            while data := source.recv(SEGMENT):
                with self._lock:
                    self.bytes += (size := len(data) + HEADERS)
                    self._busy_until = max(self._busy_until, time.monotonic()) + size / self._bytes_a_second
                    under_way.put((self._busy_until + self.delay, data))
        under_way.put(None)
        deliverer.join()


@contextmanager
def slow_link(port: int, kilobits: float, round_trip: float) -> Iterator[tuple[int, Direction, Direction]]:
    """Gives its own port, the way up and the way down."""
    up, down = (Direction(kilobits, round_trip / 2) for _ in range(2))

    class Connection(BaseRequestHandler):
        def handle(self) -> None:
            time.sleep(round_trip)
            with socket.create_connection(("127.0.0.1", port)) as node:
                threading.Thread(target=up.carry, args=(self.request, node)).start()
                down.carry(node, self.request)

    with ThreadingTCPServer(("127.0.0.1", 0), Connection) as relay:
        threading.Thread(target=relay.serve_forever).start()
        try:
            yield relay.server_address[1], up, down
        finally:
            relay.shutdown()
