"""A node among what surrounds it: signals, the hosts file, control groups, proxies and its authority."""

import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
import requests
from cluster import VARDE, answers, free_ports, lone_node, varde, wait_until
from machines import repeated_in_namespaces, run

NAME = "a.example.org"
POINT = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [9.5, 47.1]}, "properties": {}}


@contextmanager
def started(*options, through=()):
    """Yields the process and its log, once it serves or has ended."""
    command = [*through, VARDE, "node", *options]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            log = ""
            for line in process.stderr:
                log += line
                if re.search("info (serving|waiting to join)", line):
                    break
            yield process, log
        finally:
            process.kill()


def test_a_hangup_does_not_end_a_node(tmp_path):
    port = free_ports(2)
    with lone_node(tmp_path, port, "--found", "--threads=1") as node:
        node.send_signal(signal.SIGHUP)
        requests.post(f"http://127.0.0.1:{port}/collections", json={"id": "poles"}).raise_for_status()
        node.terminate()
        assert node.wait(30) == 0


def test_nor_one_that_waits_to_join(tmp_path):
    port = free_ports(4)
    options = (f"--listen=127.0.0.1:{port}", f"--join=http://127.0.0.1:{port + 2}", "--threads=1")
    with started(f"--data={tmp_path}/b", *options) as (node, _):
        node.send_signal(signal.SIGHUP)
        with lone_node(tmp_path / "a", port + 2, "--found", "--threads=1"):
            wait_until(lambda: node.poll() is not None or answers(f"http://127.0.0.1:{port}"))
            assert node.poll() is None


def test_other_machines_reach_a_node_that_listens_on_its_own_name(request, tmp_path):
    if repeated_in_namespaces(request.node.nodeid, tmp_path):
        return
    hosts = tmp_path / "hosts"
    hosts.write_text(f"127.0.0.1 localhost alias b.example.org\n127.0.1.1 {NAME} a\n")
    run(f"mount --bind {hosts} /etc/hosts")
    run("ip link set lo up")

    def add_network(number):
        run(f"ip link add net{number} up type bridge")
        run(f"ip address add 10.0.{number}.1/24 dev net{number}")

    def reach(host, *options, hostname="other"):
        """Whether the two ports answer at the network's address, or else the complaint."""
        named = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', hostname]
        options = (f"--data={tmp_path}/data", "--threads=1", f"--listen={host}:7400", *options)
        with started(*options, through=named) as (_, log):
            if "info serving" not in log:
                return log
            assert f"://{host}:7400 (peers {host}:7401)" in log
            wait_until(lambda: accepts(host, 7400) and accepts(host, 7401))
            return [accepts("10.0.1.1", port) for port in (7400, 7401)]

    varde("certs", "--dir", tmp_path, NAME)
    add_network(1)
    # On the machine that replaces a lost one, it would found a second cluster.
    for host, *options in (
        ["10.0.1.1"],
        [NAME],
        ["127.0.0.1", "--peer-listen=10.0.1.1:7401"],
        ["127.0.0.1", "--advertise=10.0.1.1"],
    ):
        assert "only on loopback" in reach(host, "--found", "--insecure", *options)
        assert not (tmp_path / "data/identity").exists()
    varde("init", "--data", tmp_path / "data")
    assert reach(NAME, f"--tls={tmp_path / NAME}") == [True, True]
    assert reach("a", "--insecure") == [True, True]
    assert reach("b.example.org", "--insecure", hostname="b") == [True, True]
    assert reach(NAME) == [False, False]
    for private in ("localhost", "127.0.1.1", "alias"):
        assert reach(private, "--insecure", hostname="localhost") == [False, False]
    add_network(2)
    assert reach(NAME, f"--tls={tmp_path / NAME}") == [True, True]
    assert "several networks (net1, net2)" in reach(NAME, "--insecure")


def accepts(host, port):
    with socket.socket() as probe:
        return probe.connect_ex((host, port)) == 0


V1 = "4:memory:/box\n3:cpuset:/other\n2:cpu,cpuacct:/box\n0::/\n"


@pytest.mark.parametrize(
    ("membership", "files", "cores"),
    [
        ("0::/\n", {"cpu.max": "200000 100000"}, 2),
        ("0::/\n", {"cpu.max": "10000 100000"}, 1),
        ("0::/\n", {"cpu.max": "75000 50000"}, 2),
        ("0::/\n", {"cpu.max": "max 100000"}, 3),
        ("0::/\n", {"cpu.max": "900000 100000"}, 3),
        ("0::/a.slice/b\n", {"a.slice/cpu.max": "100000 100000", "a.slice/b/cpu.max": "max 100000"}, 1),
        ("0::/a/b\n", {"a/b/cpu.max": "200000 100000", "a/c/cpu.max": "100000 100000"}, 2),
        (V1, {"cpu/box/cpu.cfs_quota_us": "200000", "cpu/box/cpu.cfs_period_us": "100000"}, 2),
        (V1, {"cpu/cpu.cfs_quota_us": "100000", "cpu/cpu.cfs_period_us": "100000"}, 1),
        (V1, {"cpu/box/cpu.cfs_quota_us": "-1", "cpu/box/cpu.cfs_period_us": "100000"}, 3),
    ],
)
def test_threads_follow_the_cpu_quota(tmp_path, membership, files, cores):
    allowed = sorted(os.sched_getaffinity(0))[:3]
    pinned = ["taskset", "-c", ",".join(map(str, allowed))]
    assert f"threads {min(cores, len(allowed))}," in log_in_groups(tmp_path, membership, files, pinned)


@pytest.mark.parametrize(
    ("membership", "name"),
    [
        ("0::/box\n", "box/memory.max"),
        ("0::/box\n", "box/memory.high"),
        (V1, "memory/box/memory.limit_in_bytes"),
    ],
)
def test_memory_follows_its_limit(tmp_path, membership, name):
    assert "memory 100 MB" in log_in_groups(tmp_path, membership, {name: str(400 << 20)})


def test_a_limit_on_a_group_inside_a_container_counts(tmp_path):
    mounts = "31 25 0:27 /docker/4f1c /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory"
    files = {"memory/varde.service/memory.limit_in_bytes": str(400 << 20)}
    log = log_in_groups(tmp_path, "5:memory:/docker/4f1c/varde.service", files, mounts=mounts)
    assert "memory 100 MB" in log


def log_in_groups(folder, membership, files, through=(), mounts=""):
    """Of a node that sees these control groups, in a mount namespace of its own."""
    unshare = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*unshare, "true"], check=False).returncode != 0:
        pytest.skip("this machine allows no mount namespaces")
    for name, text in {**files, "membership": membership, "mounts": mounts}.items():
        path = Path(folder, "groups", name)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text + "\n")
    script = (
        'mount --bind "$0" /sys/fs/cgroup && mount --bind "$0/membership" /proc/$$/cgroup && '
        'mount --bind "$0/mounts" /proc/$$/mountinfo && exec "$@"'
    )
    through = [*through, *unshare, "sh", "-c", script, folder / "groups"]
    with started(f"--data={folder}/data", "--found", "--listen=127.0.0.1:0", through=through) as (_, log):
        return log


@pytest.fixture(scope="module")
def proxied(tmp_path_factory):
    port = free_ports(2)
    url = f"http://127.0.0.1:{port}"
    trusted = ("--trust-origin=https://maps.example.org", "--trust-origin=http://plain.example.org")
    trusted += (
        "--trust-origin=https://maps.example.org:8443",
        "--trust-origin=https://port.example.org:8443",
    )
    with lone_node(tmp_path_factory.mktemp("proxied"), port, "--found", "--threads=1", *trusted):
        requests.post(f"{url}/collections", json={"id": "poles"}).raise_for_status()
        requests.post(f"{url}/collections/poles/items", json=POINT).raise_for_status()
        yield url


@pytest.mark.parametrize(
    ("headers", "origin"),
    [
        ({"Host": "maps.example.org"}, "https://maps.example.org"),
        ({"Host": "plain.example.org"}, "http://plain.example.org"),
        ({"Host": "port.example.org", "X-Forwarded-Proto": "https"}, "https://port.example.org:8443"),
        ({"Host": "maps.example.org", "X-Forwarded-Proto": "https"}, "https://maps.example.org"),
        ({"Host": "maps.example.org", "X-Forwarded-Proto": "http"}, "http://maps.example.org"),
        ({"X-Forwarded-Proto": "https"}, "https://gis"),
        ({"X-Forwarded-Proto": "HTTPS, http", "X-Forwarded-Host": "b.test:8443, c"}, "https://b.test:8443"),
        ({"X-Forwarded-Proto": "https", "X-Forwarded-Port": "8443"}, "https://gis:8443"),
        ({"X-Forwarded-Proto": "https", "X-Forwarded-Port": "443"}, "https://gis"),
        ({"Host": "gis:81", "X-Forwarded-Port": "82"}, "http://gis:81"),
        ({"Forwarded": 'for="[::1]";Proto=https;host="b.test:8443", proto=http'}, "https://b.test:8443"),
        ({"Forwarded": "for=10.0.0.1", "X-Forwarded-Proto": "https"}, "https://gis"),
        ({"X-Forwarded-Proto": "gopher", "X-Forwarded-Port": "x"}, "http://gis"),
        ({"X-Forwarded-Host": "b.test/path"}, ""),
    ],
)
def test_links_lead_back_through_the_proxy(proxied, headers, origin):
    headers = {"Host": "gis", **headers}
    made = requests.post(f"{proxied}/collections/poles/items", json=POINT, headers=headers)
    links = requests.get(f"{proxied}/collections/poles/items?limit=1", headers=headers).json()["links"]
    assert "next" in [link["rel"] for link in links]
    for url in [made.headers["Location"], *(link["href"] for link in links)]:
        assert url.startswith(f"{origin}/collections/poles")


def test_the_expiry_metric_counts_the_authority(tmp_path):
    certs, public = tmp_path / "certs", tmp_path / "public"
    own = certs / "127.0.0.1"

    def sign_authority(folder, days):
        """As docs/operating/access.md says. Returns when it then ends."""
        run(f"openssl x509 -in {folder}/ca.crt -signkey {folder}/ca.key -days {days} -out {folder}/ca.crt")
        end = subprocess.check_output(["openssl", "x509", "-in", folder / "ca.crt", "-noout", "-enddate"])
        return ssl.cert_time_to_seconds(end.decode().strip().removeprefix("notAfter="))

    def reported(authority):
        port, token = free_ports(2), (certs / "root.token").read_text().strip()
        options = ("--found", "--threads=1", f"--listen=127.0.0.1:{port}", f"--tls={own}")
        with started(f"--data={tmp_path}/data", *options):
            url = f"https://127.0.0.1:{port}/metrics"
            reply = wait_until(lambda: requests.get(url, auth=("", token), verify=authority / "ca.crt"))
        return int(re.search(r"^varde_certificate_expiry_seconds (\d+)", reply.text, re.MULTILINE)[1])

    for folder in (certs, public):
        varde("certs", "--dir", folder, "127.0.0.1")
    for days in (10, 100):
        end = sign_authority(certs, days)
        shutil.copy(certs / "ca.crt", own)
        assert reported(certs) == end

    # Another authority in the file, on which nothing rests, does not count. One in the public chain does.
    sooner = sign_authority(public, 5)
    (own / "ca.crt").write_text((public / "ca.crt").read_text() + (certs / "ca.crt").read_text())
    assert reported(certs) == end
    shutil.copy(public / "127.0.0.1/node.key", own / "public.key")
    (own / "public.crt").write_text(
        (public / "127.0.0.1/node.crt").read_text() + (public / "ca.crt").read_text()
    )
    assert reported(public) == sooner


def test_tls_ends_with_a_close_notify(tmp_path):
    certs, port = tmp_path / "certs", free_ports(2)
    varde("certs", "--dir", certs, "127.0.0.1")
    context = ssl.create_default_context(cafile=certs / "ca.crt")
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    options = ("--found", "--threads=1", f"--listen=127.0.0.1:{port}", f"--tls={certs}/127.0.0.1")
    with (
        started(f"--data={tmp_path}/data", *options),
        socket.create_connection(("127.0.0.1", port)) as plain,
        context.wrap_socket(plain, server_hostname="127.0.0.1", suppress_ragged_eofs=False) as link,
    ):
        link.sendall(b"GET /health HTTP/1.0\r\n\r\n")
        assert link.makefile("rb").read().startswith(b"HTTP/1.1 200")
