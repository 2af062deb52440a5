"""A node that cannot reach the catalogue does not take its own copy's word for who may enter."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from api.test_access import Secured, tls_node
from cluster import varde, wait_until
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from provider import running_provider
from staff import Staff


def keeper_and_other(staff):
    """The node with the catalogue's only replica, and the one without."""
    wait_until(lambda: staff.root.get("/cluster")["moves"] == 0)
    keeper = staff.root.get("/cluster")["catalogue"]["leader"]
    return staff.cluster.node(keeper), staff.cluster.node(3 - keeper)


def test_a_token_of_an_issuer_that_a_node_has_missed_is_not_called_wrong(make_cluster, tmp_path):
    staff = Staff(make_cluster(nodes=2, replicas=1, tls=True))
    keeper, other = keeper_and_other(staff)
    root = staff.bearer(staff.root.secret, keeper.id - 1)
    root.call("PUT", "/groups/editors", 204, json={"role": "editor"})
    other.kill()
    with running_provider(tmp_path) as provider:
        root.call("PUT", "/issuer", 204, json=provider.settings)
        user = staff.bearer(provider.token("kari", "editors"), other.id - 1)
        keeper.pause()
        other.start()
        staff.bearer(staff.root.secret, other.id - 1).get("/conformance")
        user.get("/conformance", 503)
        keeper.resume()
        wait_until(lambda: user.call("GET", "/conformance", None).ok)


def token_of_node(keys):
    key = serialization.load_pem_private_key((keys / "node.key").read_bytes(), None)
    certificate = x509.load_pem_x509_certificate((keys / "node.crt").read_bytes())
    signature = key.sign(b"varde node\0", ec.ECDSA(hashes.SHA256()))
    return "node:" + (certificate.public_bytes(serialization.Encoding.DER) + signature).hex()


def test_a_node_that_has_missed_a_removal_admits_nobody_with_that_certificate(make_cluster, tmp_path):
    staff = Staff(make_cluster(nodes=2, replicas=1, tls=True))
    secured = Secured(staff.cluster)
    keeper, other = keeper_and_other(staff)
    root = staff.bearer(staff.root.secret, keeper.id - 1)
    varde("certs", "--dir", secured.tls, "127.0.0.1")
    keys = shutil.move(secured.tls / "127.0.0.1", tmp_path / "keys")
    stranger = staff.bearer(token_of_node(keys), other.id - 1)
    with tls_node(secured, tmp_path / "data", keys):
        wait_until(lambda: sum(node["up"] for node in root.get("/cluster")["nodes"]) == 3)
        # A removal needs every shard, so none may lie on the node that is to miss it.
        for node in (other.id, 3):
            root.call("PUT", f"/cluster/nodes/{node}/drain", 204)

        def is_all_at_the_keeper():
            status = root.get("/cluster")
            return status["moves"] == 0 and all(one["replicas"] == [keeper.id] for one in status["shards"])

        wait_until(is_all_at_the_keeper)
        wait_until(lambda: root.get("/cluster")["nodes"][2]["replicas"] == 0)
        stranger.get("/cluster")
        other.stop()
        wait_until(lambda: root.call("DELETE", "/cluster/nodes/3", None).ok)
    keeper.pause()
    other.start()
    with ThreadPoolExecutor() as pool:
        admission = pool.submit(stranger.call, "POST", "/cluster/nodes", None)
        staff.bearer(staff.root.secret, other.id - 1).get("/cluster")  # It waits 2 s for the catalogue.
        keeper.resume()
        assert admission.result().status_code in (403, 503)
