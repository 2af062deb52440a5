"""An open bug of this release's import into a cluster that still runs 0.5.0."""

import json

import requests
from cluster import varde
from known import fails_from_here
from pieces.test_ways import InExport, Track
from relay import relay_to

REFUSAL = {"status": 400, "code": "invalid", "detail": "Varde-Batch is for transactions on the live map"}


def as_in_format_5(relay, send):
    """The node seems to be at the relay and of that format, whose syncs belong to no batch."""

    def answer(method, url, **options):
        if "/sync" in url and "varde-batch" in map(str.lower, options["headers"]):
            reply = send("GET", relay.node + "/no-such-path", timeout=60)
            reply.status_code, reply._content = 400, json.dumps(REFUSAL).encode()
            return reply
        reply = send(method, url, **options)
        if url.startswith(relay.node + "/cluster") and "format" in reply.json():
            reply._content = json.dumps(reply.json() | {"format": 5}).encode()
        reply._content = reply.content.replace(relay.node.encode(), relay.url.encode())
        return reply

    return answer


def test_an_import_stores_a_split_or_asks_for_the_upgrade(request, make_cluster, tmp_path, monkeypatch):
    track = Track(make_cluster(nodes=1), ids="client")
    me = InExport(track, tmp_path)
    me.split(3)
    with relay_to(track.live.url) as relay:
        monkeypatch.setattr(requests, "request", as_in_format_5(relay, requests.request))
        options = ["--url", relay.url, "--collection", track.name, "--upsert"]
        done = varde("import", *options, me.path, check=False)
    is_answered = len(track.state()) == 2 or "upgrade" in done.stderr
    assert is_answered or REFUSAL["detail"] in done.stderr
    fails_from_here(request, "the node's refusal of a header is taken for a fault of the records")
    assert is_answered
