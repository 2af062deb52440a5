"""The map page shows a workspace's changes, shares and approves them, and shows a feature's history."""

import json

import pytest
from cluster import wait_until
from service import Service, delete, feature, insert, line, move, point, update

pytest.importorskip("selenium.webdriver")
from browser import HERE, MARKUP, THERE, YONDER, Fault, faulty_proxy, id_of, properties_in  # noqa: E402


def cards(page, selector):
    """Each card's title, and the rows of its table."""
    script = """return [...document.querySelectorAll(arguments[0] + " .card")].map((card) => [
        [...card.firstChild.children].map((part) => part.textContent),
        [...card.querySelectorAll("tr:has(td)")]
            .map((row) => [...row.cells].map((cell) => cell.textContent))])"""
    return page.browser.execute_script(script, selector)


def test_every_change_is_shown_and_follows_saves_and_rebases(own_map, page):
    changed, moved, gone, _ = own_map.add(
        "roads", point(*HERE, lanes=1, kept=1), point(*THERE), line(HERE, THERE, name="Old"), point(*YONDER)
    )
    workspace = own_map.workspace()
    page.visit(own_map.url, id_of(workspace))
    page.click("#show-changes")
    page.wait_for("#change-count", "Nothing is changed")
    workspace.commit(update("roads", changed, lanes=2), move("roads", moved, 10, 48), delete("roads", gone))
    (added,) = workspace.add("paths", point(*THERE, **{MARKUP: MARKUP}))
    page.click("#show-changes")
    page.wait_for("#change-count", "1 added, 2 changed, 1 deleted")
    assert {tuple(title): rows for title, rows in cards(page, "#changes")} == {
        (f"roads {changed}", "changed"): [["lanes", "1", "2"]],
        (f"roads {moved}", "changed"): [["shape", "point at 9.525, 47.145", "point at 10, 48"]],
        (f"roads {gone}", "deleted"): [["shape", "line of 2 vertices"], ["name", '"Old"']],
        (f"paths {added}", "added"): [["shape", "point at 9.525, 47.145"], [MARKUP, f'"{MARKUP}"']],
    }
    assert not page.find("#sharing").is_displayed()

    page.select(HERE)
    page.save('{"lanes": 3, "kept": 1}')
    assert [["lanes", "1", "3"]] in [rows for _, rows in cards(page, "#changes")]
    own_map.commit(update("roads", changed, lanes=4))
    page.click("#check", then="Clashes: 1")
    page.click("#all-theirs")
    page.click("#rebase", then="No clashes")
    page.wait_for("#change-count", "1 added, 1 changed, 1 deleted")
    page.browser.find_element("xpath", f"//button[.='roads {moved}']").click()
    assert page.shows(10, 48) and page.shows(*THERE)
    page.choose("#workspace", "")
    assert not page.find("#change-panel").is_displayed()


def test_a_long_list_of_changes_is_read_to_its_end(own_map, page):
    workspace = own_map.workspace()
    ids = workspace.add("roads", *(point(20 + i / 1000, 50) for i in range(500)))
    page.visit(own_map.url, id_of(workspace))
    page.click("#show-changes")
    for count in (200, 400):
        page.wait_for("#change-count", f"{count} added, and maybe more")
        page.click("#more-changes")
    wait_until(lambda: page.texts("#change-count") == ["500 added"])
    assert sorted(title for (title, _), _ in cards(page, "#changes")) == sorted(f"roads {one}" for one in ids)
    assert not page.find("#more-changes").is_displayed() and page.view()[0] > 19


@pytest.fixture
def office(make_cluster, page):
    """A TLS cluster. office(name) signs the page in, and gives that account's client."""
    page.expects_failed_requests = True
    cluster = make_cluster(tls=True)
    tokens = {"root": (cluster.dir / "tls/root.token").read_text().strip()}

    def client(name, workspace=None):
        service = Service(cluster.url + (f"/workspaces/{workspace}" if workspace else ""))
        service.http.auth, service.http.trust_env = ("", tokens[name]), False
        service.http.verify = cluster.dir / "tls/ca.crt"
        return service

    names = ("kari", "ola", "per")
    for name, role in zip(names, ("editor", "editor", "reader"), strict=True):
        tokens[name] = (
            client("root").call("PUT", f"/accounts/{name}", 200, json={"role": role}).json()["token"]
        )

    def sign_in(name, workspace="", **rights):
        """Each uses a node of their own, since a browser remembers one account for an address."""
        if rights:
            tokens[name] = client("root").call("PUT", f"/accounts/{name}", 200, json=rights).json()["token"]
        page.browser.get("about:blank")
        page.visit(cluster.nodes[names.index(name)].url.replace("//", f"//{name}:{tokens[name]}@"), workspace)
        page.wait_for("#account", name)

    return client, sign_in


def test_sharing_on_a_tls_cluster(office, page):
    client, sign_in = office
    client("root").collection(id="paths")
    sign_in("kari")
    page.find("#open input").send_keys(MARKUP)
    page.click("#open button", then="private")
    workspace = page.value("#workspace")
    page.draw("Point", HERE)
    page.save('{"name": "Well"}')
    page.wait_for("#shared", "not shared")
    page.find("#reviewers").send_keys("nobody\n")
    page.wait_for("#message.error", "nobody")
    page.find("#reviewers").clear()
    page.find("#reviewers").send_keys("per, ola\n")
    page.wait_for("#message", "Shared with")
    recorded = client("kari", workspace).get("/dependencies")

    sign_in("per", workspace)
    page.wait_for("#change-count", "1 added")
    assert f"{MARKUP} (kari)" in page.texts("#workspace option")
    assert page.look_for("well") == ["Well"]
    page.point_at(*HERE).click().perform()
    page.wait_for("#feature-title", "paths")
    assert not any(
        page.find(one).is_displayed() for one in ("#commit", "#discard", "#save", "#share", "#target")
    )
    assert client("kari", workspace).get("/dependencies") == recorded

    client("kari", workspace).call("PATCH", "", 200, json={"reviewers": []})
    sign_in("per", workspace)
    page.wait_for("#message", "or is not shared with you")
    assert page.value("#workspace") == ""


def test_a_wish_is_not_taken_for_the_repeat_of_an_old_one(office, page):
    client, sign_in = office
    workspace = client("kari").post("/workspaces", {"name": "w"}, status=201)["id"]
    drafted = client("kari", workspace)
    sign_in("kari", workspace)
    page.lose_reply("PATCH", workspace)
    page.find("#reviewers").send_keys("\n")
    page.wait_for("#message", "did not answer")
    drafted.call("PATCH", "", 200, json={"reviewers": ["per"]})
    page.wait_for("#shared", "per")
    page.find("#reviewers").clear()
    page.find("#reviewers").send_keys("\n")
    page.wait_for("#message", "No longer shared")
    assert drafted.get("")["reviewers"] == []


def test_a_withdrawal_is_confirmed_although_another_listing_overtakes_its_own(office, page):
    client, sign_in = office
    client("root").collection(id="paths")
    workspace = id_of(client("kari").workspace(reviewers=["*"]))
    client("kari", workspace).add("paths", point(*HERE))
    reviewed = client("ola", workspace)
    reviewed.call("POST", "/approval", 200, json={"shown": reviewed.get("/changes")["shown"]})
    sign_in("kari", workspace)
    page.wait_for("#approved", "Approved by ola")
    page.browser.execute_script(
        """const send = fetch;
        window.fetch = async (url, options) => {
          const reply = await send(url, options);
          if (options.method !== "DELETE") return reply;
          window.fetch = (url, options) => {
            if (url.endsWith("/workspaces")) {
              window.fetch = send;
              queueMicrotask(() => document.getElementById("show-changes").click());
            }
            return send(url, options);
          };
          return reply;
        }"""
    )
    page.click("#withdraw")
    wait_until(lambda: not page.find("#approval").is_displayed())
    page.wait_for("#message", "withdrawn")


def test_approving_on_a_tls_cluster(office, page):
    client, sign_in = office
    client("root").collection(id="paths", requireApproval=True)
    workspace = id_of(client("kari").workspace(reviewers=["*"]))
    drafted = client("kari", workspace)
    drafted.add("paths", point(*HERE, n=1), *(point(20, 50) for _ in range(250)))

    def approve(then):
        page.wait_for("#change-count", "maybe more")
        assert not page.find("#approve").is_displayed()
        page.click("#more-changes")
        wait_until(page.find("#approve").is_displayed)
        page.click("#approve", then=then)

    sign_in("kari", workspace)
    page.wait_for("#shared", "every account")
    page.click("#commit", then="approv")
    reader = client("per", workspace)
    *_, last = reader.pages("/changes")
    refusal = reader.post("/approval", {"shown": last["shown"]}, 403)
    assert "needs the role editor" in refusal["detail"]

    sign_in("ola", workspace)
    page.wait_for("#change-count", "maybe more")
    drafted.add("paths", point(*THERE, unseen=True))
    approve(then="has changed since")
    assert "approvedBy" not in drafted.get("")
    page.wait_for("#changes", "unseen")
    page.click("#approve")
    page.answer(yes=True)
    page.wait_for("#message", "Approved")
    page.click("#withdraw", then="withdrawn")
    assert "approvedBy" not in drafted.get("")
    page.click("#approve", then="Approved")

    sign_in("kari", workspace)
    page.wait_for("#approved", "Approved by ola")
    page.wait_for("#shown", "2 features")
    page.select(HERE)
    page.save('{"n": 2}')
    assert not page.find("#approval").is_displayed()
    sign_in("ola", workspace)
    approve(then="Approved")
    sign_in("kari", workspace)
    page.click("#commit", then="Committed")

    page.wait_for("#shown", "2 features")
    page.select(HERE)
    page.click("#show-history")
    page.wait_for("#versions", "by kari, approved by ola")
    page.click("#versions .undo", then="undoes")
    page.wait_for("#shared", "Owned by kari")


def test_history_and_undo(own_map, page):
    own_map.collection(id="wells", ids="client", historySeconds=3600)
    name = f"a/b#{MARKUP}"
    own_map.add("wells", {**point(*HERE, depth=1), "id": name}, {**point(*THERE, depth=1), "id": "other"})
    own_map.commit(update("wells", name, depth=2), update("wells", "other", depth=2))
    own_map.commit(update("wells", name, note=MARKUP))
    page.visit(own_map.url)
    page.wait_for("#shown", "2 features")
    page.select(HERE)
    page.click("#show-history")
    page.wait_for("#history-title", name)
    assert [(word, rows) for (_, word), rows in cards(page, "#versions")] == [
        ("changed", [["note", "—", f'"{MARKUP}"']]),
        ("changed", [["depth", "1", "2"]]),
        ("added", [["shape", "point at 9.515, 47.135"], ["depth", "1"]]),
    ]

    page.click("#versions .card:nth-child(2) .undo", then="undoes the whole commit")
    page.wait_for("#change-count", "2 changed")
    assert [one["depth"] for one in properties_in(own_map, "wells")] == [2, 2]
    page.click("#commit", then="Clashes: 1")
    page.click("#all-mine")
    page.click("#rebase", then="No clashes")
    page.click("#commit", then="Committed")
    undone = [{"depth": 1, "note": MARKUP}, {"depth": 1}]
    assert properties_in(own_map, "wells") == undone

    page.wait_for("#shown", "2 features")
    page.select(HERE)
    page.click("#delete")
    page.answer(True)
    page.wait_for("#message", "Deleted")
    page.wait_for("#versions .card", "deleted")
    page.click("#close-history")
    page.visit(own_map.url, view="1,1,2,2")
    page.find("#place").send_keys(f"wells/{name}\n")
    page.wait_for("#versions .card", "deleted")
    wait_until(lambda: page.shows(*HERE))
    page.click("#versions .undo", then="undoes")
    page.click("#commit", then="Committed")
    assert properties_in(own_map, "wells") == undone


def test_a_long_history_and_a_missing_one(own_map, page):
    page.expects_failed_requests = True
    (road,) = own_map.add("roads", point(*HERE, n=0))
    for n in range(1, 70):
        own_map.commit(update("roads", road, n=n))
    page.visit(own_map.url)
    page.wait_for("#layers", "roads")
    page.find("#place").send_keys(f"roads/{road}\n")
    page.wait_for("#history-title", road)
    page.click("#older")
    page.wait_for("#versions", "added")
    assert [rows for _, rows in cards(page, "#versions")][:-1] == [
        [["n", str(n - 1), str(n)]] for n in range(69, 0, -1)
    ]
    page.find("#place").clear()
    page.find("#place").send_keys(f"paths/{road}\n")
    page.wait_for("#history-note", "no feature")
    assert cards(page, "#versions") == []


def test_an_undo_whose_reply_is_lost_opens_one_workspace(own_map, page):
    page.expects_failed_requests = True
    own_map.add("roads", point(*HERE, n=0))
    with faulty_proxy(own_map.url) as proxy:
        page.visit(proxy.url)
        page.wait_for("#shown", "1 feature")
        page.select(HERE)
        page.click("#show-history")
        page.wait_for("#versions", "added")
        page.type('{"n": 1}')
        page.click("#versions .undo")
        page.answer(False)
        assert own_map.get("/workspaces")["workspaces"] == []
        page.save('{"n": 1}')
        proxy.fault = Fault("POST", "/revert", "garble")
        page.click("#versions .undo", then="did not answer")
        proxy.fault = None
        page.click("#versions .undo", then="undoes")
        assert [rows for _, rows in cards(page, "#changes")] == [[["n", "1", "0"]]]
    assert len(own_map.get("/workspaces")["workspaces"]) == 1


@pytest.mark.parametrize("upgrading", [False, True])
def test_commits_that_share_a_timestamp_are_told_apart(own_map, page, upgrading):
    """Until an upgrade has ended, a history has no picks, and the page must ask."""
    page.expects_failed_requests = True

    def in_the_past():
        """Transactions that rest on a read which was overwritten commit just after that read."""
        receipt = own_map.search("paths", bbox="9.514,47.134,9.516,47.136")["receipt"]
        own_map.add("paths", point(*HERE))
        batches = [[insert("roads", point(*HERE))] * count for count in (1, 2)]
        first, second = (own_map.commit(*batch, reads=[receipt], status=None) for batch in batches)
        return first.get("commit", "") == second.get("commit") and second["ids"]

    ids = wait_until(in_the_past)
    page.visit(own_map.url)
    page.wait_for("#layers", "roads")
    page.find("#place").send_keys(f"roads/{ids[0]}\n")
    page.wait_for("#versions", "added")
    drop_the_first_pick = """
        const real = fetch;
        fetch = (url, how) => {
          if (!url.includes("/revert")) return real(url, how);
          fetch = real;
          return real(url.split("?")[0], how);
        };
    """
    if upgrading:
        page.browser.execute_script(drop_the_first_pick)
    page.click("#versions .undo")
    if upgrading:
        page.wait_for("#versions", "Undo which?")
        page.browser.find_element("xpath", "//button[starts-with(., '2 changes')]").click()
    page.wait_for("#change-count", "2 deleted")
    assert {title for (title, _), _ in cards(page, "#changes")} == {f"roads {one}" for one in ids}


def test_an_offer_whose_collection_has_been_deleted_since_says_so(own_map, page):
    (id,) = own_map.add("paths", point(*HERE))
    page.visit(own_map.url)
    page.wait_for("#layers", "paths")
    page.find("#place").send_keys(f"paths/{id}\n")
    page.wait_for("#versions", "added")
    answer_reverts_with = """
        const real = fetch, reply = JSON.stringify(arguments[0]);
        const refusal = {status: 409, headers: {"Varde-Session": "0"}};
        fetch = async (url, how) =>
          url.includes("/revert") ? new Response(reply, refusal) : real(url, how);
    """
    commit = {"id": "1", "changes": 1, "example": {"id": "a"}}
    page.browser.execute_script(
        answer_reverts_with, {"code": "ambiguous", "detail": "-", "commits": [commit]}
    )
    page.click("#versions .undo")
    page.wait_for("#versions", "such as")
    assert "such as a deleted collection's a" in page.find("#versions").text


def parcel(west, east, **properties):
    ring = [[west, 47.135], [east, 47.135], [east, 47.14], [west, 47.14], [west, 47.135]]
    return feature({"type": "Polygon", "coordinates": [ring]}, **properties)


def test_a_refusal_names_the_feature_and_the_field(own_map, page):
    page.expects_failed_requests = True
    schema = {"required": [MARKUP], "properties": {"lanes": {"type": "integer"}}}
    own_map.collection(id="parcels", enforce=True, noOverlap=True, schema=schema)
    owned = {MARKUP: 1}
    (old,) = own_map.add("parcels", parcel(9.512, 9.516, **owned))
    workspace = own_map.workspace()
    page.visit(own_map.url, id_of(workspace))
    page.wait_for("#shown", "1 feature")

    page.select((9.514, 47.137))
    page.type(json.dumps({**owned, "lanes": "two"}))
    page.click("#save", then="Not saved")
    assert cards(page, "#violations") == [[[f"parcels {old}", "schema"], []]]
    assert page.texts("#violations b") == ["lanes"] and page.resists_unloading()
    page.save(json.dumps({**owned, "lanes": 2}))
    assert not page.find("#refusal").is_displayed()

    page.choose("#target", "parcels")
    page.draw("Polygon", (9.52, 47.136), (9.526, 47.136), (9.523, 47.145))
    page.click("#save", then="Not saved")
    assert cards(page, "#violations") == [[["parcels: new feature", "schema"], []]]
    assert page.texts("#violations b") == [MARKUP]
    page.save(json.dumps(owned))

    (newer,) = own_map.add("parcels", parcel(9.524, 9.6, **owned))
    (drawn,) = set(workspace.ids("parcels", track="false")) - {old}
    page.click("#commit", then="Not committed")
    assert page.texts("#violations .link") == [f"parcels {drawn}", f"parcels {newer}"]
    assert page.texts("#violations b") == ["geometry"]
    page.click("#violations p .link")
    wait_until(lambda: page.shows(9.6, 47.14))
    own_map.commit(delete("parcels", newer))
    page.click("#commit", then="Committed")
    assert not page.find("#refusal").is_displayed()


@pytest.mark.parametrize("track", [{}, {"collections": ["paths"]}, {"fields": []}, {"area": [0, 0, 1, 1]}])
def test_a_watch_holds_whatever_the_workspace_tracks(own_map, page, track):
    (road,) = own_map.add("roads", point(*HERE, lanes=1))
    workspace = own_map.workspace(track=track)
    workspace.add("paths", point(*THERE))
    page.visit(own_map.url, id_of(workspace))
    page.wait_for("#shown", "2 features")
    page.click("#watch", then="Watching 2 features")
    own_map.commit(update("roads", road, lanes=2))
    assert [clash["id"] for clash in workspace.post("/commit", status=409)["conflicts"]] == [road]
