"""What the tests of history and of undo share."""

import subprocess
import time
from pathlib import Path
from typing import Any

import pytest
from cluster import ROOT, Cluster, wait_until
from service import Json, Service


def versions(live: Service, collection: str, feature_id: Json, **parameters: Any) -> list[Json]:
    pages = live.pages(f"/collections/{collection}/items/{feature_id}/history", **parameters)
    return [version for page in pages for version in page["versions"]]


def settings(live: Service, **members: float) -> None:
    live.call("PATCH", "/cluster/settings", 200, json=members)


def outlast_window(live: Service, seconds: float = 0) -> None:
    """Lets the recent window pass the present. It is short only meanwhile, or slow requests fail."""
    now = live.post("/snapshots", {}, 201)
    live.call("DELETE", f"/snapshots/{now['id']}", 204)
    settings(live, recentSeconds=1)
    wait_until(lambda: str(live.get("/cluster")["horizon"]) > str(now["snapshot"]))
    time.sleep(seconds)
    settings(live, recentSeconds=300)


def old_versions(live: Service) -> int:
    return sum(shard["oldVersions"] for shard in live.get("/cluster")["shards"])


def revert(live: Service, commit: str, **parameters: Any) -> Service:
    reply = live.call("POST", f"/commits/{commit}/revert", 201, params=parameters)
    workspace = Service(f"{live.url}/workspaces/{reply.json()['id']}")
    assert reply.headers["Location"] == workspace.url
    workspace.http.headers.update(live.http.headers)
    return workspace


def signed_in(cluster: Cluster, name: str = "root", role: str = "editor") -> Service:
    """Makes the account, unless it is root. REQUESTS_CA_BUNDLE must name the cluster's authority."""
    token = (cluster.dir / "tls/root.token").read_text().strip()
    if name != "root":
        token = signed_in(cluster).call("PUT", f"/accounts/{name}", 200, json={"role": role}).json()["token"]
    service = Service(cluster.url)
    service.http.headers["Authorization"] = f"Bearer {token}"
    return service


def start_with_a_wrong_clock(monkeypatch: pytest.MonkeyPatch, folder: Path, seconds: int) -> None:
    """For the processes that the test starts from now on."""
    shim = folder / "wrong_clock.so"
    subprocess.run(["clang-19", "-shared", "-fPIC", "-o", shim, ROOT / "tests/wrong_clock.c"], check=True)
    (folder / "error").symlink_to(str(seconds * 1000))
    monkeypatch.setenv("LD_PRELOAD", str(shim))
    monkeypatch.setenv("CLOCK_ERROR", str(folder / "error"))
