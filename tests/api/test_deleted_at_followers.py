"""Followers answer beneath a grant, which must not outlast a collection's deletion."""

from concurrent.futures import ThreadPoolExecutor

import requests
from service import Service


def test_no_node_searches_a_collection_once_its_deletion_is_acknowledged(make_cluster):
    cluster = make_cluster(nodes=6)
    live = Service(cluster.url)
    sessions = {node.url: requests.Session() for node in cluster.nodes}

    def statuses(path, token):
        def search(url):
            headers = {"Varde-Read": "here", "Varde-Session": token}
            return sessions[url].get(url + path, headers=headers, timeout=15).status_code

        return list(pool.map(search, sessions))

    with ThreadPoolExecutor(len(sessions)) as pool:
        for _ in range(8):
            name = live.collection()
            path = f"/collections/{name}/items?bbox=10,60,10.1,60.1"
            token = requests.get(cluster.url + path, timeout=15).headers["Varde-Session"]
            for _ in range(3):
                assert set(statuses(path, token)) == {200}
            live.call("DELETE", f"/collections/{name}", 204)
            assert 200 not in statuses(path, token)
