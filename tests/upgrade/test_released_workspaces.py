"""Workspaces that an earlier release has left open."""

from access.test_credits import credited
from cluster import varde, wait_until
from service import delete, insert, next_link, point, update
from staff import Staff

from upgrade.releases import V030, V040, from_each_release
from upgrade.test_upgrade import PATIENCE
from upgrade.test_versions import FORMAT


def upgrade(cluster, admin):
    varde("cluster", "restart", "--dir", cluster.dir)
    wait_until(lambda: admin.get("/cluster", None).get("format") == FORMAT, PATIENCE)


def test_an_old_workspace_that_is_handed_over_credits_its_writer(make_cluster):
    with V030.installed():
        staff = Staff(make_cluster(nodes=1, tls=True))
    roads = staff.root.collection(historySeconds=3600)
    [road] = staff.root.add(roads, point(10, 60, width=1))
    edit = staff.ola.workspace()
    edit.commit(update(roads, road, width=2))
    upgrade(staff.cluster, staff.root)
    wait_until(lambda: edit.call("PATCH", "", None, json={"owner": "kari", "editors": ["ola"]}).ok)
    taken = staff.kari.visit(edit)
    assert "ola" in taken.commit(update(roads, road, width=3), status=412)["detail"]
    commit = taken.post("/commit")["commit"]
    assert credited(staff, roads, road) == ["ola"]
    assert staff.root.get(f"/commits/{commit}")["authors"] == ["kari", "ola"]


@from_each_release
def test_old_approvals_stand_only_for_whole_changes_and_old_refusals_stay(make_cluster, release):
    with release.installed():
        staff = Staff(make_cluster(nodes=1, tls=True))
    roads, paths = staff.root.collection(), staff.root.collection()
    made = staff.root.add(roads, *(point(n, 60) for n in range(3)))
    staff.root.call("PATCH", f"/collections/{roads}", 200, json={"requireApproval": True})
    whole, told, rebased = edits = [staff.kari.workspace(reviewers=["ola"]) for _ in made]

    def approve(edit):
        review = staff.ola.visit(edit)
        review.post("/approval", {"shown": review.get("/changes")["shown"]})

    def rebase(edit):
        edit.post("/rebase", {"upTo": edit.get("/conflicts")["upTo"]})

    for edit, road in zip(edits, made, strict=True):
        edit.commit(delete(roads, road), *([] if edit is whole else [insert(paths, point(10, 60))]))
        approve(edit)
    staff.root.call("DELETE", f"/collections/{paths}", 204)
    keyed = {"Idempotency-Key": "k"}
    for edit in (told, rebased):
        edit.post("/commit", {}, 410, headers=keyed)
    rebase(rebased)

    upgrade(staff.cluster, staff.root)
    whole.post("/commit")
    rebase(told)
    for edit in (told, rebased):
        assert "approvedBy" not in edit.get("")
        edit.post("/commit", status=403)
        approve(edit)
        rebase(edit)
        edit.post("/commit", {}, 410, headers=keyed)
        edit.post("/commit")
    assert staff.root.ids(roads) == []


def test_a_listing_that_leaves_out_changes_goes_on_at_an_old_node(make_cluster):
    with V040.installed():
        staff = Staff(make_cluster(nodes=3, tls=True))
    new, old = staff.cluster.nodes[:2]
    hidden, roads = staff.root.collection(), staff.root.collection()
    eva = staff.hire("eva", 0, role="editor", collections=[roads])
    edit = staff.kari.workspace(reviewers=["eva"])
    edit.commit(*(insert(name, point(10 + n, 60)) for n in range(5) for name in (hidden, roads)))
    new.stop()
    new.start()
    review = eva.visit(edit)
    wait_until(lambda: review.call("GET", "/changes", None).ok, PATIENCE)
    first = review.get("/changes", limit=3)
    rest = review.get(next_link(first).replace(new.url, old.url))
    assert len(first["changes"] + rest["changes"]) == 5


def approval_after_wider_rights(make_cluster, between_pages, takes_back=False):
    """The status of an approval by a listing whose first page has passed over a hidden change."""
    with V040.installed():
        staff = Staff(make_cluster(nodes=3, tls=True))
    new = staff.cluster.nodes[0]
    hidden, roads = staff.root.collection(), staff.root.collection()
    eva = staff.hire("eva", 0, role="editor", collections=[roads])
    edit = staff.kari.workspace(reviewers=["eva"])
    [unseen] = edit.add(hidden, point(10, 60))
    edit.add(roads, *(point(11 + n, 60) for n in range(5)))
    if takes_back:
        edit.commit(delete(hidden, unseen))
    new.stop()
    new.start()
    review = eva.visit(edit)

    def widen():
        again = staff.hire("eva", 0, role="editor", collections=[roads, hidden])
        wait_until(lambda: again.call("GET", f"/collections/{hidden}", None).ok, PATIENCE)
        return again.visit(edit)

    wait_until(lambda: review.call("GET", "/changes", None).ok, PATIENCE)
    first = review.get("/changes", limit=3)
    if between_pages:
        review = widen()
    rest = review.get(next_link(first))
    assert len(first["changes"] + rest["changes"]) == 5
    if not between_pages:
        review = widen()
    return review.call("POST", "/approval", None, json={"shown": rest["shown"]}).status_code


def test_such_a_listing_approves_nothing(make_cluster):
    assert approval_after_wider_rights(make_cluster, between_pages=False) == 412


def test_one_that_had_nothing_to_leave_out_does(make_cluster):
    assert approval_after_wider_rights(make_cluster, between_pages=False, takes_back=True) == 200


def test_a_save_that_changed_nothing_earns_no_share_in_a_change_at_an_old_node(make_cluster):
    with V040.installed():
        staff = Staff(make_cluster(nodes=3, tls=True))
    new = next(node for node in staff.cluster.nodes if node.url == staff.kari.url)
    roads = staff.root.collection(historySeconds=3600)
    [road] = staff.root.add(roads, point(10, 60, width=1))
    edit = staff.kari.workspace(editors=["ola"])
    new.stop()
    new.start()
    wait_until(lambda: edit.call("GET", "/changes", None).ok, PATIENCE)
    edit.commit(update(roads, road, width=1))
    at_old = staff.ola.visit(edit)
    wait_until(lambda: at_old.call("GET", "/changes", None).ok, PATIENCE)
    at_old.commit(update(roads, road, width=2))
    edit.post("/commit")
    assert credited(staff, roads, road) == ["ola"]
