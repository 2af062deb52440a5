"""People with accounts on a cluster that has TLS."""

import os
import subprocess
from typing import Any

from cluster import Cluster, varde
from service import Json, Service


class Person(Service):
    """The live map or a workspace, as one account sees it at one node."""

    def __init__(self, url: str, secret: str, authority: str) -> None:
        super().__init__(url)
        self.secret, self.authority = secret, authority
        self.http.trust_env = False
        self.http.verify = authority
        self.http.headers["Authorization"] = f"Bearer {secret}"

    @property
    def id(self) -> str:
        """Of the workspace."""
        return self.url.rsplit("/", 1)[1]

    def workspace(self, **options: Json) -> "Person":
        return self.visit(super().workspace(**options))

    def visit(self, workspace: Service) -> "Person":
        return Person(f"{self.url}/workspaces/{workspace.url.rsplit('/', 1)[1]}", self.secret, self.authority)

    def run(self, *arguments: object, **options: Any) -> subprocess.CompletedProcess[str]:
        credentials = {"VARDE_CA": self.authority, "VARDE_TOKEN": self.secret}
        return varde(*arguments, "--url", self.url, env={**os.environ, **credentials}, **options)


class Staff:
    """An admin, three editors and a reader. Neighbours in that list use different nodes."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        authority = str(cluster.dir / "tls/ca.crt")
        self.root = Person(cluster.url, (cluster.dir / "tls/root.token").read_text().strip(), authority)
        roles = {"kari": "editor", "ola": "editor", "per": "editor", "guest": "reader"}
        self.kari, self.ola, self.per, self.guest = (
            Person(
                cluster.nodes[place % len(cluster.nodes)].url,
                self.root.call("PUT", f"/accounts/{name}", 200, json={"role": role}).json()["token"],
                authority,
            )
            for place, (name, role) in enumerate(roles.items(), 1)
        )

    def hire(self, name: str, node: int = -1, **rights: Json) -> Person:
        """A new account, with the body of PUT /accounts/{name}."""
        token = self.root.call("PUT", f"/accounts/{name}", 200, json=rights).json()["token"]
        return self.bearer(token, node)

    def bearer(self, token: str, node: int = -1) -> Person:
        """With an empty token, it sends none."""
        person = Person(self.cluster.nodes[node].url, token, self.root.authority)
        if not token:
            del person.http.headers["Authorization"]
        return person
