"""The map page does only what its user has seen and meant, whatever was lost or clicked twice."""

import pytest
from cluster import wait_until
from service import point, update

from map_page.test_map_review import office  # noqa: F401

pytest.importorskip("selenium.webdriver")
from browser import HERE, THERE, Fault, Relay, faulty_proxy, id_of, properties_in  # noqa: E402
from selenium.webdriver import ActionChains  # noqa: E402


@pytest.fixture
def proxy(own_map, page):
    page.expects_failed_requests = True
    with faulty_proxy(own_map.url) as started:
        yield started


def fail_to_delete(page, proxy, how):
    page.visit(proxy.url)
    page.wait_for("#shown", "1 feature")
    page.select(HERE)
    proxy.fault = Fault("DELETE", "/items", how)
    page.click("#delete")
    page.answer(True)
    page.wait_for("#message", "Not confirmed")
    proxy.fault = None


def test_save_does_not_repeat_a_delete_that_never_arrived(own_map, proxy, page):
    (id,) = own_map.add("paths", point(*HERE, n=1))
    fail_to_delete(page, proxy, "refuse")
    page.save('{"n": 2}')
    assert own_map.item("paths", id)["properties"] == {"n": 2}


def test_save_tells_of_a_delete_that_did_arrive(own_map, proxy, page):
    own_map.add("paths", point(*HERE, n=1))
    fail_to_delete(page, proxy, "lose")
    page.type('{"n": 2}')
    page.click("#save", then="earlier Delete went through")
    assert properties_in(own_map) == []
    page.click("#save", then="Saved")
    assert properties_in(own_map) == [{"n": 2}]


def test_a_double_click_does_not_approve_a_list_that_its_first_click_brought(office, page):  # noqa: F811
    client, sign_in = office
    client("root").collection(id="paths", requireApproval=True)
    workspace = id_of(client("kari").workspace(reviewers=["*"]))
    drafted = client("kari", workspace)
    (id,) = drafted.add("paths", point(*HERE, maxspeed=30))
    sign_in("ola", workspace)
    wait_until(page.find("#approve").is_displayed)
    drafted.commit(update("paths", id, maxspeed=120))
    page.click("#approve", then="has changed since")
    page.click("#approve")
    page.answer(yes=False)
    assert "approvedBy" not in drafted.get("")


def test_a_commit_that_needs_a_rebase_without_clashes_offers_one(office, page):  # noqa: F811
    client, sign_in = office
    client("root").collection(id="paths")
    (id,) = client("kari").add("paths", point(*HERE, a=1, b=1))
    workspace = id_of(client("kari").workspace())
    client("kari", workspace).commit(update("paths", id, a=2))
    client("ola").commit(update("paths", id, b=2))
    client("root").call("PATCH", "/collections/paths", 200, json={"requireApproval": True})
    sign_in("kari", workspace)
    page.click("#commit", then="rebase")
    page.click("#rebase", then="No clashes")
    assert client("kari", workspace).item("paths", id)["properties"] == {"a": 2, "b": 2}


@pytest.mark.parametrize(("theirs", "answer"), [({"n": 3}, "mine"), ({"m": 3}, "mine"), ({"n": 3}, "theirs")])
def test_an_answer_is_only_to_what_its_card_shows(own_map, page, theirs, answer):
    page.expects_failed_requests = True
    (id,) = own_map.add("paths", point(*HERE, n=1, m=1))
    workspace = own_map.workspace()
    workspace.features("paths")
    workspace.commit(update("paths", id, n=2))
    own_map.commit(update("paths", id, **theirs))
    page.visit(own_map.url, id_of(workspace))
    page.click("#commit", then="Clashes: 1")
    page.click(f"#all-{answer}")
    workspace.commit(update("paths", id, n=777))
    page.click("#rebase", then="Not rebased")
    assert "777" in page.find("#clashes table").text and page.value("#clashes select") == ""
    page.click("#all-mine")
    page.click("#rebase", then="No clashes")
    page.click("#commit", then="Committed")
    assert properties_in(own_map) == [{"m": 1} | theirs | {"n": 777}]


def test_every_change_has_a_retry_key_that_only_its_repeat_shares(own_map, proxy, page, monkeypatch):
    sent = []

    def record(handler):
        sent.append((handler.path.rsplit("/", 1)[1], handler.headers["Idempotency-Key"]))
        Relay.relay(handler)

    for method in ("POST", "PATCH", "DELETE"):
        monkeypatch.setattr(Relay, f"do_{method}", record)
    (id,) = own_map.add("paths", point(*THERE, n=1))
    workspace = own_map.workspace()
    workspace.commit(update("paths", id, n=2))
    own_map.commit(update("paths", id, n=3))
    page.visit(proxy.url, id_of(workspace))
    page.click("#commit", then="Clashes: 1")
    page.click("#all-mine")
    proxy.fault = Fault("POST", "/rebase", "refuse")
    page.click("#rebase", then="did not answer")
    proxy.fault = None
    page.click("#rebase", then="No clashes")
    ActionChains(page.browser).double_click(page.find("#commit")).perform()
    page.wait_for("#message", "Committed")
    assert [name for name, _ in sent] == ["commit", "rebase", "rebase", "commit"]
    first, rebase, repeat, last = (key for _, key in sent)
    assert rebase == repeat and len({None, first, rebase, last}) == 4


@pytest.mark.parametrize("has_ended", [False, True])
def test_open_after_a_lost_reply_leads_to_one_open_workspace(own_map, proxy, page, has_ended):
    page.visit(proxy.url)
    proxy.fault = Fault("POST", "^/workspaces$", "garble")
    page.find("#open input").send_keys("town")
    page.click("#open button", then="You are still")
    proxy.fault = None
    (first,) = own_map.get("/workspaces")["workspaces"]
    if has_ended:
        own_map.call("POST", f"/workspaces/{first['id']}/commit", None)
    page.click("#open button", then="private")
    (listed,) = own_map.get("/workspaces")["workspaces"]
    assert page.value("#workspace") == listed["id"] and (listed["id"] != first["id"]) == has_ended
