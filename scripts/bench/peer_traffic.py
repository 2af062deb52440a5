"""What the nodes of a local cluster send each other. It is counted from outside, so any version will do."""

import re
import struct
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from io import BytesIO
from typing import IO

from servers import HERE, Varde

SOURCES = HERE.parent.parent / "src"
REPLY, RAFT = 0, 1  # Verbs.
FRAME_HEAD, LARGEST_MESSAGE = 8, 64 << 20
STAMP = re.compile(rb"\x80\x00..\xfe\xff\xff\xfe", re.DOTALL)  # As in src/base/codec_walk.h.

Flow = tuple[int, int]  # The ports that it is from and to.


def peer_ports(cluster: Varde) -> range:
    ports = [int(node["peer"].rpartition(":")[2]) for node in cluster.listing()]
    return range(min(ports), max(ports) + 1)


def packets_sent(cluster: Varde, bare: bool = False) -> Counter[Flow]:
    """By each open link since it opened, as the kernel counts. Only `bare` counts mere acknowledgements."""
    ports = peer_ports(cluster)
    ends = (f"( {end} >= :{ports[0]} and {end} <= :{ports[-1]} )" for end in ("sport", "dport"))
    sockets = subprocess.check_output(["ss", "-HOtin", " or ".join(ends)], text=True)
    found = re.findall(rf":(\d+) +\S+:(\d+) .* {'' if bare else 'data_'}segs_out:(\d+)", sockets)
    return Counter({(int(source), int(target)): int(sent) for source, target, sent in found})


def payloads(capture: IO[bytes]) -> Iterator[tuple[float, Flow, bytes]]:
    """Of a pcap file of TCP over IPv4 over Ethernet, each with its time."""
    capture.read(24)
    while head := capture.read(16):
        second, microsecond, size, _ = struct.unpack("=4I", head)
        ip = capture.read(size)[14:]
        tcp = ip[4 * (ip[0] & 15) :]
        if payload := tcp[4 * (tcp[12] >> 4) :]:
            source, target = struct.unpack_from("!HH", tcp)
            yield second + microsecond / 1e6, (source, target), payload


def varint(stream: BytesIO) -> int:
    value = shift = 0
    while (byte := stream.read(1)[0]) >= 0x80:
        value, shift = value | (byte & 0x7F) << shift, shift + 7
    return value | byte << shift


class Kinds:
    """Names messages as the sources do. A reply goes under its request's name."""

    def __init__(self) -> None:
        headers = "".join(path.read_text() for path in SOURCES.rglob("*.h"))
        named = re.findall(r"struct (\w+) {\s*static constexpr Verb kVerb = (\d+)", headers)
        self.verbs = {int(verb): name for name, verb in named}
        self.raft = re.findall(r"std::variant<(RequestVote, [^>]*)> body", headers)[0].split(", ")
        self.calls: dict[int, str] = {}

    def of(self, message: bytes) -> str:
        stream = BytesIO(message)
        verb, _sent_at, _format = varint(stream), stream.read(8), varint(stream)
        if verb == REPLY:
            return self.calls.pop(varint(stream), "other replies")
        if verb == RAFT:
            stream.read(8 if STAMP.match(message, stream.tell()) else 0)
            _group, _members, _term, body = (varint(stream) for _ in range(4))
            return str(self.raft[body])
        name = str(self.verbs.get(verb, f"verb {verb}"))
        if stream.tell() < len(message):
            self.calls[varint(stream)] = name  # It means nothing unless this is a request.
        return name


@dataclass
class Tally:
    """By kind of message. A packet is shared equally among the messages that end in it."""

    packets: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    messages: Counter[str] = field(default_factory=Counter)
    size: Counter[str] = field(default_factory=Counter)
    began: float = 0
    ended: float = 0

    def table(self, rate: float) -> str:
        operations = rate * (self.ended - self.began)
        rows = [f"{'for each operation':24}{'packets':>9}{'messages':>10}{'bytes':>8}"]
        for kind, packets in sorted(self.packets.items(), key=lambda each: -each[1]):
            if (share := packets / operations) >= 0.001:
                messages, size = self.messages[kind] / operations, self.size[kind] / operations
                rows.append(f"{kind:24}{share:9.3f}{messages:10.3f}{size:8.0f}")
        return "\n".join(rows)


def take_messages(unread: bytearray) -> Iterator[bytes]:
    while len(unread) >= FRAME_HEAD:
        end = FRAME_HEAD + struct.unpack_from("<I", unread)[0]
        if not 2 * FRAME_HEAD < end <= LARGEST_MESSAGE:  # A greeting, or the capture began in mid-message.
            unread.clear()
        if len(unread) < end:
            return
        yield bytes(unread[FRAME_HEAD:end])
        del unread[:end]


def tally(cluster: Varde, seconds: int) -> Tally:
    """Captures the links for so long. That needs tcpdump and the right to run it, and no TLS."""
    ports, kinds, counts = peer_ports(cluster), Kinds(), Tally()
    unread: defaultdict[Flow, bytearray] = defaultdict(bytearray)
    with tempfile.TemporaryFile() as capture:
        only = f"ip and tcp portrange {ports[0]}-{ports[-1]}"
        tcpdump = ["tcpdump", "-i", "lo", "-B", "500000", "-w", "-", only]
        subprocess.run(["timeout", "--preserve-status", str(seconds), *tcpdump], stdout=capture, check=True)
        capture.seek(0)
        for time, flow, payload in payloads(capture):
            counts.began, counts.ended = counts.began or time, time
            unread[flow] += payload
            messages = list(take_messages(unread[flow]))
            counts.packets["parts of long messages"] += not messages
            for message in messages:
                kind = kinds.of(message)
                counts.packets[kind] += 1 / len(messages)
                counts.messages[kind] += 1
                counts.size[kind] += len(message)
    return counts
