"""Known bugs while nodes are down. Only `pytest.fail` is excused, not a failed set-up."""

import pytest
from cluster import wait_until
from staff import Person, Staff


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a node trusts the accounts that it last heard of"
)
def test_a_node_that_reaches_nobody_does_not_accept_a_revoked_token(make_cluster):
    cluster = make_cluster(tls=True)
    staff = Staff(cluster)
    *others, lone = cluster.nodes
    kari = Person(lone.url, staff.kari.secret, staff.kari.authority)
    wait_until(lambda: kari.call("GET", "/conformance", None).ok)
    # A new link needs a handshake, so nothing that the others say after their restart waits in its sockets.
    lone.pause()
    try:
        for node in others:
            node.kill()
        for node in others:
            node.start()
        root = Person(others[0].url, staff.root.secret, staff.root.authority)
        revoked = Person(root.url, kari.secret, kari.authority)
        wait_until(lambda: root.call("DELETE", "/accounts/kari", None).status_code in (204, 404), 60)
        wait_until(lambda: revoked.call("GET", "/conformance", None).status_code == 401)
        for node in others:
            node.kill()
    finally:
        lone.resume()
    if Person(lone.url, kari.secret, kari.authority).call("GET", "/conformance", None).ok:
        pytest.fail("the revoked token is accepted")
