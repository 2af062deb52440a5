"""After a restore or an undeletion, an export's own splits are no rivals of its later imports."""

import pytest
from api.test_undelete_tries import undelete
from backup.test_restore_chains import backed_up
from backup.test_restored_clients import restore
from bulk.test_bulk import load
from bulk.test_bulk_formats import refusal
from service import Service

from .test_ways import Direct, InExport, Track


def begin(cluster, folder, ids):
    """The road at 20 is never edited, so that the export is recognised."""
    track = Track(cluster, ids=ids)
    track.live.commit(track.new((10, 12), speed=50), track.new((20, 22), speed=50))
    return track, InExport(track, folder)


def send(me, *options):
    return load(me.track.cluster, me.track.name, me.path, "--upsert", *options, check=False)


def stored(me, *options):
    done = send(me, *options)
    assert done.returncode == 0, done.stderr
    return me.track.state()[:-1]


def delete_and_undelete(track):
    track.live.call("DELETE", f"/collections/{track.name}", 204)
    undelete(track.live, track.name)


def move_to(track, cluster):
    track.cluster, track.live = cluster, Service(cluster.url)


@pytest.mark.parametrize("options", [[], ["--overwrite"], ["--atomic"]])
@pytest.mark.parametrize("ids", ["server", "client"])
def test_a_split_that_an_undeletion_brought_back_stays_whole(cluster, tmp_path, ids, options):
    track, me = begin(cluster, tmp_path, ids)
    me.split(5)
    stored(me)
    me.split(2)
    stored(me)
    delete_and_undelete(track)
    me.fix(10, speed=30)
    assert stored(me, *options) == [(0, 2, 50), (2, 5, 50), (5, 8, 50), (10, 12, 30)]
    me.fix(0, speed=40)
    assert stored(me, *options) == [(0, 2, 40), (2, 5, 50), (5, 8, 50), (10, 12, 30)]


@pytest.mark.parametrize("ids", ["server", "client"])
def test_so_does_one_whose_piece_has_been_removed_from_the_file(cluster, tmp_path, ids):
    track, me = begin(cluster, tmp_path, ids)
    me.split(5)
    stored(me)
    me.remove(5)
    delete_and_undelete(track)
    assert stored(me, "--overwrite") == [(0, 5, 50), (5, 8, 50), (10, 12, 50)]


@pytest.mark.parametrize("ids", ["server", "client"])
def test_of_two_splits_only_the_one_that_a_backup_lacks_is_sent_again(make_cluster, tmp_path, ids):
    track, me = begin(make_cluster(nodes=1), tmp_path, ids)
    me.split(5)
    stored(me)
    folder = backed_up(track.live, tmp_path / "backup")
    me.split(2)
    stored(me)
    move_to(track, restore(make_cluster, folder))
    assert "would delete" not in refusal(send(me))
    assert track.state()[:2] == [(0, 5, 50), (5, 8, 50)]
    assert stored(me, "--overwrite") == stored(me) == [(0, 2, 50), (2, 5, 50), (5, 8, 50), (10, 12, 50)]


def test_a_clash_of_an_edit_in_doubt_names_the_piece_that_overwrite_would_delete(cluster, tmp_path):
    track, me = begin(cluster, tmp_path, "server")
    me.edit(0, ((0, 6), {}))
    stored(me)
    Direct(track).split(3)
    delete_and_undelete(track)
    assert f'--overwrite would delete "{track.at(3)["id"]}"' in refusal(send(me))
    assert track.state()[:2] == [(0, 3, 50), (3, 6, 50)]
