"""OpenID Connect, against a mock provider."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import jwt
import pytest
from cluster import wait_until
from provider import AUDIENCE, running_provider
from service import point
from staff import Staff


@pytest.fixture
def provider(staff, tmp_path):
    with running_provider(tmp_path) as running:
        staff.root.call("PUT", "/groups/editors", 204, json={"role": "editor"})
        set_issuer(staff, running)
        yield running


def set_issuer(staff, provider, *options):
    staff.root.run(
        "issuer", "set", provider.url, "--audience", AUDIENCE, "--issuer-ca", provider.authority, *options
    )


def statuses(staff, token):
    return {staff.bearer(token, node).call("GET", "/workspaces", None).status_code for node in range(3)}


def test_a_user_works_under_a_name_that_no_account_can_have(staff, provider):
    roads, user = staff.root.collection(), staff.bearer(provider.token("root", "editors", "others"))
    user.get("/accounts", 403)
    edit = user.workspace(reviewers=["oidc:ola"])
    assert edit.get("")["owner"] == "oidc:root"
    [made] = edit.add(roads, point(1, 1))
    staff.ola.visit(edit).get("/changes", 403)
    other = staff.bearer(provider.token("ola", "editors")).visit(edit)
    other.post("/approval", {"shown": other.get("/changes")["shown"]})
    edit.post("/commit")
    [version] = user.get(f"/collections/{roads}/items/{made}/history")["versions"]
    assert (version["author"], version["approver"]) == ("oidc:root", "oidc:ola")


def test_claims_can_be_chosen(staff, provider):
    token = provider.token(
        "1234", email="kari@example.org", realm={"roles": ["editors"]}, aud=["a", AUDIENCE]
    )
    assert statuses(staff, token) == {403}
    set_issuer(staff, provider, "--user-claim=email", "--groups-claim=/realm/roles")
    assert staff.bearer(token).workspace().get("")["owner"] == "oidc:kari@example.org"
    set_issuer(staff, provider, "--groups-claim=scope")
    assert statuses(staff, provider.token("kari", scope="openid editors email")) == {200}
    assert statuses(staff, provider.token("kari", scope=["openid", "editors"])) == {200}
    staff.root.run("issuer", "remove")
    assert statuses(staff, token) == {401}


@pytest.mark.parametrize(("verified", "status"), [(True, 200), ("true", 200), (False, 401), ("false", 401)])
def test_an_address_that_is_not_verified_names_nobody(staff, provider, verified, status):
    set_issuer(staff, provider, "--user-claim=email")
    token = provider.token("1234", "editors", email="kari@example.org", email_verified=verified)
    assert statuses(staff, token) == {status}


def test_a_workspace_takes_no_name_that_a_token_cannot_have(staff, provider):
    edit = staff.ola.workspace()
    for name in ("oidc:x\nroot", "oidc:x\troot", "oidc:"):
        for change in ({"owner": name}, {"editors": [name]}, {"reviewers": [name]}):
            edit.call("PATCH", "", 404, json=change)


def test_bad_tokens_are_refused_with_their_reasons(staff, provider):
    good, now = provider.token("kari", "editors"), time.time()
    claims = jwt.decode(good, options={"verify_signature": False})
    header, _, signature = good.split(".")
    provider.add_key("unpublished")
    del provider.published["unpublished"]
    stranger = provider.keys["unpublished"]
    for token, reason in [
        (provider.token("kari", exp=now - 1), "has expired"),
        (provider.token("kari", exp=None), "has no expiry"),
        (provider.token("kari", exp="never"), "has no expiry"),
        (provider.token("kari", nbf=now + 600), "not valid yet"),
        (provider.token("kari", nbf=str(now + 600)), "not valid yet"),
        (jwt.encode(claims, provider.keys["first"], "RS256", {"crit": ["x"], "x": 1}), "an extension"),
        (provider.token("kari", aud="another"), "another audience"),
        (provider.token("kari", aud=None), "another audience"),
        (provider.token("kari", iss=provider.url + "/"), "another issuer"),
        (provider.token(""), "names no user"),
        (provider.token("kari\nroot"), "names no user"),
        (provider.token("k" * 256), "names no user"),
        (provider.token("kari", key="unpublished"), "none of the issuer's keys"),
        (jwt.encode(claims, stranger, "RS256", {"kid": "first"}), "wrong signature"),
        (f"{header}.{provider.token('ola').split('.')[1]}.{signature}", "wrong signature"),
        (good.removesuffix(signature), "the token"),
        (good[:-8], "the token"),
        (jwt.encode(claims, None, "none"), "the token"),
        (jwt.encode(claims, provider.published["first"]["n"], "HS256", {"kid": "first"}), "RSA or ECDSA"),
        (jwt.api_jws.encode(b"[not JSON" * 20, provider.keys["first"], "RS256"), "another issuer"),
        ("x" * 2000, "neither"),
        ("." * 200, "neither"),
        (f"W10.{'e30' * 40}.{signature}", "the token"),
    ]:
        assert reason in staff.bearer(token).get("/collections", 401)["detail"], token
    assert statuses(staff, good) == {200}


def test_a_token_that_has_been_accepted_still_expires(staff, provider):
    ends = time.time() + 3
    user = staff.bearer(provider.token("kari", "editors", exp=ends))
    assert user.call("GET", "/collections", None).ok or time.time() >= ends
    wait_until(lambda: user.call("GET", "/collections", None).status_code == 401)
    assert time.time() >= ends - 0.01


def test_keys_rotate_without_a_restart(staff, provider):
    old = provider.token("kari", "editors", alg="PS256")
    assert statuses(staff, old) == {200}
    provider.add_key("second", elliptic=True)
    del provider.published["first"]
    wait_until(lambda: statuses(staff, provider.token("kari", "editors", key="second", alg="ES256")) == {200})
    wait_until(lambda: statuses(staff, old) == {401})
    assert staff.root.get("/issuer")["keys"] == ["second"]


def test_the_last_key_can_be_withdrawn(staff, provider):
    old = provider.token("kari", "editors")
    assert statuses(staff, old) == {200}
    provider.add_key("unknown")
    provider.published.clear()
    wait_until(lambda: statuses(staff, provider.token("a", key="unknown")) and statuses(staff, old) == {401})
    assert "no public" in staff.root.call("PUT", "/issuer", 422, json=provider.settings).text


def test_a_slow_fetch_brings_back_no_withdrawn_key(make_cluster, provider):
    staff = Staff(make_cluster(nodes=3, tls=True))
    staff.root.call("PUT", "/groups/editors", 204, json={"role": "editor"})
    set_issuer(staff, provider)
    held, released = threading.Event(), threading.Event()

    def hold_the_first(body):
        provider.on_keys = str
        held.set()
        released.wait(10)
        return body

    provider.add_key("second")
    provider.add_key("third")
    third = provider.published.pop("third")
    provider.on_keys = hold_the_first
    withdrawn = provider.token("kari", "editors", key="second")
    with ThreadPoolExecutor() as pool:
        slow = pool.submit(staff.bearer(withdrawn, 0).call, "GET", "/workspaces", 401)
        assert held.wait(30)
        provider.published = {"third": third}
        staff.bearer(provider.token("kari", "editors", key="third"), 1).get("/workspaces")
        released.set()
        slow.result()
    assert staff.root.get("/issuer")["keys"] == ["third"]


@pytest.mark.parametrize("trouble", ["failing", "silent", "without a key set"])
def test_an_issuer_in_trouble_stops_nobody_and_is_not_flooded(staff, provider, trouble):
    provider.add_key("unknown")
    del provider.published["unknown"]
    if trouble == "without a key set":
        provider.on_keys = lambda _: '{"error": "maintenance"}'
    provider.failing = trouble == "failing"
    if trouble == "silent":
        provider.awake.clear()
    began, before, user = (
        time.monotonic(),
        provider.requests,
        staff.bearer(provider.token("a", key="unknown")),
    )
    wait_until(lambda: user.get("/collections", 401) and provider.requests > before)
    for number in range(3 if trouble == "silent" else 30):
        user.get("/collections", 401)
        staff.bearer(provider.token(f"user {number}", "editors")).get("/collections")
    assert provider.requests - before <= 2 * (2 + (time.monotonic() - began) / 5)


def test_a_wrong_issuer_is_refused_and_the_old_one_stays(staff, provider):
    for change, status, reason in [
        ({"url": provider.url.replace("https", "http")}, 400, "https"),
        ({"url": provider.url + "/other"}, 422, "calls itself"),
        ({"ca": (staff.cluster.dir / "tls/ca.crt").read_text()}, 422, "certificate"),
        ({"ca": "nonsense"}, 422, "cannot fetch"),
        ({"audience": ""}, 400, "audience"),
    ]:
        assert reason in staff.root.call("PUT", "/issuer", status, json=provider.settings | change).text
    assert statuses(staff, provider.token("kari", "editors")) == {200}


def test_an_issuer_may_be_behind_a_web_firewall(staff, provider):
    provider.firewalled = True
    staff.root.call("PUT", "/issuer", 204, json=provider.settings)
