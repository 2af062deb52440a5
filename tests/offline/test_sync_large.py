"""Edits that are too many for one request still land as one commit."""

import pytest
from service import point, update
from tablet import Tablet, by_name, client

from .test_sync_interrupted import edited_tablet, is_killed, numbers
from .test_sync_unseen import clashes_of


def test_edits_of_over_64_mib_land_together(live, roads, tmp_path):
    live.add(roads, *(point(1, 1, name=f"{n}", note="") for n in range(70)))
    tablet = Tablet(client.Client(live.url), tmp_path / "d.gpkg", roads).check_out()
    tablet.sql("UPDATE LAYER SET note = ?", "x" * 1_000_000)
    done = tablet.sync()
    versions = live.features(roads, etags="true", properties="name")
    assert (done.sent, done.unsent) == (70, 0) and {one["etag"] for one in versions} == {f'"{done.commit}"'}


def test_very_many_edits_go_in_parts_however_small_they_are(live, roads, tablet, monkeypatch):
    monkeypatch.setattr(client.offline, "_MOST_EDITS", 4, raising=False)
    send, paths = client.transport.Transport.send, []
    monkeypatch.setattr(
        client.transport.Transport, "send", lambda *all, **more: paths.append(all[1:3]) or send(*all, **more)
    )
    tablet.sql("UPDATE LAYER SET lanes = 2")
    assert tablet.sync().sent == 5 and ("POST", "/sync") not in paths
    tablet.assert_equals(live, bbox="0,0,10,10")


@pytest.fixture
def in_parts(monkeypatch):
    monkeypatch.setattr(client.offline, "_LARGEST_BODY", 100)
    monkeypatch.setattr(client.offline, "_PART_BYTES", 1)


@pytest.mark.usefixtures("in_parts")
def test_the_clashes_of_all_the_parts_are_listed_and_none_lands(live, roads, tablet):
    old, workspaces = by_name(live, roads), tablet.db.workspaces()
    live.commit(*(update(roads, old[name]["id"], lanes=3) for name in "ae"))
    tablet.sql("UPDATE LAYER SET lanes = 2")
    assert set(clashes_of(tablet)) == {"a", "e"}
    assert by_name(live, roads)["c"] == old["c"] and len(tablet.db.workspaces()) == len(workspaces)
    assert tablet.sync(answers={(roads, old[name]["id"]): "theirs" for name in "ae"}).sent == 3
    tablet.assert_equals(live, bbox="0,0,10,10")


@pytest.mark.usefixtures("in_parts")
def test_parts_land_once_wherever_their_sync_is_cut_off(live, roads, tablet):
    a = by_name(live, roads)["a"]["id"]
    for step in range(100):
        tablet.sql("UPDATE LAYER SET lanes = ? WHERE name < 'c'", step + 2)
        was_killed = is_killed(tablet, step)
        if has_landed := live.item(roads, a)["properties"]["lanes"] == step + 2:
            live.commit(update(roads, a, lanes=step + 1))
        tablet.sync()
        lanes = [by_name(live, roads)[name]["properties"]["lanes"] for name in "ab"]
        assert lanes == [step + 2 - has_landed, step + 2]
        if not was_killed:
            break
    assert not was_killed


@pytest.mark.parametrize("goes_on", [False, True])
def test_parts_with_additions_and_deletions_land_once_and_together(live, tmp_path, monkeypatch, goes_on):
    monkeypatch.setattr(client.offline, "_MOST_EDITS", 2)
    monkeypatch.setattr(client.offline, "_PART_BYTES", 1)
    old, new = dict.fromkeys("abcd", 0), {"a": 1, "b": 1, "d": 0, "x": 1, "y": 1}
    for step in range(100):
        roads, tablet = edited_tablet(live, tmp_path / f"{step}.gpkg")
        was_killed = is_killed(tablet, step)
        assert numbers(live, roads) in (old, new)
        if goes_on:
            tablet.change("x", n=2)
            tablet.remove("y")
        tablet.sync()
        meant = {"a": 1, "b": 1, "d": 0, "x": 2} if goes_on else new
        assert numbers(live, roads) == meant and len(live.features(roads)) == len(meant)
        if not was_killed:
            break
    assert not was_killed
