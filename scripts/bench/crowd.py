"""Thousands of plain HTTP clients. Each has a connection, and repeats a request until it succeeds."""

import heapq
import itertools
import multiprocessing
import os
import random
import re
import resource
import select
import socket
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from multiprocessing.connection import Connection

FIRST_BACKOFF, LONGEST_BACKOFF = 0.1, 2.0  # As Varde's own client has after a 429.
LENGTH = re.compile(rb"\r\ncontent-length: (\d+)", re.IGNORECASE)


@dataclass(frozen=True)
class Crowd:
    ports: Sequence[int]
    request: Callable[[], bytes]
    connections: int
    seconds: int
    rate: float = float("inf")  # Of new requests. One that finds every connection busy waits for one.
    timeout: float | None = None  # Then a client closes its connection, and asks again on a new one.


@dataclass
class Tally:
    """By second. Status 0 is a timeout."""

    statuses: Counter[tuple[int, int]] = field(default_factory=Counter)
    times: defaultdict[tuple[int, int], list[float]] = field(default_factory=lambda: defaultdict(list))
    busiest: float = 0  # The share of a core that the busiest process used.
    ended: float = 0

    def count(self, status: int, seconds: range) -> int:
        return sum(self.statuses[second, status] for second in seconds)

    def sorted_times(self, status: int, seconds: range) -> list[float]:
        return sorted(itertools.chain(*(self.times[second, status] for second in seconds))) or [0.0]


@dataclass(slots=True)
class Client:
    port: int
    link: socket.socket
    request: bytes = b""
    sent: float = 0  # Zero unless a reply is awaited.
    backoff: float = 0
    reply: bytes = b""


def is_whole(reply: bytes) -> bool:
    head = reply.find(b"\r\n\r\n")
    if length := LENGTH.search(reply, 0, max(head, 0)):
        return len(reply) == head + 4 + int(length[1])
    return head >= 0 and reply.endswith(b"\r\n0\r\n\r\n")


class Process:
    """One core's share of a crowd."""

    def __init__(self, crowd: Crowd) -> None:
        self.crowd, self.tally, self.poller = crowd, Tally(), select.epoll()
        self.clients: dict[int, Client] = {}
        ports = itertools.islice(itertools.cycle(crowd.ports), crowd.connections)
        self.idle = deque(self.connect(port) for port in ports)
        self.retries: list[tuple[float, int]] = []
        self.awaited: deque[tuple[float, Client]] = deque()
        self.began = self.now = 0.0

    def connect(self, port: int) -> Client:
        client = Client(port, socket.socket())
        client.link.connect(("127.0.0.1", port))
        self.clients[client.link.fileno()] = client
        self.poller.register(client.link, select.EPOLLIN)
        return client

    def send(self, client: Client) -> None:
        client.link.sendall(client.request)
        client.sent = self.now
        if self.crowd.timeout:
            self.awaited.append((self.now, client))

    def note(self, client: Client, status: int) -> None:
        key = int(self.now - self.began), status
        self.tally.statuses[key] += 1
        self.tally.times[key].append(self.now - client.sent)
        client.sent, client.reply = 0, b""

    def receive(self, client: Client) -> None:
        if not (data := client.link.recv(1 << 16)):
            raise ConnectionError("a node closed a connection")
        client.reply += data
        if not is_whole(client.reply):
            return
        if (status := int(client.reply[9:12])) not in (200, 429, 503, 504):
            raise ValueError(f"unexpected reply: {data[:500]!r}")
        self.note(client, status)
        if status == 200:
            self.idle.append(client)
        else:
            client.backoff = min(max(2 * client.backoff, FIRST_BACKOFF), LONGEST_BACKOFF)
            due = self.now + client.backoff * random.uniform(0.5, 1)
            heapq.heappush(self.retries, (due, client.link.fileno()))

    def give_up(self, timeout: float) -> None:
        while self.awaited and self.awaited[0][0] + timeout < self.now:
            sent, old = self.awaited.popleft()
            if old.sent == sent:
                self.note(old, 0)
                del self.clients[old.link.fileno()]
                old.link.close()
                client = self.connect(old.port)
                client.request, client.backoff = old.request, old.backoff
                self.send(client)

    def run(self, began: float) -> Tally:
        self.began, started = began, 0
        time.sleep(max(0, began - time.time()) + 1e-3)
        used = time.process_time()
        while (now := time.time()) < began + self.crowd.seconds:
            self.now = now
            while self.idle and started < (now - began) * self.crowd.rate:
                client = self.idle.popleft()
                client.request, client.backoff = self.crowd.request(), 0
                self.send(client)
                started += 1
            while self.retries and self.retries[0][0] < now:
                self.send(self.clients[heapq.heappop(self.retries)[1]])
            ready = self.poller.poll(0.001)
            self.now = time.time()
            for descriptor, _ in ready:
                self.receive(self.clients[descriptor])
            if self.crowd.timeout:
                self.give_up(self.crowd.timeout)
        self.tally.busiest = (time.process_time() - used) / self.crowd.seconds
        return self.tally


def serve(crowd: Crowd, core: int, pipe: Connection) -> None:
    os.sched_setaffinity(0, {core})
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    process = Process(crowd)
    pipe.send("connected")
    pipe.send(process.run(pipe.recv()))


def offer(crowd: Crowd, cores: Sequence[int]) -> Tally:
    """Runs a process on each core. At the end all clients disconnect, whatever they wait for."""
    share = replace(crowd, connections=crowd.connections // len(cores), rate=crowd.rate / len(cores))
    forks, pipes = multiprocessing.get_context("fork"), []
    for core in cores:
        ours, theirs = forks.Pipe()
        forks.Process(target=serve, args=(share, core, theirs), daemon=True).start()
        theirs.close()
        pipes.append(ours)
    for pipe in pipes:
        pipe.recv()
    began = time.time() + 0.2
    for pipe in pipes:
        pipe.send(began)
    total = Tally(ended=began + crowd.seconds)
    for tally in [pipe.recv() for pipe in pipes]:
        total.statuses += tally.statuses
        total.busiest = max(total.busiest, tally.busiest)
        for key, times in tally.times.items():
            total.times[key] += times
    if total.busiest > 0.9:
        raise RuntimeError("the clients were the limit; give them more processors")
    return total
