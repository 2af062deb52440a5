"""Replies that are too large for the memory at hand are shortened or streamed, and lose nothing."""

import http.client
import json
import os
import random
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from service import Service, line, next_link, point, update

COUNT = 4000


@pytest.fixture(scope="module")
def cluster(make_module_cluster):
    return make_module_cluster(nodes=3, memory="256MB", threads=1, shard_features=700)


def fill(live, count, size):
    """A new collection, the time before it had features, and their texts by id."""
    name = live.collection()
    since = live.search(name)["snapshot"]
    texts = {}
    step = max(1, 2_000_000 // size)
    for first in range(0, count, step):
        values = [os.urandom(size // 2).hex() for _ in range(min(step, count - first))]
        new = [point(5 + (first + i) % 97 / 5, 58 + (first + i) % 89 / 9, v=v) for i, v in enumerate(values)]
        texts.update(zip(live.add(name, *new), values, strict=True))
    return name, since, texts


@pytest.fixture(scope="module")
def filled(cluster):
    return fill(Service(cluster.url), COUNT, 4000)


def at_once(clients, url, path, limit=10000, **parameters):
    def read(_):
        return list(Service(url).pages(path, limit=limit, **parameters))

    with ThreadPoolExecutor(clients) as pool:
        return list(pool.map(read, range(clients)))


def texts_of(features):
    return sorted((found["id"], found["properties"]["v"]) for found in features)


def test_a_lone_page_is_whole(live, filled):
    name, _, texts = filled
    page = live.search(name)
    assert page["numberMatched"] == COUNT and next_link(page) is None
    assert texts_of(page["features"]) == sorted(texts.items())


def test_a_reader_that_stalls_shortens_pages_and_refuses_none(live, filled):
    name, _, texts = filled
    stalled = http.client.HTTPConnection(urlsplit(live.url).netloc)
    stalled.request("GET", f"/collections/{name}/items?limit=10000")
    unread = stalled.getresponse()
    for pages in at_once(4, live.url, f"/collections/{name}/items"):
        assert len(pages) > 1 and not any("numberMatched" in page for page in pages)
        assert len({page["snapshot"] for page in pages}) == 1
        assert texts_of(found for page in pages for found in page["features"]) == sorted(texts.items())
        live.commit(reads=[pages[-1]["receipt"]])
    assert texts_of(json.load(unread)["features"]) == sorted(texts.items())
    stalled.close()


def test_feeds_at_once_have_every_change(live, filled):
    name, since, texts = filled
    for pages in at_once(8, live.url, "/changes", collections=name, since=since):
        commits = [commit for page in pages for commit in page["commits"]]
        changes = [change for commit in commits for change in commit["changes"]]
        assert texts_of(change["feature"] for change in changes) == sorted(texts.items())
        for commit, following in zip(commits, [*commits[1:], None], strict=True):
            assert commit["complete"] == (following is None or following["commit"] != commit["commit"])


def test_conflict_lists_at_once_have_every_clash(live):
    name, _, texts = fill(live, 600, 4000)
    edit = live.workspace()
    for side, service in enumerate((edit, live)):
        service.commit(*(update(name, each, side=side) for each in texts))
    for pages in at_once(6, edit.url, "/conflicts"):
        assert texts_of(c["theirs"] for page in pages for c in page["conflicts"]) == sorted(texts.items())


def test_large_features_take_turns(live):
    name, _, texts = fill(live, 3, 6_000_000)
    for pages in at_once(6, live.url, f"/collections/{name}/items"):
        assert texts_of(found for page in pages for found in page["features"]) == sorted(texts.items())


@pytest.mark.parametrize("limit", [3, 50, 10000])
def test_features_of_every_size_come_once_and_in_order(live, limit):
    name, draw = live.collection(), random.Random(limit)
    texts = {}
    for size in draw.choices([10, 60_000, 200_000, 300_000, 1_500_000], [20, 3, 2, 2, 1], k=150):
        x, y, v = draw.uniform(5, 25), draw.uniform(58, 68), os.urandom(size // 2).hex()
        texts[live.add(name, line((x, y), (x + draw.choice([0.01, 9]), y), v=v))[0]] = v
    path = f"/collections/{name}/items"
    order = [found["id"] for found in live.features(name)]
    for url in (live.url, live.workspace().url):
        for pages in at_once(6, url, path, limit):
            assert all(0 < len(page["features"]) <= limit for page in pages[:-1])
            features = [found for page in pages for found in page["features"]]
            assert [found["id"] for found in features] == order
            assert texts_of(features) == sorted(texts.items())


def test_a_large_catalogue_is_listed_and_survives_a_restart(make_cluster):
    cluster = make_cluster(nodes=3, threads=2)
    wanted = {f"layer{i}": os.urandom(30_000).hex() for i in range(150)}

    def create(name):
        Service(cluster.url).post("/collections", {"id": name, "description": wanted[name]}, 201)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(create, wanted))
    cluster.down()
    cluster.up(nodes=4)
    for node in cluster.nodes:
        service = Service(node.url)
        service.collection(id=f"from{node.id}")
        listed = service.get("/collections")["collections"]
        assert {each["id"]: each["description"] for each in listed if "description" in each} == wanted


def test_features_larger_than_the_memory_for_replies_take_turns(make_cluster):
    live = Service(make_cluster(nodes=3, memory="64MB", threads=1, shard_features=700).url)
    test_large_features_take_turns(live)
