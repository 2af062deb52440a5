"""Version 2 of binary pages, as docs/reference/api.md and docs/reference/encoding.md describe it."""

import base64
import json
import string
import struct
from dataclasses import dataclass

from .errors import Unavailable
from .packed import first_vertex, read_bytes, read_varint
from .routing import key_of
from .values import Feature

MEDIA_TYPE = "application/vnd.varde.features;version=2;order=position"
VERSION = b"\x02"

_ENTRY, _HAS_VERSION, _HAS_HOME = 1, 2, 4
_ID_DIGITS = bytes.maketrans(
    (string.ascii_uppercase + string.ascii_lowercase + string.digits + "+/").encode(),
    ("-" + string.digits + string.ascii_uppercase + "_" + string.ascii_lowercase).encode(),
)
_FIRST_CAPITAL = 11 << 126
_HOME_AND_TAG = struct.Struct("<QQ").unpack_from


@dataclass(frozen=True)
class Page:
    features: list[Feature]
    snapshot: str
    receipt: str
    cursor: str | None  # Of the next one.


def spell_ids(numbers: list[int]) -> list[str]:
    data = b"".join([(_FIRST_CAPITAL + number).to_bytes(18, "big") for number in numbers])
    text = base64.b64encode(data).translate(_ID_DIGITS).decode()
    return [text[at + 2 : at + 24] for at in range(0, len(text), 24)]


class _Dictionary:
    def __init__(self) -> None:
        self._members = [b""] * 256  # As formats for their literals.
        self.define(0, b"")

    def define(self, code: int, text: bytes) -> None:
        self._members[code] = text.replace(b"%", b"%%") + b"%b" * (not code or text.endswith(b":"))

    def spell(self, coded: bytes) -> bytes:
        """The members of an object, as JSON."""
        if not coded:
            return coded
        codes, at = read_bytes(coded, 0)
        literals = []
        while at < len(coded):
            head = coded[at]
            head, start = (head, at + 1) if head < 128 else read_varint(coded, at)
            at = start + (head >> 1)
            literals.append(b'"%b"' % coded[start:at] if head & 1 else coded[start:at])
        members = self._members
        return b",".join([members[code] for code in codes]) % tuple(literals)


def read_page(body: bytes) -> Page:
    snapshot = body[8:0:-1].hex()
    try:
        count, at = read_varint(body, 9)
        receipt, at = read_bytes(body, at)
        cursor, at = read_bytes(body, at)
        features = read_rows(body, at)
    except (IndexError, ValueError, struct.error) as error:
        raise Unavailable("unavailable", "a page came cut short or damaged") from error
    if len(features) != count:
        raise Unavailable("unavailable", f"a page came with {len(features)} of its {count} rows")
    return Page(features, snapshot, receipt.decode(), cursor.decode() or None)


def read_rows(body: bytes, at: int = 0) -> list[Feature]:
    dictionary = _Dictionary()
    numbers, client_ids, geometries, texts, etags = [], [], [], [], []
    etag = ""
    while at < len(body):
        head, at = read_varint(body, at)
        if head & _ENTRY:
            dictionary.define(body[at], body[at + 1 : at + 1 + (head >> 3)])
            at += 1 + (head >> 3)
            continue
        if head & _HAS_VERSION:
            etag = f'"{body[at + 7 : at - 1 : -1].hex()}"'
        etags.append(etag)
        start = at + (8 if head & _HAS_VERSION else 0) + (16 if head & _HAS_HOME else 8)
        if start + (head >> 3) > len(body):
            raise ValueError("a row is cut short")
        client_id, at = read_bytes(body, start)
        coded, at = read_bytes(body, at)
        geometry, at = body[at : start + (head >> 3)], start + (head >> 3)
        if client_id:
            client_ids.append(client_id)
        else:
            home, tag = _HOME_AND_TAG(body, start - 16)
            numbers.append((home if head & _HAS_HOME else key_of(*first_vertex(geometry))) << 64 | tag)
        geometries.append(geometry)
        texts.append(dictionary.spell(coded))
    if at != len(body):
        raise ValueError("the rows are cut short")
    # A collection's ids are all of one kind.
    ids = json.loads(b"[%b]" % b",".join(client_ids)) if client_ids else spell_ids(numbers)
    properties = json.loads(b"[{%b}]" % b"},{".join(texts))
    return list(map(Feature.from_row, ids, geometries, properties, etags))
