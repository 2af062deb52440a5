"""A compressed reply is the plain one, as zlib reads it."""

import http.client
import os
import random
import subprocess
import zlib
from urllib.parse import urlsplit

import pytest
from service import line, point


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    """Its shards do not split. Two reads must give one page, and a page may end early while they do."""
    return make_module_cluster(nodes=3)


def raw_get(live, path, accepted, method="GET"):
    connection = http.client.HTTPConnection(urlsplit(live.url).netloc, timeout=60)
    connection.request(method, path, headers={"Accept-Encoding": accepted})
    reply = connection.getresponse()
    body = reply.read()
    connection.close()
    return reply, body


def page_of(live, features):
    name = live.collection()
    live.add(name, *features)
    return f"/collections/{name}/items?limit=10000&snapshot={live.search(name)['snapshot']}"


def roads(count):
    draw = random.Random(count)
    ends = [(round(draw.uniform(5, 6), 7), round(draw.uniform(58, 59), 7)) for _ in range(count + 1)]
    return [line(ends[i], ends[i + 1], name=f"Vei {i}", kind="blåbærsti") for i in range(count)]


@pytest.mark.parametrize(
    "features",
    [
        pytest.param(lambda: roads(10), id="small"),
        pytest.param(lambda: roads(1024), id="one part"),
        pytest.param(lambda: roads(1025), id="a last part of one feature"),
        pytest.param(lambda: roads(9000), id="many parts"),
        pytest.param(lambda: [point(5, 58, v="a" * 300_000)], id="two slices"),
        pytest.param(lambda: [point(5, 58, v=os.urandom(1_500_000).hex())] * 3, id="large features"),
    ],
)
def test_a_compressed_page_is_the_plain_one(live, features):
    path = page_of(live, features())
    plain, text = raw_get(live, path, "identity")
    packed, body = raw_get(live, path, "gzip, deflate, br")
    assert plain.headers["Content-Encoding"] is None and packed.headers["Content-Encoding"] == "gzip"
    assert packed.headers["Vary"] == "Accept-Encoding"
    inflater = zlib.decompressobj(wbits=31)
    assert inflater.decompress(body) == text and inflater.eof and not inflater.unused_data
    assert len(body) < 0.7 * len(text)
    assert (
        raw_get(live, path, "gzip", "HEAD")[0].headers["Content-Length"] == packed.headers["Content-Length"]
    )


def test_only_a_client_that_accepts_gzip_gets_it(live):
    path = page_of(live, roads(20))
    yes = ["gzip", "GZip", "br ,gzip ; q=0.001", "*", "*;q=0, gzip;q=1.0", "zstd, *;q=0.5"]
    no = ["", "br", "gzip;q=0", "*, gzip; q=0.000", "*;q=0", "gzipped", "gzip;q=much", ";,=,"]
    assert [a for a in yes + no if raw_get(live, path, a)[0].headers["Content-Encoding"]] == yes


def test_a_feature_keeps_the_encoding_that_its_etag_names(live):
    name = live.collection()
    [feature_id] = live.add(name, point(5, 58, v="a" * 5000))
    reply, _ = raw_get(live, f"/collections/{name}/items/{feature_id}", "gzip")
    assert reply.headers["ETag"] and reply.headers["Content-Encoding"] is None


def test_curl_reads_a_reply_in_parts_over_http_1_0(live):
    path = page_of(live, roads(3000))
    text = subprocess.check_output(["curl", "-sS", "--http1.0", "--compressed", live.url + path])
    assert text == raw_get(live, path, "identity")[1]
