"""A fix that was made to a workspace's version lands on the ground that it was made to, or is a clash."""

import pytest
from bulk.test_bulk import load
from bulk.test_bulk_formats import export
from fields.test_given_up import answer

from pieces.test_ways import Direct, InExport, InFile, InWorkspace, Track


class InWorkspacesExport(InExport):
    def __init__(self, owner, folder):
        InFile.__init__(self, owner.track, folder)
        self.options = ("--workspace", owner.place.url.rsplit("/", 1)[1])
        export(self.track.cluster, self.track.name, self.path, *self.options)


def two_roads(cluster):
    track = Track(cluster)
    Direct(track).split(4)
    return track, InWorkspace(track)


@pytest.mark.parametrize("fixed", ["by a co-editor", "by a rebase"])
def test_a_split_with_a_narrow_receipt_is_refused_after_a_fix(cluster, fixed):
    track = Track(cluster)
    owner, road = InWorkspace(track), track.at(0)
    if fixed == "by a rebase":
        Direct(track).fix(speed=30)
    receipt = owner.place.get(f"/collections/{track.name}/items", properties="name")["receipt"]
    owner.fix(speed=30) if fixed == "by a co-editor" else answer(owner.place, "merge")
    writes = [owner.reshaping(road, (0, 3)), track.new((3, 8), **road["properties"])]
    refusal = owner.place.post("/transactions", {"reads": [receipt], "writes": writes}, 409)
    assert [one["id"] for one in refusal["conflicts"]] == [road["id"]]
    receipt = owner.place.get(f"/collections/{track.name}/items", properties="name")["receipt"]
    owner.place.post("/transactions", {"reads": [receipt], "writes": writes})


@pytest.mark.parametrize("theirs", ["split", "join"])
def test_a_rebase_takes_in_what_the_export_has_not_seen(cluster, tmp_path, theirs):
    track, owner = two_roads(cluster)
    Direct(track).split(1) if theirs == "split" else Direct(track).join(0, 4)
    for start in (0, 4):
        owner.fix(start, name="High Street")
    me = InWorkspacesExport(owner, tmp_path)
    me.fix(speed=30)
    answer(owner.place, "merge")
    assert me.land() == ([] if theirs == "split" else ["/properties/speed"])
    expected = [(0, 1, 30), (1, 4, 30), (4, 8, 50)] if theirs == "split" else [(0, 8, 50)]
    assert track.state(place=owner.place) == expected


@pytest.mark.parametrize("undone", ["by hand", "by theirs"])
def test_a_split_is_taken_back(cluster, tmp_path, undone):
    track, owner = two_roads(cluster)
    owner.split(1)
    me = InWorkspacesExport(owner, tmp_path)
    me.fix(speed=30)
    if undone == "by hand":
        owner.join(0, 1)
    else:
        Direct(track).fix(name="High Street")
        answer(owner.place, "theirs")
    assert me.land()
    assert track.state(place=owner.place) == [(0, 4, 50), (4, 8, 50)]
    assert not me.land("mine")
    assert track.state(place=owner.place) == [(0, 4, 30), (4, 8, 50)]


def test_a_fix_reaches_only_the_pieces_of_a_later_split(cluster, tmp_path):
    track, owner = two_roads(cluster)
    owner.split(2)
    me = InWorkspacesExport(owner, tmp_path)
    me.fix(speed=30)
    owner.split(1)
    assert not me.land()
    assert track.state(place=owner.place) == [(0, 1, 30), (1, 2, 30), (2, 4, 50), (4, 8, 50)]


@pytest.mark.parametrize("splits_again", [True, False])
def test_the_export_of_a_workspace_that_has_landed(cluster, tmp_path, splits_again):
    track, owner = two_roads(cluster)
    owner.split(2)
    me = InWorkspacesExport(owner, tmp_path)
    me.fix(speed=30)
    owner.split(1) if splits_again else owner.fix(name="High Street")
    owner.land()
    me.options = ()
    assert me.land() == ["/geometry"] * splits_again
    assert [one for one in track.state() if one[2] == 30] == [(0, 2, 30)] * (not splits_again)


def test_overwrite_does_not_put_back_a_piece_whose_ground_another_has(cluster, tmp_path):
    track, owner = two_roads(cluster)
    owner.split(1)
    me = InWorkspacesExport(owner, tmp_path)
    me.fix(1, speed=30)
    Direct(track).fix(name="High Street")
    answer(owner.place, "theirs")
    done = load(cluster, track.name, me.path, "--upsert", "--overwrite", *me.options, check=False)
    assert "export again" in done.stderr
    assert track.state(place=owner.place) == [(0, 4, 50), (4, 8, 50)]
