"""No certificate expires unnoticed."""

import shutil
import subprocess
from pathlib import Path

from api.test_access import Secured
from cluster import free_ports, varde, wait_until


def expire(stem):
    files = ["-in", f"{stem}.crt", "-signkey", f"{stem}.key", "-out", f"{stem}.crt"]
    subprocess.run(["openssl", "x509", *files, "-days", "-1"], check=True)


def test_status_names_the_node_whose_certificate_is_about_to_expire(make_cluster):
    secured = Secured(make_cluster(tls=True))
    assert "certificate" not in secured.run("status", check=False).stdout
    varde("certs", "--dir", secured.tls, "--days=29", "127.0.0.1")
    secured.cluster.down()
    for ending in ("crt", "key"):
        shutil.copy(secured.tls / f"127.0.0.1/node.{ending}", secured.tls / f"node-2/public.{ending}")
    secured.cluster.up()
    said = secured.run("status", check=False).stdout
    assert said.count("A certificate of") == 1 and f"A certificate of {secured.cluster.node(2).url}" in said
    assert "All is well" not in said


def test_status_names_a_node_whose_certificate_it_cannot_read(make_cluster, tmp_path):
    secured = Secured(make_cluster(tls=True))
    node = secured.cluster.node(2)
    command = Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")[:-1]
    node.kill()
    varde("certs", "--dir", tmp_path / "other", "127.0.0.1")
    for ending in ("crt", "key"):
        shutil.copy(tmp_path / f"other/127.0.0.1/node.{ending}", secured.tls / f"node-2/public.{ending}")
    with subprocess.Popen(command) as process:
        try:
            unread = f"The certificate of {node.url} could not be checked"
            wait_until(lambda: unread in secured.run("status", check=False).stdout)
        finally:
            process.kill()


def test_a_node_does_not_start_with_an_expired_public_certificate(tmp_path):
    varde("certs", "--dir", tmp_path, "127.0.0.1")
    keys = tmp_path / "127.0.0.1"
    for ending in ("crt", "key"):
        shutil.copy(keys / f"node.{ending}", keys / f"public.{ending}")
    expire(keys / "public")
    listen = f"--listen=127.0.0.1:{free_ports(2)}"
    done = varde("node", "--data", tmp_path / "data", listen, "--tls", keys, check=False, timeout=10)
    assert done.returncode != 0 and "public.crt has expired" in done.stderr


def test_an_expired_authority_signs_nothing_until_it_is_extended_as_told(tmp_path):
    varde("certs", "--dir", tmp_path, "a.example.org")
    expire(tmp_path / "ca")
    done = varde("certs", "--dir", tmp_path, "b.example.org", check=False)
    assert done.returncode != 0 and not (tmp_path / "b.example.org").exists()
    subprocess.run(done.stderr[done.stderr.index("openssl") :].split(), check=True)
    varde("certs", "--dir", tmp_path, "b.example.org")
