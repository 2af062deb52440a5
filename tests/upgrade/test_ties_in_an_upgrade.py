"""The last release takes every tie for sure, and its own ties do not say whether they were guessed."""

from cluster import wait_until
from pieces.test_doubts import adjusted_split
from pieces.test_ways import Direct, InWorkspace, Track
from service import Service

from upgrade.releases import FORMAT, last_release
from upgrade.test_upgrade import PATIENCE, is_well


def upgrade(node):
    node.stop()
    node.start()
    wait_until(lambda: is_well(node), PATIENCE)


def contested(workspace, url):
    at_that_node = Service(f"{url}/workspaces/{workspace.get('')['id']}")
    return [clash["contested"] for clash in at_that_node.get("/conflicts")["conflicts"]]


def test_a_doubt_is_asked_about_by_both_releases_and_an_old_tie_is_one(make_cluster):
    with last_release():
        cluster = make_cluster(nodes=3)
    new, old, last = cluster.nodes
    plain = Track(None, live=Service(old.url))
    fixer = InWorkspace(plain)
    fixer.fix(speed=30)
    Direct(plain).split(3)
    upgrade(new)

    theirs, mine = Track(None, live=Service(new.url)), Track(None, live=Service(new.url))
    other_fixer, splitter = InWorkspace(theirs), InWorkspace(mine)
    other_fixer.fix(speed=30)
    adjusted_split(Direct(theirs))
    adjusted_split(splitter)
    splitter.fix(3, name="Side")
    Direct(mine).fix(speed=30)
    for node in (new, old):
        assert contested(other_fixer.place, node.url) == [["/properties/speed"]]
        assert all(contested(splitter.place, node.url))

    upgrade(old)
    upgrade(last)
    wait_until(lambda: Service(old.url).get("/cluster")["format"] == FORMAT, PATIENCE)
    assert fixer.land() == other_fixer.land() == ["/properties/speed"]
    versions = plain.live.get(f"/collections/{plain.name}/items/{plain.at(3)['id']}/history")["versions"]
    assert versions[0]["splitFrom"] == plain.at(0)["id"]
