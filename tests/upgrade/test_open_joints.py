"""An open bug of the rule of joints, for a workspace that 0.5.0 has left open."""

from fields.test_given_up import answer
from known import fails_from_here
from pieces.test_joints import ASIDE, EAST, MIDDLE, SOUTH, WEST
from service import Service, line, update


def snapped_road(scene):
    live = Service(scene.start().url)
    live.collection(id="roads")
    roads, edit = live.add("roads", line(MIDDLE, WEST), line(MIDDLE, EAST)), live.workspace()
    edit.search("roads")
    edit.add("roads", line(MIDDLE, SOUTH))
    return {"roads": roads, "edit": edit.url}


def test_a_rebase_does_not_waive_the_rule_for_an_old_edit(kept, request):
    scene = kept(snapped_road, "0.5.0")
    live, edit = Service(scene.upgraded().url), Service(scene.facts["edit"])
    live.call("PATCH", "/collections/roads", 200, json={"enforce": True, "joints": ["roads"]})
    live.commit(
        *(
            update("roads", road) | {"patch": {"geometry": line(ASIDE, end)["geometry"]}}
            for road, end in zip(scene.facts["roads"], (WEST, EAST), strict=True)
        )
    )
    answer(edit, "merge")
    reply = edit.call("POST", "/commit", None)
    assert reply.status_code in (200, 422)
    fails_from_here(request, "an edit that has no time of its own is judged by the workspace's new base")
    assert reply.status_code == 422
