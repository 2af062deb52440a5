"""A real S3-compatible server on loopback: conda-forge's SeaweedFS, which is fetched the first time."""

import fcntl
import json
import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import pytest
from cluster import free_ports, wait_until

CACHE = Path(__file__).parent.parent / ".cache"
KEY, SECRET = "varde-test", "a/secret+of=the-test"


def weed() -> str:
    found = shutil.which("weed") or CACHE / "seaweedfs/bin/weed"
    CACHE.mkdir(exist_ok=True)
    with open(CACHE / "seaweedfs.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not Path(found).exists():
            if not shutil.which("micromamba"):
                pytest.skip("SeaweedFS is missing, and so is micromamba, which would fetch it")
            fetch = ["micromamba", "create", "-q", "-y", "-p", f"{CACHE}/seaweedfs", "-c", "conda-forge"]
            subprocess.run([*fetch, "seaweedfs"], check=True)
    return str(found)


def succeeds(command: list[str]) -> bool:
    return subprocess.run(command, check=False).returncode == 0


@contextmanager
def object_store(folder: Path, bucket: str) -> Iterator[dict[str, str]]:
    """Yields the environment in which `varde` reaches it."""
    first = free_ports(8)
    ports = {name: first + 2 * n for n, name in enumerate(("master", "volume", "filer", "s3"))}
    keys = [{"accessKey": KEY, "secretKey": SECRET}]
    config = folder / "s3.json"
    config.write_text(
        json.dumps({"identities": [{"name": "test", "credentials": keys, "actions": ["Admin"]}]})
    )
    command = [weed(), "server", "-s3", f"-dir={folder}", f"-s3.config={config}", "-s3.port.iceberg=0"]
    command += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.peers=none", "-master.telemetry=false"]
    command += ["-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0"]
    command += [f"-filer.localSocket={folder}/filer.sock", f"-s3.localSocket={folder}/s3.sock"]
    for name, port in ports.items():
        command += [f"-{name}.port={port}", f"-{name}.port.grpc={port + 1}"]
    url = f"http://127.0.0.1:{ports['s3']}"
    put = ["curl", "-sf", "-m5", "--noproxy", "*", "-XPUT", "--aws-sigv4", "aws:amz:us-east-1:s3"]
    put += ["-u", f"{KEY}:{SECRET}", "-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    # For any more volumes, a new master would first wait 15 s for other servers.
    alone = os.environ | {"WEED_MASTER_VOLUME_GROWTH_COPY_1": "1"}
    with (
        open(folder / "log", "w") as log,
        subprocess.Popen(command, cwd=folder, env=alone, stdout=log, stderr=log) as server,
    ):
        try:
            for step in [[f"{url}/{bucket}"]] + 3 * [[f"{url}/{bucket}/ready", "-d", "x"]]:
                wait_until(partial(succeeds, put + step), 60)
            yield os.environ | {
                "AWS_ENDPOINT_URL": url,
                "AWS_ACCESS_KEY_ID": KEY,
                "AWS_SECRET_ACCESS_KEY": SECRET,
                "AWS_SESSION_TOKEN": "",
                "AWS_REGION": "us-east-1",
            }
        finally:
            server.kill()
