"""The routes under /cluster."""

from concurrent.futures import ThreadPoolExecutor

from cluster import wait_until
from service import Service, point


def test_nodes_and_shards(cluster, live):
    live.add(live.collection(), *(point(x / 100, 60) for x in range(1200)))
    wait_until(lambda: len(cluster.status()["shards"]) > 3)
    wait_until(lambda: sum(shard["features"] for shard in cluster.status()["shards"]) == 1200)
    status = cluster.status()
    assert [(node["id"], node["url"], node["up"]) for node in status["nodes"]] == [
        (node.id, node.url, True) for node in cluster.nodes
    ]
    shards = status["shards"]
    assert [shard["keys"][0] for shard in shards[1:]] == [shard["keys"][1] for shard in shards[:-1]]
    assert shards[0]["bbox"][:2] == [-180, -90] and shards[-1]["bbox"] is None
    for shard in shards:
        assert shard["leader"] in shard["replicas"] and sorted(shard["replicas"]) == [1, 2, 3]
        assert shard["oldVersions"] == shard["prepared"] == 0


def test_splits_reach_the_routing_table(live):
    keys = [f"{number << 56:016x}" for number in (9, 3, 5)]
    live.call("POST", "/cluster/splits", 204, json={"keys": keys})
    wait_until(lambda: set(keys) <= {shard["keys"][0] for shard in live.get("/cluster/routes")["shards"]})


def test_a_reply_names_the_leader_unless_it_comes_from_there(cluster, live):
    def corrections():
        near = {"Varde-Near": f"{1 << 40:016x}"}
        return {
            n.url: Service(n.url).call("GET", "/", 200, headers=near).headers.get("Varde-Route")
            for n in cluster.nodes
        }

    def expected():
        shard = cluster.status()["shards"][0]
        leader = next(node.url for node in cluster.nodes if node.id == shard["leader"])
        return {n.url: None if n.url == leader else " ".join([*shard["keys"], leader]) for n in cluster.nodes}

    wait_until(lambda: corrections() == expected())
    assert [node["url"] for node in live.get("/cluster/nodes")["nodes"]] == [n.url for n in cluster.nodes]


def test_nodes_list_the_keys_that_they_have_lately_begun_or_ceased_to_lead(cluster, live):
    keys = [f"{number << 52:016x}" for number in range(0x201, 0x2FF)]
    live.call("POST", "/cluster/splits", 204, json={"keys": keys})

    def listed_by(url):
        leaders, seen = {}, "0"
        name = "Varde-Changes"
        while page := Service(url).call("GET", "/", 200, headers={name: seen}).headers.get(name):
            assert len(page) < 3000
            seen, *changes = page.split(",")
            leaders |= {words[0]: (words[2:] or [url])[0] for words in map(str.split, changes)}
        return leaders

    def lists_are_right():
        urls = {node.id: node.url for node in cluster.nodes}
        leaders = {shard["keys"][0]: urls.get(shard["leader"]) for shard in cluster.status()["shards"]}
        lists = [listed_by(url) for url in urls.values()]
        return sum(map(len, lists)) > 50 and all(each.items() <= leaders.items() for each in lists)

    wait_until(lists_are_right)


def test_settings(cluster, live):
    changed = {**live.get("/cluster/settings"), "recentSeconds": 600}
    assert live.call("PATCH", "/cluster/settings", 200, json={"recentSeconds": 600}).json() == changed
    assert Service(cluster.nodes[2].url).get("/cluster/settings") == changed
    assert (
        "replicas"
        in live.call("PATCH", "/cluster/settings", 422, json={"replicas": 2**32 + 3}).json()["detail"]
    )


def test_needed_nodes_stay(live):
    live.call("PUT", "/cluster/nodes/1/drain", 422)
    live.call("DELETE", "/cluster/nodes/1/drain", 204)
    live.call("DELETE", "/cluster/nodes/1", 409)
    live.call("PUT", "/cluster/nodes/99/drain", 404)


def test_simultaneous_patches_do_not_undo_each_other(cluster, live):
    collection = f"/collections/{live.collection()}"

    def patch(node, path, body):
        Service(node.url).call("PATCH", path, 200, json=body)

    for turn in range(20):
        named = [{"title": f"t{turn}"}, {"description": f"d{turn}"}]
        timed = [{"repairSeconds": 30 + turn}, {"retrySeconds": 9000 + turn}]
        with ThreadPoolExecutor() as pool:
            list(pool.map(patch, cluster.nodes, [collection] * 2, named))
            list(pool.map(patch, cluster.nodes, ["/cluster/settings"] * 2, timed))
        assert live.call("PATCH", collection, 200, json={}).json().items() >= (named[0] | named[1]).items()
        settings = live.call("PATCH", "/cluster/settings", 200, json={}).json()
        assert settings.items() >= (timed[0] | timed[1]).items()
