"""What RFC 9110, 9111 and 9112 ask of a server, and what proxies rely on."""

import socket
import time
from email.utils import parsedate_to_datetime
from urllib.parse import urlencode, urlsplit

import pytest
from service import next_link, point

BINARY = "application/vnd.varde.features"


def exchange(live, text):
    url = urlsplit(live.url)
    with socket.create_connection((url.hostname, url.port), 10) as link:
        link.sendall(text.encode())
        return link.makefile("rb").read().decode()


def test_every_reply_has_a_date_and_may_be_kept_by_no_cache(live, roads):
    [road] = live.add(roads, point(1, 1))
    items = f"/collections/{roads}/items"
    for method, path, headers in [
        ("GET", items, {}),
        ("GET", items, {"Accept": BINARY}),
        ("GET", items, {"Accept": BINARY + ";version=2"}),
        ("HEAD", f"{items}/{road}", {"Accept": BINARY}),
        ("OPTIONS", items, {}),
        ("DELETE", f"{items}/{road}", {}),
        *(("GET", path, {}) for path in ("/health", "/metrics", "/map", "/nothing")),
        ("GET", "/", {"Host": "unknown.example"}),
    ]:
        reply = live.call(method, path, None, headers=headers)
        assert reply.headers["Cache-Control"] == "no-store" + ", no-transform" * ("ETag" in reply.headers)
        assert abs(parsedate_to_datetime(reply.headers["Date"]).timestamp() - time.time()) < 60


@pytest.mark.parametrize("rest", ["", "/", "?f=json", "/collections?f=json"])
def test_a_target_may_be_a_whole_url(live, rest):
    reply = exchange(live, f"GET HTTP://maps:81{rest} HTTP/1.1\r\nHost: other\r\nConnection: close\r\n\r\n")
    assert reply.startswith("HTTP/1.1 200") and '"http://maps:81/collections"' in reply


def test_the_host_in_a_whole_url_is_checked(live):
    request = "GET http://unknown.example/ HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n"
    assert exchange(live, request).startswith("HTTP/1.1 403")


def test_empty_lines_before_a_request_are_ignored(live):
    request = "\r\nGET /health HTTP/1.1\r\nHost: localhost\r\n{}\r\n"
    replies = exchange(live, request.format("") + request.format("Connection: close\r\n"))
    assert replies.count("HTTP/1.1 200") == 2


@pytest.mark.parametrize(
    ("accept", "given"),
    [
        (f"application/geo+json, {BINARY};q=0", "application/geo+json"),
        (f"{BINARY};version=2; q=0.0, {BINARY};q=0.5", BINARY),
    ],
)
def test_a_weight_of_zero_rules_an_encoding_out(live, roads, accept, given):
    reply = live.call("GET", f"/collections/{roads}/items", 200, headers={"Accept": accept})
    assert reply.headers["Content-Type"] == given


def test_a_next_link_adds_only_its_cursor(live, roads):
    live.add(roads, *(point(1, 1, name="a b") for _ in range(3)))
    first = f"{live.url}/collections/{roads}/items?" + urlencode({"filter": "name = 'a b'", "limit": 1})
    second = next_link(live.get(first))
    third = next_link(live.get(second))
    assert [link.rpartition("&cursor=")[0] for link in (second, third)] == [first] * 2


def test_a_read_of_a_feature_heeds_its_conditions(live, roads):
    path = f"/collections/{roads}/items/{live.add(roads, point(1, 1))[0]}"
    tag, other = live.call("GET", path, 200).headers["ETag"], '"0000000000000001"'
    for known in (tag, f"{other}, W/{tag}", "*"):
        reply = live.call("GET", path, 304, headers={"If-None-Match": known})
        assert reply.headers["ETag"] == tag and reply.headers["Varde-Receipt"]
    assert live.call("GET", path, 200, headers={"If-None-Match": other, "If-Match": tag}).json()["geometry"]
    live.call("GET", path, 412, headers={"If-Match": other})


def test_a_weak_etag_is_refused_as_such(live, roads):
    path = f"/collections/{roads}/items/{live.add(roads, point(1, 1))[0]}"
    weak = {"If-Match": "W/" + live.call("GET", path, 200).headers["ETag"]}
    assert "is weak" in live.call("DELETE", path, 412, headers=weak).text
