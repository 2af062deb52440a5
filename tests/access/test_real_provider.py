"""Sign-on with Glewlwyd, a real OpenID Connect provider: `scripts/install-packages provider`."""

import json
import shutil
import sqlite3
import subprocess
from contextlib import closing, suppress
from pathlib import Path

import pytest
import requests
from cluster import free_ports, varde, wait_until
from cryptography.hazmat.primitives.asymmetric import rsa
from jwt.algorithms import RSAAlgorithm
from service import insert, point

SCHEMA = Path("/usr/share/dbconfig-common/data/glewlwyd/install/sqlite3")
MODULES = {
    "user_module": "user",
    "user_middleware_module": "user_middleware",
    "client_module": "client",
    "user_auth_scheme_module": "scheme",
    "plugin_module": "plugin",
}


class Glewlwyd:
    def __init__(self, folder):
        self.port = free_ports(1)
        self.url, self.authority = f"https://127.0.0.1:{self.port}", folder / "ca.crt"
        self.issuer = f"{self.url}/api/oidc"
        varde("certs", "--dir", folder, "127.0.0.1")
        with closing(sqlite3.connect(folder / "db")) as database:
            database.executescript(SCHEMA.read_text())
        settings = {
            "port": self.port,
            "bind_address": "127.0.0.1",
            "external_url": self.url,
            "api_prefix": "api",
            "use_secure_connection": True,
            "secure_connection_key_file": f"{folder}/127.0.0.1/node.key",
            "secure_connection_pem_file": f"{folder}/127.0.0.1/node.crt",
            **{f"{name}_path": f"/usr/lib/glewlwyd/{part}" for name, part in MODULES.items()},
        }
        lines = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
        (folder / "conf").write_text(
            "\n".join([*lines, f'database = {{type = "sqlite3"; path = "{folder}/db"}}'])
        )
        self.process = subprocess.Popen(["glewlwyd", f"--config-file={folder}/conf"])
        self.http = requests.Session()
        self.http.trust_env, self.http.verify = False, str(self.authority)

    def call(self, method, path, **options):
        reply = self.http.request(method, f"{self.url}/api/{path}", timeout=30, **options)
        assert reply.ok, f"{path}: {reply.status_code} {reply.text}"
        return reply

    def log_in(self):
        """As the administrator that its schema makes."""
        with suppress(requests.ConnectionError):
            return self.call("POST", "auth/", json={"username": "admin", "password": "password"})

    def plugin_with_key(self, name):
        key = json.loads(RSAAlgorithm.to_jwk(rsa.generate_private_key(65537, 2048)))
        key.pop("key_ops")
        parameters = {
            "iss": self.issuer,
            "jwks-private": json.dumps({"keys": [key | {"kid": name, "alg": "RS256"}]}),
            "default-kid": name,
            "jwks-show": True,
            **dict.fromkeys(["access-token-duration", "refresh-token-duration", "code-duration"], 3600),
            **{f"auth-type-{kind}-enabled": True for kind in ("code", "password", "refresh")},
            "allow-non-oidc": True,
            "additional-parameters": [{"user-parameter": "email", "token-parameter": "email"}],
        }
        return {"module": "oidc", "name": "oidc", "display_name": "oidc", "parameters": parameters}

    def token(self):
        asked = {
            "grant_type": "password",
            "username": "kari",
            "password": "her password",
            "scope": "surveyors",
        }
        return self.call("POST", "oidc/token", data=asked).json()["access_token"]


@pytest.fixture
def provider(tmp_path):
    if not shutil.which("glewlwyd"):
        pytest.skip("glewlwyd is missing")
    made = Glewlwyd(tmp_path)
    with made.process:
        try:
            wait_until(made.log_in)
            made.call("POST", "scope/", json={"name": "surveyors", "password_required": True})
            user = {"username": "kari", "password": "her password", "email": "kari@example.org"}
            made.call("POST", "user/", json=user | {"scope": ["surveyors"], "enabled": True})
            made.call("POST", "mod/plugin/", json=made.plugin_with_key("first"))
            yield made
        finally:
            made.process.kill()


def test_sign_on_rotation_and_an_outage(provider, staff):
    roads = staff.root.collection()
    staff.root.run("group", "set", "surveyors", "--role=editor", "--collections", roads, "--area=0,0,2,2")
    claims = ["--audience=surveyors", "--user-claim=email", "--groups-claim=scope"]
    staff.root.run("issuer", "set", provider.issuer, "--issuer-ca", provider.authority, *claims)
    kari = staff.bearer(provider.token())
    commit = kari.commit(insert(roads, point(1, 1)))["commit"]
    assert kari.get(f"/commits/{commit}")["authors"] == ["oidc:kari@example.org"]
    kari.commit(insert(roads, point(3, 3)), status=403)

    provider.call("PUT", "mod/plugin/oidc", json=provider.plugin_with_key("second"))
    provider.call("PUT", "mod/plugin/oidc/reset")
    staff.bearer(provider.token()).add(roads, point(1, 1))
    wait_until(lambda: kari.call("GET", "/collections", None).status_code == 401)

    unused = provider.token()
    provider.process.kill()
    staff.cluster.down()
    staff.cluster.up()
    for node in range(3):
        staff.bearer(unused, node).add(roads, point(1, 1))
