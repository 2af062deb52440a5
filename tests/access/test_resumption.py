"""A TLS session resumes wherever the same key is shown, and nowhere else."""

import shutil
import socket
import ssl
from urllib.parse import urlsplit

import pytest
from cluster import varde


def context_for(cluster, version):
    context = ssl.create_default_context(cafile=cluster.dir / "tls/ca.crt")
    context.maximum_version = version
    return context


def visit(context, node, session=None):
    """Whether the session was resumed, and the next one."""
    address = urlsplit(node.url)
    with (
        socket.create_connection((address.hostname, address.port), timeout=30) as plain,
        context.wrap_socket(plain, server_hostname=address.hostname, session=session) as secured,
    ):
        secured.sendall(b"GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n")
        assert secured.recv(1000).startswith(b"HTTP/1.1 200")
        return secured.session_reused, secured.session


def show_a_new_certificate(cluster, *nodes):
    folder = cluster.dir / "tls"
    shutil.rmtree(folder / "127.0.0.1", ignore_errors=True)
    varde("certs", "--dir", folder, "127.0.0.1")
    cluster.down()
    for node in nodes:
        for ending in ("crt", "key"):
            shutil.copy(folder / f"127.0.0.1/node.{ending}", folder / f"node-{node}/public.{ending}")
    cluster.up()


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(nodes=3, tls=True)
    show_a_new_certificate(cluster, 1, 2)
    return cluster


def test_a_session_follows_the_key(cluster):
    context = context_for(cluster, ssl.TLSVersion.TLSv1_3)
    resumed, session = visit(context, cluster.node(1))
    assert not resumed
    for node in (2, 1, 2):
        resumed, session = visit(context, cluster.node(node), session)
        assert resumed
    assert not visit(context, cluster.node(3), session)[0]
    show_a_new_certificate(cluster, 1)
    assert not visit(context, cluster.node(1), session)[0]
    assert visit(context, cluster.node(2), session)[0]


def test_a_ticket_that_holds_its_sessions_keys_ends_with_the_process(cluster):
    context = context_for(cluster, ssl.TLSVersion.TLSv1_2)
    _, session = visit(context, cluster.node(1))
    assert visit(context, cluster.node(1), session)[0]
    assert not visit(context, cluster.node(2), session)[0]
    cluster.down()
    cluster.up()
    assert not visit(context, cluster.node(1), session)[0]
