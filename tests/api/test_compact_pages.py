"""Version 2 of binary pages, read as docs/reference/encoding.md describes it, holds what version 1 does."""

import random
import struct

import pytest
from cluster import wait_until
from service import insert, line, point

BINARY = "application/vnd.varde.features"


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, threads=1, shard_features=300)


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, size):
        self.at += size
        assert self.at <= len(self.data)
        return self.data[self.at - size : self.at]

    def varint(self):
        value = shift = 0
        while (byte := self.take(1)[0]) >= 0x80:
            value, shift = value | (byte & 0x7F) << shift, shift + 7
        return value | byte << shift

    def text(self):
        return self.take(self.varint())

    def rest(self):
        return self.take(len(self.data) - self.at)

    def more(self):
        return self.at < len(self.data)


def plain_rows(page):
    while page.more():
        size, version = struct.unpack("<I8s", page.take(12))
        row = Reader(page.take(size))
        home, tag, _, flags = struct.unpack("<8s8s16sB", row.take(33))
        row.take(128 if flags & 4 else 0)
        yield tag, home, version, row.text(), row.text(), row.rest()


def spell(coded, entries):
    if not coded.more():
        return b"null"
    members = []
    for code in coded.text():
        member = entries[code]
        if code == 0 or member.endswith(b":"):
            size, quoted = divmod(coded.varint(), 2)
            member += b'"' * quoted + coded.take(size) + b'"' * quoted
        members.append(member)
    return b"{" + b",".join(members) + b"}"


def key_of_first_vertex(geometry):
    """Of a point or a short line in degrees."""
    scale, _, _, _, _ = geometry.take(5)
    numbers, key = Reader(geometry.text()), 0
    for axis in range(2):
        if scale == 255:
            [degrees] = struct.unpack("<d", numbers.take(8))
        else:
            zigzag = numbers.varint()
            degrees = (zigzag >> 1 ^ -(zigzag & 1)) / 10**scale
        step = 2**30 + int(degrees * 2**21 // 1)
        key |= sum((step >> bit & 1) << 2 * bit + axis for bit in range(31))
    return struct.pack("<Q", key)


def compact_rows(page):
    entries, version = {0: b""}, None
    while page.more():
        head = page.varint()
        if head & 1:
            code = page.take(1)[0]
            entries[code] = page.take(head >> 3)
            continue
        version = page.take(8) if head & 2 else version
        home = page.take(8) if head & 4 else None
        tag, row = page.take(8), Reader(page.take(head >> 3))
        client_id, properties, geometry = row.text(), spell(Reader(row.text()), entries), row.rest()
        yield tag, home or key_of_first_vertex(Reader(geometry)), version, client_id, properties, geometry


def read_pages(live, collection, accept, **parameters):
    """The version byte, each page's rows, and the bytes of all."""
    pages, size, cursor = [], 0, {}
    while True:
        path = f"/collections/{collection}/items"
        reply = live.call("GET", path, 200, params=parameters | cursor, headers={"Accept": accept})
        page = Reader(reply.content)
        version, _, count, _, after = page.take(1)[0], page.take(8), page.varint(), page.text(), page.text()
        assert reply.headers["Content-Type"] == {1: BINARY, 2: BINARY + ";version=2"}[version]
        pages.append(sorted((compact_rows if version == 2 else plain_rows)(page)))
        assert len(pages[-1]) == count
        size, cursor = size + len(reply.content), {"cursor": after.decode()}
        if not after:
            return version, pages, size


def fill(live, collection, named):
    draw = random.Random(1)

    def feature(number):
        x, y = round(draw.uniform(-170, 170), 5), round(draw.uniform(-80, 80), 5)
        shape = point(x, y) if number % 2 else line((x, y), (round(x + 0.5, 5), y))
        tags = {"number": number, "surface": draw.choice(["gravel", "asphalt"]), "owner": "Nordkart"}
        tags |= {"name": f'Å "{number}"', "surveyed_by": "aerial photo"}
        return shape | {"properties": tags if number % 50 else None} | ({"id": number} if named else {})

    for first in (0, 700):
        live.commit(*(insert(collection, feature(first + number)) for number in range(700)))


@pytest.mark.parametrize("ids", ["server", "client"])
def test_both_versions_hold_the_same_rows(live, ids):
    collection = live.collection(ids=ids)
    fill(live, collection, named=ids == "client")
    for parameters in (
        {"limit": 10_000},
        {"limit": 333},
        {"limit": 20, "bbox": "-40,-30,50,20"},
        {"limit": 100, "filter": "surface = 'gravel' AND number > 900"},
        {"limit": 500, "properties": "name"},
    ):
        old = read_pages(live, collection, BINARY, **parameters)
        new = read_pages(live, collection, BINARY + ";version=2", **parameters)
        assert (old[0], new[0]) == (1, 2)
        assert new[1] == old[1] and len(old[1][0]) >= 20
        assert new[2] < old[2] * (0.5 if parameters == {"limit": 10_000} else 1)


def test_large_rows_and_their_stubs_come_whole(live):
    collection = live.collection()
    fill(live, collection, named=False)
    wait_until(lambda: len(live.get("/cluster")["shards"]) > 3)
    for size, shape in ((40_000, [(5, 5), (6, 6)]), (90_000, [(-170, -80), (170, 80)])):
        live.add(collection, *(line(*shape, text=f"{number:02}" * (size // 2)) for number in range(60)))
        for parameters in ({"limit": 10_000}, {"limit": 7, "bbox": "0,0,30,30"}):
            old = read_pages(live, collection, BINARY, **parameters)[1]
            new = read_pages(live, collection, BINARY + ";version=2", **parameters)[1]
            assert new == old and sum(len(row[4]) > size for page in old for row in page) == 60


@pytest.mark.parametrize(
    ("accept", "version"),
    [
        (f'text/html, {BINARY} ; q=0.9; version="2"', 2),
        (f"{BINARY};version=1", 1),
        (f"{BINARY};version=20", 1),
        (f"{BINARY}, text/plain;version=2", 1),
    ],
)
def test_only_the_parameter_selects_version_2(live, roads, accept, version):
    assert read_pages(live, roads, accept)[0] == version
