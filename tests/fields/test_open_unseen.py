"""Open bugs: writes that spoil what a reference ties to them, and that their writer has not seen."""

import pytest
from known import fails_from_here
from pieces.test_ways import Direct, InCheckout, InWorkspace
from service import Service, delete, point, update
from tablet import client

from fields.test_unseen import split_and_sign


def test_a_co_editors_new_sign_holds_up_a_split(request, cluster):
    track, signs = split_and_sign(cluster)
    me, road = InWorkspace(track), track.at(0)
    seen = {"Varde-Seen": me.place.get(f"/collections/{track.name}/items")["snapshot"]}
    me.place.add(signs.name, point(1, 1, road=road["id"]))
    body = {"writes": [me.reshaping(road, (0, 3)), track.new((3, 8), **road["properties"])]}
    reply = me.place.call("POST", "/transactions", None, json=body, headers=seen)
    fails_from_here(request, "only versions of the live map are held against what a writer has seen")
    assert reply.status_code == 409


def test_a_revert_does_not_put_a_sign_back_on_a_road_that_has_been_split(request, cluster):
    track, signs = split_and_sign(cluster, historySeconds=3600)
    commit = track.live.commit(delete(signs.name, signs.put_up(track.at(0))))["commit"]
    Direct(track).split(3)
    opened = track.live.post(f"/commits/{commit}/revert", {}, 201)
    reply = Service(f"{track.live.url}/workspaces/{opened['id']}").call("POST", "/commit", None)
    fails_from_here(request, "its references count as written on its base")
    assert reply.status_code == 422


def test_an_answer_about_a_split_does_not_cover_a_deletion(request, cluster, tmp_path):
    track, signs = split_and_sign(cluster, historySeconds=3600)
    track.live.commit(track.new((20, 28), speed=50))
    old, me = signs.put_up(track.at(0)), InCheckout(track, tmp_path)
    me.split(3)
    me.fix(20, speed=60)
    track.live.commit(update(signs.name, old, text="50"))
    signs.put_up(track.at(0))
    Direct(track).fix(20, speed=70)
    for answers in ({}, {(track.name, track.at(0)["id"]): "mine"}):
        with pytest.raises(client.Conflict):
            me.tablet.sync(answers=answers)
    me.remove(0)
    me.remove(3)
    me.fix(20, speed=70)
    was_asked = me.land()
    fails_from_here(request, "an answer is a time, and outlives the edit that it was for")
    assert was_asked
