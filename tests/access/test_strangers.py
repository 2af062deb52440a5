"""What a caller without rights learns of the cluster."""

from cluster import wait_until
from service import point
from staff import Staff


def test_a_request_without_a_token_is_told_no_route(make_cluster):
    three = Staff(make_cluster(nodes=3, tls=True))

    def routes(token, status):
        near = {"Varde-Near": "0" * 16}
        replies = (three.bearer(token, n).call("GET", "/collections", status, headers=near) for n in range(3))
        return [reply.headers["Varde-Route"] for reply in replies if "Varde-Route" in reply.headers]

    three.root.add(three.root.collection(), point(10, 60))
    public = three.root.collection()
    shown = []
    for _ in range(5):  # During an election there is no route to tell.
        wait_until(lambda: routes(three.root.secret, None))
        shown += routes("", 401)
    three.root.call("PUT", "/groups/anonymous", 204, json={"role": "reader", "collections": [public]})
    wait_until(lambda: all(three.bearer("", n).call("GET", "/collections", None).ok for n in range(3)))
    assert not shown + routes("", 200)
