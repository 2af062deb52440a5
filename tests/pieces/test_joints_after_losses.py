"""A restore or an override takes ends and their notes away, and a missing note then tells nothing."""

import pytest
from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from cluster import varde, wait_until
from failures.test_overrides import TEARABLE, is_well
from service import Service, insert, line, point, update
from tablet import client

from pieces.test_joints import ALL, ASIDE, ATTACH, EAST, MOVE, SOUTH, Town


@pytest.mark.parametrize("member", ["snapshot", "resume"])
def test_a_dead_end_that_was_drawn_on_a_lost_map_needs_an_answer(make_cluster, tmp_path, member):
    town = Town(Service(make_cluster(nodes=1).url))
    backup = backed_up(town.live, tmp_path / "backup")
    moved = town.commit(MOVE)["commit"]
    resume = town.live.get("/changes", collections=town.name, since="now")["resume"]
    seen = {"Varde-Seen": moved if member == "snapshot" else resume}
    town.live = Service(restore(make_cluster, backup).url)
    [violation] = town.commit({"s": (ASIDE, EAST)}, status=422, headers=seen)["violations"]
    assert violation["junction"]["at"] == list(ASIDE)
    town.commit({"s": (ASIDE, SOUTH)}, headers=seen | ALL)


def test_a_restore_does_not_end_the_hour_in_which_a_moved_junction_is_guarded(make_cluster, tmp_path):
    town = Town(Service(make_cluster(nodes=1).url))
    town.commit(MOVE)
    town.live = Service(restore(make_cluster, backed_up(town.live, tmp_path / "backup")).url)
    town.commit(ATTACH, status=422)
    town.commit({"s": (ASIDE, SOUTH)})


def junctions_moved_before_an_override(make_cluster):
    """The map, the old places of those whose moves it has without their notes, and a snapshot from before.

    A note lies at its place, and a road's id at its first vertex. One node misses the moves and two lose
    their disks, so only the shards of the fourth keep what they had.
    """
    cluster = make_cluster(**TEARABLE)
    live = Service(cluster.url)
    live.collection(id="roads", enforce=True, joints=["roads"])
    starts = {(5 + number / 2, 60): (5 + (number + 7) % 20 / 2, 60.1) for number in range(20)}
    live.add("roads", *(point(x + step / 10, y) for x, y in starts for step in range(5)))
    ids = {place: live.add("roads", *[line(start, place)] * 2) for place, start in starts.items()}

    def best_to_keep():
        status = cluster.status()
        teams = {int(shard["keys"][0], 16): shard["replicas"] for shard in status["shards"]}

        def team_at(place):
            return teams[max(begin for begin in teams if begin <= client.routing.key_of(*place))]

        def without_notes(node):
            return [at for at, start in starts.items() if node in team_at(start) and node not in team_at(at)]

        node = max((1, 2, 3, 4), key=lambda one: len(without_notes(one)))
        is_settled = status["moves"] == 0 and len(teams) >= 16 and is_well(live.url)
        return is_settled and len(without_notes(node)) >= 2 and (node, without_notes(node))

    kept, places = wait_until(best_to_keep, timeout=120)
    lagging, *lost = others = [cluster.node(one) for one in (1, 2, 3, 4) if one != kept]
    live = Service(cluster.node(kept).url)
    seen = {"Varde-Seen": live.get("/collections/roads/count")["snapshot"]}
    lagging.stop()
    for x, y in places:
        moved = {"patch": {"geometry": line(starts[x, y], (x + 0.01, y))["geometry"]}}
        live.commit(*(update("roads", id) | moved for id in ids[x, y]))
    for node in lost:
        node.wipe()
    for node in others:
        node.start()

    def overrule():
        for node in (1, 2, 3, 4):
            varde("admin", "trust-disk", node, "--accept-loss", "--url", live.url, check=False)
        return is_well(live.url)

    wait_until(overrule, timeout=120)
    live = Service(live.url)
    ends = {at: [live.item("roads", id)["geometry"]["coordinates"][-1] for id in ids[at]] for at in places}
    left = [at for at in places if list(at) not in ends[at]]
    assert left
    return live, left, seen


def test_a_junction_whose_note_an_override_has_lost_is_guarded(make_cluster):
    live, left, seen = junctions_moved_before_an_override(make_cluster)
    for x, y in left:
        live.commit(insert("roads", line((x, y), (x, 59))), status=422, headers=seen)
